package visit

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// duePreludes returns the roots whose preludes the sweeper is to store.
func (r *room) duePreludes() []*lineage.Life {
	return slices.DeleteFunc(slices.Clone(r.watch.Forest().Lives), func(life *lineage.Life) bool {
		due := r.preludeDue(life)
		return life.Start != timeline.Born || due == 0 || life.End < due
	})
}

// preludeDue is Book.PreludeDue, but a stored prelude is also due at the end of a life that has stopped growing.
// A query then has no records to settle, and so reads no keys.
func (r *room) preludeDue(life *lineage.Life) history.Pos {
	stored, due := r.book().Preludes[life.Log.Replica].Through, r.book().PreludeDue(life.Log.Replica)
	stopped := life.End < life.Log.End || life.Log.Ended()
	if stopped && 0 < stored && stored < life.End {
		return min(due, life.End)
	}
	return due
}

// extendPreludes reads those that are due, as far as the pass has.
func (r *room) extendPreludes(behind bool) error {
	roots, through := r.duePreludes(), r.passed(behind)
	if err := timeline.SkimPreludes(r.book().PreludesBulk(r.ctx, roots, through)); err != nil {
		return err
	}
	for _, root := range roots {
		if err := r.book().PreludeOf(r.ctx, root.Log).Extend(root.Log, min(root.End, through(root.Log))); err != nil {
			return err
		}
	}
	return nil
}

// storePreludes puts those that are due in the book, and drops those whose logs have begun to expire.
func (r *room) storePreludes() error {
	for _, root := range r.duePreludes() {
		l := root.Log
		if p := r.book().PreludeOf(r.ctx, l); !p.Ended && p.Through < r.preludeDue(root) {
			continue
		}
		if err := r.watch.SettlePrelude(l); err != nil {
			return err
		}
		p := r.book().PreludeOf(r.ctx, l)
		tie, err := l.TieAt(p.Through)
		if err != nil {
			return err
		}
		if err := r.book().PutPrelude(r.ctx, l.Replica, p, tie); err != nil {
			return err
		}
		l.Prelude = nil // its lists of keys have changed
	}
	r.preludesDue = map[string]history.Pos{}
	for _, life := range r.watch.Forest().Lives {
		switch replica := life.Log.Replica; {
		case life.Start != timeline.Born:
		case life.End < life.Log.End: // it grows no more
			r.preludesDue[replica] = 0
		default:
			r.preludesDue[replica] = r.book().PreludeDue(replica)
		}
	}
	r.book().KeepPreludes(r.preludesDue)
	return nil
}

// owesAPrelude reports whether a log has been followed to where its prelude is due.
func (r *room) owesAPrelude() bool {
	return slices.ContainsFunc(r.logs, func(s source.Sequel) bool {
		due := r.preludesDue[s.Replica]
		return due > 0 && s.From > due
	})
}
