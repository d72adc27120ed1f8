package rebuild

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// path is the part of a lineage that is applied again: the records after start, through end. None of them is missing.
type path struct {
	forest     *lineage.Forest
	rootOf     map[*lineage.Life]*lineage.Life
	root       *lineage.Life
	legs       []leg           // from the root on
	unsourced  []*lineage.Life // of roots
	start, end history.Place
	// isVouched says that the caller has given its word for the state at the start. Otherwise that is the root's.
	isVouched bool
	// startsAtExpiry says that it hasn't, and that the records which led there have expired.
	startsAtExpiry bool
	// opensWithList says that the path's first record is its log's, and a check that lists some keys.
	opensWithList bool
}

// leg is one life of a lineage, as far as the lineage goes in it. One with no source follows the place that stands in for that.
type leg struct {
	*lineage.Life
	through history.Pos
}

// sourceOf returns the life that one's snapshot came from, or nil. It takes no guess at another replica that held another state:
// which of the two has changed it is then unknown.
func sourceOf(life *lineage.Life) *lineage.Life {
	if life.Guessed {
		return nil
	}
	return life.Source
}

// rootsOf returns each life's root, by sourceOf.
func rootsOf(forest *lineage.Forest) map[*lineage.Life]*lineage.Life {
	roots := make(map[*lineage.Life]*lineage.Life, len(forest.Lives))
	var find func(*lineage.Life) *lineage.Life
	find = func(life *lineage.Life) *lineage.Life {
		if roots[life] == nil {
			if roots[life] = life; sourceOf(life) != nil {
				roots[life] = find(life.Source)
			}
		}
		return roots[life]
	}
	for _, life := range forest.Lives {
		find(life)
	}
	return roots
}

func findPath(room *timeline.Room, q Query) (*path, error) {
	log, err := room.Log(q.Replica)
	if err != nil {
		return nil, err
	}
	bounds, err := scope.New(log.Room, scope.Query{Since: q.Since, Replicas: []string{q.Replica}})
	if err != nil {
		return nil, err
	} else if len(bounds.Unread) > 0 {
		return nil, inspect.Lacking(bounds.Unread)
	}
	p := &path{end: history.Place{Replica: log.Replica, Pos: log.End}}
	if p.forest, err = bounds.Lineages(); err != nil {
		return nil, err
	}
	p.rootOf = rootsOf(p.forest)
	if err := p.trace(log, bounds); err != nil {
		return nil, err
	}
	if err := p.chooseStart(bounds); err != nil {
		return nil, err
	}
	if err := p.requireWhole(bounds); err != nil || p.start.Pos > 0 || p.legs[0].through == 0 {
		return p, err
	}
	first, err := p.legs[0].Log.At(1)
	if err != nil {
		return nil, err
	}
	p.opensWithList = first.Kind == history.Check && first.Extra.Listed && len(first.Changes) > 0
	return p, nil
}

// trace finds the legs, and fails unless the cut at their end is known.
func (p *path) trace(log *timeline.Log, bounds *scope.Range) error {
	if lacking := log.Lacks(max(log.End, 1), log.End+1); len(lacking) > 0 {
		return inspect.Lacking(lacking)
	}
	for at := p.end; at.Replica != ""; {
		var older []leg
		for life, through := p.forest.At(at), at.Pos; life != nil; life, through = sourceOf(life), life.From.Pos {
			older = append(older, leg{life, through})
		}
		slices.Reverse(older)
		p.legs, p.root = append(older, p.legs...), older[0].Life
		err := p.forest.ProbeStart(p.root)
		if err == nil {
			at, err = p.standInSource(bounds)
		}
		if err != nil {
			return err
		}
	}
	last, err := p.progressAt(p.end)
	if err != nil {
		return err
	} else if last.Gapped {
		return fmt.Errorf("no restore, and no check with a cut, says which events the replica has since a gap: %w", inspect.Lacking(log.Lacks(1, log.End)))
	}
	return nil
}

func (p *path) progressAt(at history.Place) (*history.Progress, error) {
	return p.forest.At(at).Log.ProgressAt(at.Pos)
}

// chooseStart finds the lineage's last place before the range, and drops the legs before that.
func (p *path) chooseStart(bounds *scope.Range) error {
	if p.start = p.root.Place(p.root.Base); bounds.Since.IsZero() {
		return nil
	}
	for i, l := range p.legs {
		first, err := bounds.FirstIn(l.Life)
		switch {
		case err != nil:
			return err
		case first > l.through:
			continue
		case first > l.Base:
			p.start, p.legs, p.isVouched = l.Place(first-1), p.legs[i:], true
		case i > 0: // its restore lies in the range, and may have spoilt what it loaded
			p.start, p.legs, p.isVouched = p.legs[i-1].Place(p.legs[i-1].through), p.legs[i-1:], true
		default: // so does the root's, which only a position or an earlier load of it can vouch for
			p.isVouched = p.isVouched || bounds.Since.Replica == l.Log.Replica && bounds.Since.Pos == l.Base
		}
		return nil
	}
	p.start, p.legs, p.isVouched = p.end, p.legs[len(p.legs)-1:], true
	return nil
}

// requireWhole fails if the lineage may have gone through records that are missing, unless they precede the range.
func (p *path) requireWhole(bounds *scope.Range) (err error) {
	var missing []source.Missing
	if p.unsourced, err = p.roots(); err != nil {
		return err
	}
	for _, root := range p.unsourced {
		before, err := inspect.MissingBefore(p.forest, root)
		if err != nil {
			return err
		}
		for _, m := range before {
			if excused, err := p.excuses(bounds, root, m); err != nil {
				return err
			} else if !excused {
				missing = append(missing, m)
			}
		}
	}
	p.startsAtExpiry = bounds.Since.IsZero() && p.followsExpiry()
	for i, l := range p.legs {
		from := l.Base
		if i == 0 {
			from = p.start.Pos
		}
		missing = append(missing, scope.Tears(l.Log.Log, from, l.through)...)
	}
	return inspect.Lacking(scope.Sort(missing))
}

// roots lists the lives with no source whose beginnings lie on the path. It leaves out one that names none and has
// a stand-in, as the load of a mended state does: no record points to a missing maker, and none is needed.
func (p *path) roots() (roots []*lineage.Life, _ error) {
	for i, l := range p.legs {
		if sourceOf(l.Life) != nil || i == 0 && p.start.Pos != l.Base {
			continue
		} else if i > 0 {
			restore, err := l.Log.At(l.Base)
			if err != nil {
				return nil, err
			} else if restore.Extra.From.Pos == 0 && restore.Extra.Taken.Run == 0 {
				continue
			}
		}
		roots = append(roots, l.Life)
	}
	return roots, nil
}

// excuses reports whether the caller has chosen to begin after some records that led to a root. With no bound, that is after those that have expired.
func (p *path) excuses(bounds *scope.Range, root *lineage.Life, m source.Missing) (bool, error) {
	if bounds.Since.IsZero() {
		window := p.forest.Room.Head().Window // what an export has left out only reads as expired
		return m.Reason == source.Expired && (window == nil || window.Since.IsZero()), nil
	} else if bounds.Since.Replica == root.Log.Replica && bounds.Since.Pos >= root.FirstRecord() {
		return true, nil
	}
	log, err := p.forest.Log(m.Replica)
	if err != nil {
		return false, err
	}
	if since := bounds.Since.Time; m.Reason == source.Expired && !since.IsZero() {
		if log.End == log.Expired { // the snapshot may be older than the bound, though its load isn't
			return cmp.Or(log.Time, log.Room.Retained).Before(since), nil
		}
		first, err := bounds.First(log)
		return first > log.Expired+1, err
	}
	return bounds.Follows(log, m, log.End)
}

// followsExpiry reports whether the root's state may come of records that were captured, and have expired.
func (p *path) followsExpiry() bool {
	if !p.root.Restored() {
		return p.root.Start == timeline.AfterExpiry
	}
	source := cmp.Or(p.root.From, p.root.Awaits)
	hasExpired := func(l *timeline.Log) bool { return l.Expired > 0 }
	return p.forest.HasExpired(source) || source.Replica == "" && slices.ContainsFunc(p.forest.Room.Logs, hasExpired)
}

func (p *path) records() iter.Seq2[*timeline.Entry, error] {
	return func(yield func(*timeline.Entry, error) bool) {
		for i, l := range p.legs {
			from := l.FirstRecord()
			if i == 0 {
				from = p.start.Pos + 1
			}
			for e, err := range l.Log.Scan(from, l.through) {
				if !yield(e, err) || err != nil {
					return
				}
			}
		}
	}
}

// length is about how many records the path has.
func (p *path) length() (records int64) {
	for _, l := range p.legs {
		records += int64(l.through - l.Base)
	}
	return records - int64(p.start.Pos-p.legs[0].Base)
}

// isWhole reports whether the lineage's reducer can't be split by key.
func (p *path) isWhole() (bool, error) {
	for life := p.forest.At(p.end); life != nil; life = life.Source {
		if whole, err := life.Whole(); whole || err != nil {
			return whole, err
		}
	}
	return false, nil
}
