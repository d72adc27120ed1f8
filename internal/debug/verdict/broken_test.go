package verdict_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// The tests above mean something only if they can fail. Each of these debuggers
// is the real one with one classic mistake, and the oracle must object to just that.
func TestBrokenDebuggersAreCaught(t *testing.T) {
	for _, c := range []struct {
		name, scenario, objection string
		debug                     debugger
	}{
		{"compares by position", "healthy, busy and partitioned", "is no split", comparesByPosition},
		{"misses healed splits", "heals", "it misses", missesHealedSplits},
		{"names the lasting split", "heals at once, then a lasting one", "not the earliest", missesHealedSplits},
		{"ignores gaps", "gaps", "must refuse", ignoresGaps},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == c.scenario })]
			const rooms = 10
			caught := 0
			for seed := range uint64(rooms) {
				trial, err := newTrial(s, seed)
				if err != nil {
					t.Fatal(err)
				}
				if err := trial.examine(t.Context(), c.debug, anything); err != nil && strings.Contains(err.Error(), c.objection) {
					caught++
				}
			}
			if t.Logf("caught in %d of %d rooms", caught, rooms); caught < rooms/2 {
				t.Fail()
			}
		})
	}
}

// comparesByPosition blames the first position at which two state hashes differ.
func comparesByPosition(ctx context.Context, t *trial, s setup) (*verdict.Report, error) {
	report, err := bisect(ctx, t, s)
	if err != nil {
		return nil, err
	}
	replica := report.Replicas[1]
	a, b := t.logs[report.Replicas[0]], t.logs[replica]
	var stateA, stateB history.StateHash
	for i := range min(len(a), len(b)) {
		if stateA, stateB = stateA.After(&a[i]), stateB.After(&b[i]); stateA != stateB {
			report.Outcome, report.Culprit = verdict.Split, &verdict.Culprit{ID: &b[i].ID, Kind: verdict.Misapplied, Replica: replica}
			break
		}
	}
	return report, nil
}

// missesHealedSplits sees only what plain bisection would: damage that lasts.
func missesHealedSplits(ctx context.Context, t *trial, s setup) (*verdict.Report, error) {
	report, err := bisect(ctx, t, s)
	if err == nil && report.Culprit != nil && report.Culprit.Healed {
		if report.Culprit, report.Lasting = report.Lasting, nil; report.Culprit == nil {
			report.Outcome = verdict.Agree
		}
	}
	return report, err
}

// ignoresGaps takes the records that it has for the whole history.
func ignoresGaps(ctx context.Context, t *trial, s setup) (*verdict.Report, error) {
	closed := &trial{plan: t.plan, logs: map[string][]history.Record{}}
	for replica, log := range t.logs {
		for i, record := range log {
			record.Pos = history.Pos(i + 1)
			closed.logs[replica] = append(closed.logs[replica], record)
		}
	}
	return bisect(ctx, closed, s)
}
