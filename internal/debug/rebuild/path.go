package rebuild

import (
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
	root       *lineage.Life
	legs       []leg // from the root on
	start, end history.Place
	// startsAtExpiry says that nothing but the end of retention has chosen the start.
	startsAtExpiry bool
	notes          []string
}

// leg is one life of a lineage, as far as the lineage goes in it.
type leg struct {
	*lineage.Life
	through history.Pos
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
	if err := p.trace(log); err != nil {
		return nil, err
	}
	if err := p.chooseStart(bounds); err != nil {
		return nil, err
	}
	return p, p.requireWhole(bounds)
}

// trace finds the legs, and fails unless the cut at their end is known.
func (p *path) trace(log *timeline.Log) error {
	if lacking := log.Lacks(max(log.End, 1), log.End+1); len(lacking) > 0 {
		return inspect.Lacking(lacking)
	}
	for life, through := p.forest.At(p.end), log.End; life != nil; life, through = life.Source, life.From.Pos {
		p.legs = append(p.legs, leg{life, through})
	}
	slices.Reverse(p.legs)
	p.root = p.legs[0].Life
	if err := p.forest.ProbeStart(p.root); err != nil {
		return err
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

// chooseStart drops the legs that lie before the range.
func (p *path) chooseStart(bounds *scope.Range) error {
	p.start = p.root.Place(p.root.Base)
	if bounds.Since.IsZero() {
		p.startsAtExpiry = p.root.Start == timeline.AfterExpiry
		if p.root.Blind() {
			p.notes = append(p.notes, fmt.Sprintf("no saved record leads to the state at position %d of replica %q, so it is taken to be sound", p.start.Pos, p.start.Replica))
		}
		return nil
	}
	for ; len(p.legs) > 0; p.legs = p.legs[1:] {
		l := p.legs[0]
		if first, err := bounds.FirstIn(l.Life); err != nil || first <= l.through {
			p.start = l.Place(max(first, l.Base+1) - 1)
			return err
		}
	}
	p.start = p.end
	return nil
}

// requireWhole fails if the lineage may have gone through records that are missing, unless they precede the range.
func (p *path) requireWhole(bounds *scope.Range) error {
	var missing []source.Missing
	if p.start == p.root.Place(p.root.Base) {
		before, err := inspect.MissingBefore(p.forest, p.root)
		if err != nil {
			return err
		}
		for _, m := range before {
			excused, err := p.excuses(bounds, m)
			if err != nil {
				return err
			} else if !excused {
				missing = append(missing, m)
			}
		}
	}
	for i, l := range p.legs {
		from := l.Base
		if i == 0 {
			from = p.start.Pos
		}
		missing = append(missing, scope.Tears(l.Log.Log, from, l.through)...)
	}
	return inspect.Lacking(scope.Sort(missing))
}

// excuses reports whether the caller has chosen to begin after some records that led to the root. With no bound, that is after those that have expired.
func (p *path) excuses(bounds *scope.Range, m source.Missing) (bool, error) {
	if bounds.Since.IsZero() {
		return m.Reason == source.Expired, nil
	} else if bounds.Since.Replica == p.root.Log.Replica && bounds.Since.Pos >= p.root.FirstRecord() {
		return true, nil
	}
	log, err := p.forest.Log(m.Replica)
	if err != nil {
		return false, err
	}
	return bounds.Follows(log, m, log.End)
}

func (p *path) records() iter.Seq2[*timeline.Entry, error] { return p.forest.Between(p.start, p.end) }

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
