package agree

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// In a busy room each log's last check follows events that are still on their way to the others, so no match holds it yet.

// requireChecksCompared refuses to agree over such a check, if it shows a change that some other replica's doesn't.
// One that was made after all the others had ended, with all their events, has nothing to be compared with, and gets a note.
func (a *Agreement) requireChecksCompared() error {
	if a.EndsEarly() || len(a.CheckedChanges) == 0 {
		return nil
	}
	ends, err := a.lineUp()
	shown := map[pass.CheckedChange]bool{}
	for _, change := range a.CheckedChanges {
		shown[pass.CheckedChange{Lane: change.Lane, Hash: change.Hash}] = true
	}
	for _, change := range a.CheckedChanges {
		sharesIt := func(e *facts.End) bool { return shown[pass.CheckedChange{Lane: e.Place(), Hash: change.Hash}] }
		if i := slices.IndexFunc(ends, func(e *facts.End) bool { return e.Place() == change.Lane }); err == nil && i >= 0 {
			err = a.requireCheckCompared(ends[i], change.At, slices.DeleteFunc(slices.Clone(ends), sharesIt))
		}
	}
	return err
}

func (a *Agreement) requireCheckCompared(e *facts.End, at history.Place, others []*facts.End) error {
	check, err := a.Retained(at)
	if check == nil {
		return err
	} else if check.Kind != history.Check && a.LastChecks[e.Place()] <= e.Life.Base { // a load alone may be a migration that the others have yet to make
		return nil
	}
	if older, err := a.BeforeRange(at); older || err != nil {
		return err
	}
	checked, err := a.Extent.CutAt(at.Replica, at.Pos)
	if err != nil {
		return err
	}
	var awaited []string
	crossed := false
	for _, other := range others {
		if facts.Unwritten(other.Place()) {
			continue
		} else if other.Cut.Filled().Contains(checked) || e.Cut.Without(checked).Intersect(other.Cut).Size() > 0 {
			return nil // the judge has had it
		}
		if crossed = crossed || !checked.Contains(other.Cut); other.Life.Log.Tail == source.Live {
			awaited = append(awaited, other.Life.Log.Replica)
		}
	}
	if stored, err := a.showsOnlyAStoredState(at, checked, others); stored || err != nil || len(others) == 0 {
		return err
	}
	r := *ruling.Undecided("the check or restore at position %d of replica %q shows a change that no event made, and no replica without that change has all the events before it", at.Pos, at.Replica)
	if !crossed && len(awaited) == 0 {
		a.Notes = append(a.Notes, r.Detail)
		return nil
	}
	r.Awaits = ruling.AwaitedEvents{Replicas: awaited, Events: checked}
	return &r
}
