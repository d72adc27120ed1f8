package verdict

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// In a busy room each log's last check follows events that are still on their way to the others, so no match holds it yet.

// requireChecksCompared refuses to agree over such a check, if it shows a change that some other replica's doesn't.
// One that was made after all the others had ended, with all their events, has nothing to be compared with, and gets a note.
func (d *decision) requireChecksCompared() error {
	if d.endsEarly() || len(d.checkedChanges) == 0 {
		return nil
	}
	ends, err := d.lineUp()
	shown := map[pass.CheckedChange]bool{}
	for _, change := range d.checkedChanges {
		shown[pass.CheckedChange{Lane: change.Lane, Hash: change.Hash}] = true
	}
	for _, change := range d.checkedChanges {
		sharesIt := func(e *end) bool { return shown[pass.CheckedChange{Lane: e.place(), Hash: change.Hash}] }
		if i := slices.IndexFunc(ends, func(e *end) bool { return e.place() == change.Lane }); err == nil && i >= 0 {
			err = d.requireCheckCompared(ends[i], change.At, slices.DeleteFunc(slices.Clone(ends), sharesIt))
		}
	}
	return err
}

func (d *decision) requireCheckCompared(e *end, at history.Place, others []*end) error {
	check, err := d.retained(at)
	if check == nil {
		return err
	} else if check.Kind != history.Check && d.lastChecks[e.place()] <= e.life.Base { // a load alone may be a migration that the others have yet to make
		return nil
	}
	if older, err := d.beforeRange(at); older || err != nil {
		return err
	}
	checked, err := d.extent.cutAt(at.Replica, at.Pos)
	if err != nil {
		return err
	}
	var awaited []string
	crossed := false
	for _, other := range others {
		if unwritten(other.place()) {
			continue
		} else if other.cut.Filled().Contains(checked) || e.cut.Without(checked).Intersect(other.cut).Size() > 0 {
			return nil // the judge has had it
		}
		if crossed = crossed || !checked.Contains(other.cut); other.life.Log.Tail == source.Live {
			awaited = append(awaited, other.life.Log.Replica)
		}
	}
	if stored, err := d.showsOnlyAStoredState(at, checked, others); stored || err != nil || len(others) == 0 {
		return err
	}
	r := undecided("the check or restore at position %d of replica %q shows a change that no event made, and no replica without that change has all the events before it", at.Pos, at.Replica)
	if !crossed && len(awaited) == 0 {
		d.report.Notes = append(d.report.Notes, r.detail)
		return nil
	}
	r.awaits = awaitedEvents{awaited, checked}
	return r
}

// awaitedEvents are those with which any one of some live logs would settle a refusal.
type awaitedEvents struct {
	replicas []string
	events   *history.Cut
}

// judgeOnceLevel is judge, which it repeats if events on their way settle its refusal.
func (in *inquiry) judgeOnceLevel() error {
	for {
		outcome := in.judge()
		r, refused := errors.AsType[*refusal](outcome)
		if !refused {
			return outcome
		} else if came, err := in.awaitEvents(r.awaits); !came {
			return cmp.Or(err, outcome)
		}
	}
}

// awaitEvents measures the range anew once they have come, and reports whether they did within a hole's grace.
func (in *inquiry) awaitEvents(a awaitedEvents) (bool, error) {
	if len(a.replicas) == 0 {
		return false, nil
	}
	defer source.Await(in.ctx, "the events before a check that shows a drift")()
	for began := time.Now(); time.Since(in.asked) < scope.Grace; {
		head, err := in.view.FreshHead(in.ctx, in.extent.replicas)
		if err == nil {
			err = in.measure(head)
		}
		if err != nil {
			return false, err
		}
		for _, l := range in.extent.logs {
			if !slices.Contains(a.replicas, l.Replica) {
				continue
			} else if has, err := in.extent.cutAt(l.Replica, l.End); err != nil || has.Contains(a.events) {
				return err == nil, err
			}
		}
		if err := wait.For(in.ctx, scope.NextPoll(began)); err != nil {
			return false, err
		}
	}
	return false, nil
}
