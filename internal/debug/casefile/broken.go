package casefile

import (
	"bytes"
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// A fix works only against a fault that was reproduced. The reducer that named a misapplied event has always given the
// expected values, so its giving them again shows nothing: the fault may lie in a replica's time zone, and still be there.

// requireFault takes back what a recheck says of a reducer, unless a broken one, or else the case itself, shows the fault.
func (c *Case) requireFault(ctx context.Context, r, broken reducer.Reducer, proved *report.Report, recheck *Recheck) error {
	if broken == nil {
		if recheck.worth() == mended && !wasShownByReplay(recheck.Original) {
			recheck.Fixed, recheck.Fix = nil, recheck.Fix+", but no reducer was seen to show the fault, so unchanged code may do that too: give the faulty one with --broken-cmd"
		}
		return nil
	} else if recheck.worth() == untestable {
		return nil
	}
	t, err := c.newTrial(ctx, broken, recheck.Original)
	if err != nil {
		return err
	}
	defer t.replayer.Close()
	shown, sides := t.showsFault()
	proved.Replayed += t.replayer.Calls()
	if !shown {
		recheck.Fixed, recheck.Fix = nil, "the broken command doesn't show the case's fault, so nothing says that this reducer mends it: run it as the faulty replica did, with that build alone and its environment"
	}
	if t.err != nil || sides == nil {
		return t.err
	}
	if t, err = c.newTrial(ctx, r, recheck.Original); err != nil {
		return err
	}
	defer t.replayer.Close()
	recheck.conclude(t.qualify(t.betweenBuilds(sides, c.Meant)))
	proved.Replayed += t.replayer.Calls()
	return t.err
}

// wasShownByReplay reports whether the reducer that named a culprit had its fault, so that one which lacks it has changed.
func wasShownByReplay(c *report.Culprit) bool {
	byRecordsAlone := len(c.Readings) > 0
	return c.Kind == report.Order || c.Kind == report.Content && !byRecordsAlone || c.Nondeterministic
}

// showsFault reports whether the trial's reducer has the culprit's fault. One build can give only one side of a dispute between two.
// The event's records are then returned, with its own first.
func (t *trial) showsFault() (shown bool, itsOwnFirst []*timeline.Entry) {
	switch t.culprit.Kind {
	case report.Misapplied, report.Duplicate:
		return slices.ContainsFunc(t.at(t.claim.At[1].Replica, t.claim.At[1].Pos), t.gives), nil
	case report.Order, report.Content:
		sides := t.compareSides()
		return sides[changed] && !sides[rejected], nil
	case report.Disputed:
		records := t.records(t.culprit.Evidence.Pair, t.culprit.ID, t.culprit.Positions)
		_, sides := t.compareRecords(records)
		goesByBuild := len(records) == 2 && records[0].Build() != records[1].Build() && !t.culprit.Nondeterministic
		if t.varies() || sides[changed] && !goesByBuild {
			return true, nil
		} else if sides[changed] { // it gives each build's record, and so doesn't say which is wrong
			return false, nil
		} else if i := slices.IndexFunc(records, t.gives); i >= 0 && !t.culprit.Nondeterministic {
			return true, slices.Concat(records[i:], records[:i])
		}
	case report.Skipped, report.Drift:
	}
	return false, nil
}

// gives reports whether the reducer can leave what a record did. One whose outcome varies gets many tries.
func (t *trial) gives(e *timeline.Entry) bool {
	from, deadline := t.claim.Start(e), time.Now().Add(replay.RepeatFor)
	if e.Whole() && len(t.claim.From) == 0 {
		from = t.found(e)
	}
	for try := 0; try < replay.Repeats && t.err == nil; try++ {
		if leftAsRecorded(from, t.apply(from, e), e) {
			return true
		} else if !t.variesFrom(from, e) || time.Now().After(deadline) {
			break
		}
	}
	return false
}

// leftAsRecorded reports whether a replay left some keys as a record did. A rejection leaves them as they were.
func leftAsRecorded(from, after proof.State, e *timeline.Entry) bool {
	for key, value := range after {
		recorded := from[key].Seen
		if c := e.Change(key); c != nil {
			recorded = c.After
		}
		if value.Status == replay.Rejected {
			value = from[key]
		}
		if value.Status != replay.Sure || !bytes.Equal(value.Seen, recorded) {
			return false
		}
	}
	return len(after) > 0
}
