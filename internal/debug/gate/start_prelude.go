package gate

import (
	"errors"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file finds what a log with no opening restore began with, however far in it lies. The sweeper
// stores each long prelude, so that a query reads only the records since.

// readPrelude reads a root's prelude through a position. Records that are missing past the range only end the search.
func (g *Gate) readPrelude(root *lineage.Life, through history.Pos) error {
	p := g.Prelude(root.Log)
	if len(p.Bulk(root.Log, through)) > 0 { // the other roots' are mostly wanted next
		unwanted := func(life *lineage.Life) bool { return life.Start != timeline.Born || !life.Needed }
		roots := slices.DeleteFunc(slices.Clone(g.Extent.Lives), unwanted)
		bulk := g.Book.PreludesBulk(g.Ctx, roots, func(*timeline.Log) history.Pos { return through })
		if err := timeline.SkimPreludes(bulk); err != nil {
			return err
		}
	}
	if err := p.Extend(root.Log, min(through, root.Stop)); err != nil {
		return err
	}
	if err := p.Extend(root.Log, through); !errors.As(err, new(*source.MissingError)) {
		return err
	}
	return nil
}

// unwrittenValues returns the wanted ones of the values that a root finds through a position, before any hash of its state, and hasn't written.
func (g *Gate) unwrittenValues(root *lineage.Life, through history.Pos, wanted func(timeline.Find) bool) ([]timeline.Find, error) {
	counts := func(find timeline.Find) bool { return find.Pos <= through && wanted(find) }
	if err := g.readPrelude(root, through); err != nil {
		return nil, err
	}
	if err := g.Settle(root.Log, counts); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(g.Prelude(root.Log).Finds), func(find timeline.Find) bool { return !counts(find) }), nil
}

// FirstHash returns the root's first check of keys, or nil, and whether it fits an empty start.
func (s *startSearch) FirstHash() (check *timeline.Entry, fits bool, _ error) {
	err := s.readPrelude(s.root, s.root.End)
	p := s.Prelude(s.root.Log)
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
func (g *Gate) findsAValue(root *lineage.Life, through history.Pos) (bool, error) {
	finds, err := g.unwrittenValues(root, through, facts.AnyFind)
	if err != nil {
		return false, err
	}
	if p := g.Prelude(root.Log); p.Ended && p.Through == 1 {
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
			if absent, err := g.absentElsewhere(e, c.Key); !absent || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// foreseeFinds asks findsAValue of several logs side by side, through a place of each, if they have little to read past
// their stored preludes. Each takes several round trips. It only fills caches.
func (g *Gate) foreseeFinds(places []history.Place) {
	through := map[*lineage.Life]history.Pos{}
	for _, at := range places {
		_, isStored := g.Book.Preludes[at.Replica]
		if life := g.Extent.At(at); isStored && life != nil && life.Start == timeline.Born {
			through[life] = max(through[life], at.Pos)
		}
	}
	if g.Thrifty || len(through) > facts.SideBySide {
		return
	}
	roots := slices.Collect(maps.Keys(through))
	_ = wait.Each(roots, func(root *lineage.Life) error { g.Prelude(root.Log); return nil })
	hasFarToRead := func(root *lineage.Life) bool { return len(root.Log.Prelude.Bulk(root.Log, through[root])) > 0 }
	_ = wait.Each(slices.DeleteFunc(roots, hasFarToRead), func(root *lineage.Life) error { // whoever needs one meets its error again
		_, err := g.findsAValue(root, through[root])
		return err
	})
}

// firstRecords is how many of a life's records are searched for a key before anything costlier is. That finds a busy one.
const firstRecords = 1 << 12

// firstValues returns the root's first record of each of some keys in which it began with a value.
// One that it finds only after a hash has shown an empty start is a drift.
func (s *startSearch) firstValues(keys []string) (map[string]*timeline.Entry, error) {
	uses := map[string]*timeline.Entry{}
	if err := noteUses(uses, keys, s.root.Log, s.root.FirstRecord(), min(s.root.End, s.root.Base+firstRecords)); err != nil {
		return nil, err
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return uses[key] != nil && facts.HashFound(uses[key], key) == 0 })
	values, complete, err := s.preludeValues(keys)
	if complete || err != nil {
		return values, err
	}
	uses, err = s.firstUses(s.root, slices.DeleteFunc(keys, func(key string) bool { return values[key] != nil }))
	maps.DeleteFunc(uses, func(key string, e *timeline.Entry) bool { return facts.HashFound(e, key) == 0 })
	maps.Copy(values, uses)
	return values, err
}

// preludeValues is firstValues as far as the root's prelude tells, and reports whether there can be no others.
func (s *startSearch) preludeValues(keys []string) (values map[string]*timeline.Entry, complete bool, err error) {
	values = map[string]*timeline.Entry{}
	if s.root.Start != timeline.Born {
		return values, false, nil
	}
	for _, key := range keys {
		finds, err := s.unwrittenValues(s.root, s.root.End, func(find timeline.Find) bool { return find.In(key) })
		if len(finds) > 0 {
			values[key], err = s.root.Log.At(finds[0].Pos)
		}
		if err != nil {
			return nil, false, err
		}
	}
	if len(values) == len(keys) {
		return values, true, nil
	}
	if p := s.Prelude(s.root.Log); !p.Ended || p.Through > s.root.End {
		return values, true, nil
	}
	complete, err = s.hashShowsEmptyStart(nil)
	return values, complete, err
}

// firstUses returns the first of a life's records to give each of some keys. It leaves out those that none gives.
func (g *Gate) firstUses(life *lineage.Life, keys []string) (map[string]*timeline.Entry, error) {
	uses, near := map[string]*timeline.Entry{}, min(life.End, life.Base+firstRecords)
	if err := noteUses(uses, keys, life.Log, life.FirstRecord(), near); err != nil || near == life.End {
		return uses, err
	}
	var given []string
	for _, key := range keys {
		if uses[key] != nil {
			continue
		}
		last, err := g.Extent.Left(key, life.Place(life.End)) // the marks may know that of a key that is long unused
		if err != nil {
			return nil, err
		} else if last.At.Replica == life.Log.Replica && last.At.Pos > near {
			given = append(given, key)
		}
	}
	return uses, noteUses(uses, given, life.Log, near+1, life.End)
}

// noteUses notes the first record in a range that gives each of some keys.
func noteUses(uses map[string]*timeline.Entry, keys []string, l *timeline.Log, from, to history.Pos) error {
	if len(keys) == 0 {
		return nil
	}
	sought := map[string]bool{}
	for _, key := range keys {
		sought[key] = true
	}
	for e, err := range l.Scan(from, to) {
		if err != nil {
			return err
		}
		listsAll := e.Kind != history.Event && e.Extra.Listed
		for key := range sought {
			if listsAll || e.Change(key) != nil {
				uses[key] = e
				delete(sought, key)
			}
		}
		if len(sought) == 0 {
			break
		}
	}
	return nil
}
