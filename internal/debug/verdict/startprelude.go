package verdict

import (
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file finds what a log with no opening restore began with, however far in it lies. The sweeper
// stores each long prelude, so that a query reads only the records since.

// prelude returns a log's prelude, as far as the sweeper or this inquiry has read it.
func (in *inquiry) prelude(l *timeline.Log) *timeline.Prelude {
	if l.Prelude == nil {
		l.Prelude = in.book.Prelude(in.ctx, l.Replica)
	}
	return l.Prelude
}

// settle is Prelude.Settle for a log's. If the stored keys can't be read, it reads the log again.
func (in *inquiry) settle(l *timeline.Log, wanted func(timeline.Find) bool) error {
	stored := in.prelude(l)
	err := stored.Settle(wanted)
	if err == nil || in.sweeps && errors.Is(err, marks.ErrOutOfReach) { // a sweeper can wait for them
		return err
	}
	l.Prelude = new(timeline.Prelude)
	if err := l.Prelude.Extend(l, stored.Through); err != nil {
		return err
	}
	return l.Prelude.Settle(wanted)
}

// readPrelude reads a root's prelude through a position. Records that are missing past the range only end the search.
func (f *findings) readPrelude(root *lineage.Life, through history.Pos) error {
	if f.windowed {
		through = min(through, firstRecords)
	}
	p := f.prelude(root.Log)
	if err := p.Extend(root.Log, min(through, root.Stop)); err != nil {
		return err
	}
	if err := p.Extend(root.Log, through); !errors.As(err, new(*source.MissingError)) {
		return err
	}
	return nil
}

// unwrittenValues returns the wanted ones of the values that a root finds through a position, before any hash of its state, and hasn't written.
func (f *findings) unwrittenValues(root *lineage.Life, through history.Pos, wanted func(timeline.Find) bool) ([]timeline.Find, error) {
	counts := func(find timeline.Find) bool { return find.Pos <= through && wanted(find) }
	if err := f.readPrelude(root, through); err != nil {
		return nil, err
	}
	if err := f.settle(root.Log, counts); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(f.prelude(root.Log).Finds), func(find timeline.Find) bool { return !counts(find) }), nil
}

// firstHash returns the root's first check of keys, or nil, and whether it fits an empty start.
func (s *startSearch) firstHash() (check *timeline.Entry, fits bool, _ error) {
	err := s.readPrelude(s.root, s.root.End)
	p := s.prelude(s.root.Log)
	if err != nil || !p.Ended || p.Through > s.root.End {
		return nil, false, err
	}
	check, err = s.root.Log.At(p.Through)
	if err != nil || check.Whole() {
		return nil, false, err
	}
	fits, err = s.runningHashIs(check, check.Pos-1)
	return check, fits, err
}

// findsAValue reports whether a root finds an unwritten value through some position, or opens with a check of some state.
// It leaves a value to the judge if another log finds none there, since that is a drift or a difference.
func (f *findings) findsAValue(root *lineage.Life, through history.Pos) (bool, error) {
	finds, err := f.unwrittenValues(root, through, anyFind)
	if err != nil {
		return false, err
	}
	if p := f.prelude(root.Log); p.Ended && p.Through == 1 {
		e, err := root.Log.At(1)
		return err == nil && !e.Whole() && e.Extra.State != history.StateHash{}, err
	}
	for _, find := range finds {
		e, err := root.Log.At(find.Pos)
		if err != nil {
			return false, err
		}
		for _, c := range e.Changes {
			if !find.In(c.Key) {
				continue
			}
			if absent, err := f.absentElsewhere(e, c.Key); !absent || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

func anyFind(timeline.Find) bool { return true }

// firstUses returns the first of a life's records to give each of some keys. Past the first records, it has only those that find an unwritten value.
func (f *findings) firstUses(life *lineage.Life, keys []string) (map[string]*timeline.Entry, error) {
	uses, err := earlyUses(life, keys)
	if err != nil || life.Start != timeline.Born {
		return uses, err
	}
	for _, key := range keys {
		if uses[key] != nil {
			continue
		}
		finds, err := f.unwrittenValues(life, life.End, func(find timeline.Find) bool { return find.In(key) })
		if len(finds) > 0 {
			uses[key], err = life.Log.At(finds[0].Pos)
		}
		if err != nil {
			return nil, err
		}
	}
	return uses, nil
}

// earlyUses is firstUses for a life's first records.
func earlyUses(life *lineage.Life, keys []string) (map[string]*timeline.Entry, error) {
	uses := map[string]*timeline.Entry{}
	for e, err := range life.Log.Scan(life.FirstRecord(), min(life.End, life.Base+firstRecords)) {
		if err != nil || len(uses) == len(keys) {
			return uses, err
		}
		listsAll := e.Kind != history.Event && e.Extra.Listed
		for _, key := range keys {
			if uses[key] == nil && (listsAll || e.Change(key) != nil) {
				uses[key] = e
			}
		}
	}
	return uses, nil
}

// duePreludes returns the roots whose preludes the sweeper is to store.
func (r *sweptRoom) duePreludes() []*lineage.Life {
	return slices.DeleteFunc(slices.Clone(r.extent.Lives), func(life *lineage.Life) bool {
		due := r.book.PreludeDue(life.Log.Replica)
		return life.Start != timeline.Born || due == 0 || life.End < due
	})
}

// extendPreludes reads those that are due through a position of each log.
func (r *sweptRoom) extendPreludes(through map[string]history.Pos) error {
	for _, root := range r.duePreludes() {
		if err := r.prelude(root.Log).Extend(root.Log, min(root.End, through[root.Log.Replica])); err != nil {
			return err
		}
	}
	return nil
}

// storePreludes puts those that are due in the book, and drops those whose logs have begun to expire.
func (r *sweptRoom) storePreludes() error {
	for _, root := range r.duePreludes() {
		l := root.Log
		if p := r.prelude(l); !p.Ended && p.Through < r.book.PreludeDue(l.Replica) {
			continue
		}
		if err := r.settle(l, anyFind); err != nil {
			return err
		}
		if err := r.book.PutPrelude(r.ctx, l.Replica, r.prelude(l)); err != nil {
			return err
		}
		l.Prelude = nil // its lists of keys have changed
	}
	r.preludesDue = map[string]history.Pos{}
	for _, life := range r.extent.Lives {
		switch replica := life.Log.Replica; {
		case life.Start != timeline.Born:
		case life.End < life.Log.End: // it grows no more
			r.preludesDue[replica] = 0
		default:
			r.preludesDue[replica] = r.book.PreludeDue(replica)
		}
	}
	r.book.KeepPreludes(r.preludesDue)
	return nil
}

// owesAPrelude reports whether a log has been followed to where its prelude is due.
func (r *sweptRoom) owesAPrelude() bool {
	return slices.ContainsFunc(r.logs, func(s source.Sequel) bool {
		due := r.preludesDue[s.Replica]
		return due > 0 && s.From > due
	})
}
