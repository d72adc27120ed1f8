package verdict_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/oracle"
)

// TestBoundsAmongLives asks for ranges by position and by time in rooms whose replicas restart, roll back and resync.
func TestBoundsAmongLives(t *testing.T) {
	lives := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return !strings.Contains(s.name, "lives") && !strings.Contains(s.name, "rest") && s.name != "one fault"
	})
	eachRoom(t, lives, func(trial *trial, _ scenario) error { return examineWithinBounds(t.Context(), trial) })
}

func TestRareRoomsWithinBounds(t *testing.T) {
	for _, seed := range []uint64{7100672, 7101498} {
		if err := examineWithinBounds(t.Context(), expect.Must(newTrial(scenarioNamed("a_bug_that_comes_back_after_restores"), seed))); err != nil {
			t.Error(seed, err)
		}
	}
}

func examineWithinBounds(ctx context.Context, trial *trial) error {
	ruling := oracle.Judge(oracle.Case{Logs: trial.logs})
	for range 4 {
		s := trial.circumstances(trial.anyBounds())
		report, err := bisect(ctx, trial, s)
		if err == nil {
			err = ruling.CheckBounded(report, s.Since, s.Until)
		}
		if err != nil {
			return fmt.Errorf("%w\nreport: %s\nsetup: %s", err, gist(report), s)
		}
	}
	return nil
}

func (t *trial) anyBounds() (s setup) {
	replica := pick(t.plan, t.replicas()...)
	log, byTime := t.logs[replica], t.IntN(3) == 0
	places := []int{t.IntN(len(log)), t.IntN(len(log))}
	slices.Sort(places)
	var bounds [2]verdict.Bound
	for i, place := range places {
		if bounds[i] = (verdict.Bound{Replica: replica, Pos: history.Pos(place + 1)}); byTime {
			bounds[i] = verdict.Bound{Time: time.Unix(0, log[place].Time)}
		}
	}
	choice := t.IntN(3)
	if choice != 0 {
		s.Since = bounds[0]
	}
	if choice != 1 {
		s.Until = bounds[1]
	}
	return s
}

// TestRangesPastAGap holds a room with a gap, which has expired or lies before --since, to the ruling
// on all that really happened. Nothing says which events the replica applied in it, or what they did.
func TestRangesPastAGap(t *testing.T) {
	faulty := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return !slices.Contains([]string{"healthy", "healthy, busy and partitioned", "one fault", "first event"}, s.name)
	})
	eachRoom(t, faulty, func(trial *trial, _ scenario) error { return examinePastAGap(t.Context(), trial) })
}

// A gap may hide events that leave no trace in the hash, and more than the cuts' sizes suggest.
func TestNoSkipIsBlamedOnAnExpiredGap(t *testing.T) {
	for _, seed := range []uint64{7000068, 7000176, 7000282, 7000360, 7000480} {
		if err := examinePastAGap(t.Context(), expect.Must(newTrial(scenarioNamed("healthy_busy_and_partitioned"), seed))); err != nil {
			t.Error(seed, err)
		}
	}
}

func examinePastAGap(ctx context.Context, trial *trial) error {
	ruling := oracle.Judge(oracle.Case{Logs: maps.Clone(trial.logs)})
	expired := map[string]history.Pos{}
	for replica, log := range trial.logs {
		expired[replica] = history.Pos(len(log) / 2)
	}
	replica := pick(trial.plan, trial.replicas()...)
	log := trial.logs[replica]
	from := trial.IntN(len(log) / 4)
	to := from + 1 + trial.IntN(len(log)/8)
	trial.logs[replica] = slices.Concat(log[:from], log[to:])
	since := verdict.Bound{Replica: pick(trial.plan, trial.replicas()...), Pos: history.Pos(to + 1 + trial.IntN(len(log)/2))}
	for _, s := range []setup{trial.circumstances(setup{Since: since}), trial.circumstances(setup{Expired: expired})} {
		s.Interval = 4
		report, err := bisect(ctx, trial, s)
		// Where a report's positions or keys lie in the gap, it can't give them.
		if ruling.Expired = expired; err == nil && report.Outcome == verdict.Split {
			err = ruling.CheckCulprit(report.Culprit)
		} else if err == nil && s.Expired != nil && report.Reason != source.Expired {
			err = ruling.CheckPartial(report)
		}
		if err != nil {
			return fmt.Errorf("%w\nreport: %s\nsetup: %s, gap on %s from %d to %d", err, gist(report), s, replica, from+1, to)
		}
	}
	return nil
}
