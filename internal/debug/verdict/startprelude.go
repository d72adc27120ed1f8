package verdict

import (
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file finds what a log with no opening restore began with, however far in it lies. The sweeper
// stores each long prelude, so that a query reads only the records since.

// preludeStep is how many records a search reads before it asks whether it has enough.
const preludeStep = 1 << 12

// prelude returns a log's prelude, as far as the sweeper or this inquiry has read it.
func (in *inquiry) prelude(l *timeline.Log) *timeline.Prelude {
	if l.Prelude == nil {
		l.Prelude = in.book.Prelude(in.ctx, l)
	}
	return l.Prelude
}

// readPrelude reads on in a root's prelude until it has enough. Records that are missing past the range only end the search.
func (in *inquiry) readPrelude(root *lineage.Life, enough func(*timeline.Prelude) bool) (*timeline.Prelude, error) {
	p := in.prelude(root.Log)
	for step := history.Pos(preludeStep); !p.Ended && p.Through < root.End && !enough(p); step *= 2 {
		through, pastTheRange := min(p.Through+step, root.End), p.Through >= root.Stop
		if !pastTheRange {
			through = min(through, root.Stop)
		}
		err := p.Extend(root.Log, through)
		if pastTheRange && errors.As(err, new(*source.MissingError)) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return p, nil
}

// firstHash returns the root's first check of keys, or nil, and whether it fits an empty start.
func (s *startSearch) firstHash() (check *timeline.Entry, fits bool, _ error) {
	p, err := s.readPrelude(s.root, func(*timeline.Prelude) bool { return false })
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

// findsAValue reports whether a root's records, through some position, find a key written that none of them wrote, before any hash of its state.
// It leaves a value to the judge if another log finds none there, since that is a drift or a difference.
func (f *findings) findsAValue(root *lineage.Life, through history.Pos) (bool, error) {
	for i := 0; ; i++ {
		p, err := f.readPrelude(root, func(p *timeline.Prelude) bool { return i < len(p.Finds) || p.Through >= through })
		switch {
		case err != nil:
			return false, err
		case p.Ended && p.Through == 1: // a log that opens with a check says what it began with
			e, err := root.Log.At(1)
			return err == nil && !e.Whole() && e.Extra.State != history.StateHash{}, err
		case i == len(p.Finds) || p.Finds[i] > through:
			return false, nil
		}
		e, err := root.Log.At(p.Finds[i])
		if err != nil {
			return false, err
		}
		for _, c := range e.Changes {
			if p.First(c.Key) != e.Pos || hashFound(e, c.Key) == 0 {
				continue
			}
			if absent, err := f.absentElsewhere(e, c.Key); !absent || err != nil {
				return err == nil, err
			}
		}
	}
}

// firstUses returns the first of a life's records to give each of some keys. It leaves out those that none gives.
func (in *inquiry) firstUses(life *lineage.Life, keys []string) (map[string]*timeline.Entry, error) {
	uses, from := map[string]*timeline.Entry{}, life.FirstRecord()
	if life.Start == timeline.Born {
		p, err := in.readPrelude(life, func(p *timeline.Prelude) bool {
			return !slices.ContainsFunc(keys, func(key string) bool { return p.First(key) == 0 })
		})
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			if pos := p.First(key); pos > 0 && pos <= life.End && err == nil {
				uses[key], err = life.Log.At(pos)
			}
		}
		if !p.Ended || err != nil {
			return uses, err
		}
		from = p.Through
	}
	sought, err := in.givenFrom(life, from, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return uses[key] != nil }))
	if len(sought) == 0 {
		return uses, err
	}
	for e, err := range life.Log.Scan(from, life.End) {
		if err != nil || len(sought) == 0 {
			return uses, err
		}
		listsAll := e.Kind != history.Event && e.Extra.Listed
		for key := range sought {
			if listsAll || e.Change(key) != nil {
				uses[key] = e
				delete(sought, key)
			}
		}
	}
	return uses, nil
}

// givenFrom returns those of some keys that a life's records give from a position on. The marks may know that of a key that is long unused.
func (in *inquiry) givenFrom(life *lineage.Life, from history.Pos, keys []string) (map[string]bool, error) {
	given := map[string]bool{}
	for _, key := range keys {
		last, err := in.extent.Left(key, life.Place(life.End))
		if err != nil {
			return nil, err
		} else if last.At.Replica == life.Log.Replica && last.At.Pos >= from {
			given[key] = true
		}
	}
	return given, nil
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
		if p := r.prelude(root.Log); p.Ended || p.Through >= r.book.PreludeDue(root.Log.Replica) {
			if err := r.book.PutPrelude(root.Log, p); err != nil {
				return err
			}
		}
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
