package verdict_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/oracle"
	"example.com/splitpoint/internal/lab/sim"
)

const partedFrom, partedFor = 100, 300

func parted(name string, faults int) scenario {
	return scenario{name, anything, func(p *plan) {
		p.Events, p.Lag = 2*partedFrom+2*partedFor, nil
		p.Partitions = []sim.Partition{{Event: partedFrom, Lasts: p.during(partedFor), Side: []int{p.IntN(p.Replicas)}}}
		for range faults {
			p.fault(partedFrom/2 + p.Uint64N(partedFor))
		}
	}}
}

// TestRangesThatTheSweeperHasPassed ends ranges inside a partition many windows long,
// where the verdict is taken from the sweeper's findings and no last cut is constructed.
func TestRangesThatTheSweeperHasPassed(t *testing.T) {
	eachRoom(t, []scenario{parted("healthy", 0), parted("one fault", 1), parted("three faults", 3)}, func(trial *trial, _ scenario) error {
		// An order split that is overwritten inside the partition is faint, but the oracle would demand it at the constructed cut.
		if slices.ContainsFunc(trial.Faults, func(f sim.Fault) bool { return f.Kind == sim.Order && (f.Key == "k0" || f.Heal > 0) }) {
			return nil
		}
		return examineUntilInPartition(t.Context(), trial)
	})
}

func TestRareRangesThatTheSweeperHasPassed(t *testing.T) {
	for seed, s := range map[uint64]scenario{
		100:  parted("one fault", 1),    // the sweeper names a pair that reaches past the range
		2540: parted("one fault", 1),    // a check past the range sees a drift before an event inside it does
		8:    parted("three faults", 3), // a repeat follows the range's last event
		1338: parted("three faults", 3), // a skip heals after it
	} {
		if err := examineUntilInPartition(t.Context(), expect.Must(newTrial(s, seed))); err != nil {
			t.Error(seed, err)
		}
	}
}

func examineUntilInPartition(ctx context.Context, trial *trial) error {
	for range 3 {
		s := trial.circumstances(setup{})
		s.Sweeping, s.Window, s.Exhaustive = swept, 8, false
		places := []history.Pos{history.Pos(partedFrom + trial.IntN(partedFor/2)), history.Pos(partedFrom + trial.IntN(partedFor/2))}
		s.Until = verdict.Bound{Replica: pick(trial.plan, trial.replicas()...), Pos: slices.Max(places)}
		if trial.IntN(2) == 0 {
			s.Since = verdict.Bound{Replica: s.Until.Replica, Pos: slices.Min(places)}
		}
		report, err := bisect(ctx, trial, s)
		if err == nil {
			err = oracle.Judge(oracle.Case{Logs: trial.logs, Since: s.Since, Until: s.Until}).Check(report)
		}
		if err != nil {
			return fmt.Errorf("%w\nreport: %s\nsetup: %s", err, gist(report), s)
		}
	}
	return nil
}
