package verdict

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// checkedEqual reports whether a lineage's last check is that of each other in use.
func (f *facts) checkedEqual(e *end) bool {
	return !slices.ContainsFunc(f.inUse, func(other *end) bool {
		if other == e || unwritten(other.place()) {
			return false
		}
		equal, sameEvents := f.compareLastChecks(e, other)
		return !sameEvents || !equal
	})
}

func (f *facts) compareLastChecks(x, y *end) (equal, sameEvents bool) {
	ours, ourCut := f.recentCheck(x)
	theirs, theirCut := f.recentCheck(y)
	if ours == nil || theirs == nil || ours.Rounding != theirs.Rounding {
		return false, false
	}
	return ours.Extra.State == theirs.Extra.State, ourCut.Contains(theirCut) && theirCut.Contains(ourCut)
}

// recentCheck returns the newest check among a lineage's last records, and its events by then, or nothing.
func (f *facts) recentCheck(e *end) (*timeline.Entry, *history.Cut) {
	for record, err := range e.life.Log.Backward(max(e.life.Base, e.pos-min(e.pos, lastRecords))+1, e.pos) {
		if err != nil {
			break
		} else if record.Kind != history.Check {
			continue
		}
		cut, err := f.extent.cutAt(record.Log.Replica, record.Pos)
		if err != nil {
			break
		}
		return record, cut
	}
	return nil, nil
}

// driftAcross returns the first record after a place that doesn't find a key as it had been left there, or nil.
func (f *facts) driftAcross(at history.Place) (shown *timeline.Entry, _ error) {
	life := f.extent.At(at)
	if life == nil {
		return nil, nil
	}
	state, givenSince := lineage.State{Values: map[string]uint64{}}, map[string]bool{}
	here, err := f.retained(at)
	if err != nil {
		return nil, err
	}
	from, whole := life.FirstRecord(), here != nil && here.Whole() && len(here.Changes) > 0
	if whole { // its record gives the only key
		from = at.Pos
	}
	if life.Source == nil && from == life.FirstRecord() { // then a key that no record has given may be known to be absent
		state = *f.extent.Beginning(at)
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
