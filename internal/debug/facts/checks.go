package facts

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// CheckedEqual reports whether a lineage's last check is that of each other in use.
func (f *Facts) CheckedEqual(e *End) bool {
	return !slices.ContainsFunc(f.InUse, func(other *End) bool {
		if other == e || Unwritten(other.Place()) {
			return false
		}
		equal, sameEvents := f.CompareLastChecks(e, other)
		return !sameEvents || !equal
	})
}

// CompareLastChecks compares two lineages' recent checks. Both are false if one has none, or they were rounded otherwise.
func (f *Facts) CompareLastChecks(x, y *End) (equal, sameEvents bool) {
	ours, ourCut := f.RecentCheck(x)
	theirs, theirCut := f.RecentCheck(y)
	if ours == nil || theirs == nil || ours.Rounding != theirs.Rounding {
		return false, false
	}
	return ours.Extra.State == theirs.Extra.State, ourCut.Equal(theirCut)
}

// StatedHashesDiffer reports whether two records are checks or restores that give unequal hashes of the recorded state.
func (f *Facts) StatedHashesDiffer(places [2]history.Place) (bool, error) {
	var stated [2]*timeline.Entry
	for side, at := range places {
		e, err := f.Retained(at)
		if e == nil || e.Kind == history.Event || e.Whole() {
			return false, err
		}
		stated[side] = e
	}
	return stated[0].Rounding == stated[1].Rounding && stated[0].Extra.State != stated[1].Extra.State, nil
}

// RecentCheck returns the newest check among a lineage's last records, and its events by then, or nothing.
func (f *Facts) RecentCheck(e *End) (*timeline.Entry, *history.Cut) {
	for record, err := range e.Life.Log.Backward(max(e.Life.Base, e.Pos-min(e.Pos, LastRecords))+1, e.Pos) {
		if err != nil {
			break
		} else if record.Kind != history.Check {
			continue
		}
		cut, err := f.Extent.CutAt(record.Log.Replica, record.Pos)
		if err != nil {
			break
		}
		return record, cut
	}
	return nil, nil
}

// DriftAcross returns the first record after a place that doesn't find a key as it had been left there, or nil.
func (f *Facts) DriftAcross(at history.Place) (shown *timeline.Entry, _ error) {
	life := f.Extent.At(at)
	if life == nil {
		return nil, nil
	}
	state, givenSince := lineage.State{Values: map[string]uint64{}}, map[string]bool{}
	here, err := f.Retained(at)
	if err != nil {
		return nil, err
	}
	from, whole := life.FirstRecord(), here != nil && here.Whole() && len(here.Changes) > 0
	if whole { // its record gives the only key
		from = at.Pos
	}
	if !whole {
		if shown, told, err := f.driftAcrossByLookups(life, at); told || err != nil {
			return shown, err
		}
	}
	if life.Source == nil && from == life.FirstRecord() { // then a key that no record has given may be known to be absent
		state = *f.Extent.Beginning(at)
	}
	for e, err := range life.Log.Scan(from, life.Stop) {
		if err != nil {
			return nil, err
		}
		state.Take(e, func(key string, _, _ uint64) {
			if e.Pos > at.Pos && !givenSince[key] {
				shown = e
			}
		})
		listsAllSince := e.Pos > at.Pos && e.Kind != history.Event && e.Extra.Listed
		if shown != nil || listsAllSince {
			break
		}
		for _, c := range e.Changes {
			key := strings.Clone(c.Key)
			givenSince[key] = e.Pos > at.Pos
			state.Values[key] = lineage.Hash(key, c.After) // Take passes over a whole state's restore
		}
		if whole && givenSince[history.WholeKey] {
			break
		}
	}
	return shown, nil
}

// driftAcrossByLookups is DriftAcross for a life that is long before the place. It looks up the keys that later records give,
// and can't tell if one of those lists the state, or if they are too many.
func (f *Facts) driftAcrossByLookups(life *lineage.Life, at history.Place) (shown *timeline.Entry, told bool, _ error) {
	const lookupCost = 256 // records
	given := map[string]bool{}
	for e, err := range life.Log.Scan(at.Pos+1, life.Stop) {
		if err != nil || e.Whole() || e.Kind != history.Event && e.Extra.Listed {
			return nil, false, err
		}
		for _, c := range e.Changes {
			if given[c.Key] {
				continue
			} else if given[strings.Clone(c.Key)] = true; history.Pos(len(given))*lookupCost > at.Pos-life.Base || c.Key == history.WholeKey {
				return nil, false, nil
			}
			left, err := f.Extent.Left(c.Key, at)
			if err != nil {
				return nil, false, err
			}
			isOfThisLife := life.Source == nil || f.Extent.At(left.At) == life
			if left.Known && isOfThisLife && left.Hash != lineage.Hash(c.Key, c.Before) {
				return e, true, nil
			}
		}
	}
	return nil, true, nil
}
