package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/oracle"
	"example.com/splitpoint/internal/lab/sim"
)

// The generator knows what it planted and the oracle knows only the records, so
// each checks the other.
func TestOracleAgreesWithThePlantedTruth(t *testing.T) {
	eachRoom(t, scenarios, func(trial *trial, s scenario) error {
		ruling := oracle.Judge(oracle.Case{Logs: trial.logs})
		if ruling.MustSplit() != (s.want == aSplit) && s.want != anything {
			return fmt.Errorf("the scenario belies its name: must split is %v", ruling.MustSplit())
		}
		if !trial.truthIsExact() {
			return nil
		}
		if err := trial.checkTruth(sim.Range{}, ruling); err != nil || len(trial.truth.Points) == 0 {
			return err
		}
		point := pick(trial.plan, trial.truth.Points...)
		bound := verdict.Bound{Replica: point.Replica, Pos: point.Pos}
		within := sim.Range{Replicas: trial.shuffled()[:2]}
		question := oracle.Case{Logs: trial.logs, Replicas: within.Replicas}
		if trial.IntN(2) == 0 {
			within.Since, question.Since = &point, bound
		} else {
			within.Until, question.Until = &point, bound
		}
		return trial.checkTruth(within, oracle.Judge(question))
	})
}

// truthIsExact reports whether each fault has a key to itself, as in the benchmarks.
func (t *trial) truthIsExact() bool {
	keys := map[string]bool{}
	for _, f := range t.Faults {
		if f.Key != "own" && f.Key != "other" || keys[f.Key] || f.Kind == sim.Drift {
			return false
		}
		keys[f.Key] = true
	}
	return t.edit == nil && t.Puts == 0 && len(t.Lives) == 0
}

func (t *trial) checkTruth(within sim.Range, ruling *oracle.Ruling) error {
	want := t.truth.Expect(within)
	report := &verdict.Report{Replicas: ruling.Replicas, Outcome: verdict.Agree}
	if want.Earlier {
		report.Outcome, report.Reason = verdict.Refused, "earlier"
	}
	culprit := func(s *sim.Split) *verdict.Culprit {
		c := &verdict.Culprit{ID: s.ID, With: s.With, Kind: verdict.Kind(s.Kind), Keys: s.Keys, Healed: !slices.Contains(want.Lasting, s), Positions: map[string]history.Pos{}}
		for i, pos := range s.Positions {
			if pos > 0 {
				c.Positions[t.truth.Replicas[i]] = pos
			}
		}
		if s.Kind != sim.Content {
			c.Replica = s.Replica
		}
		return c
	}
	for i := range max(1, len(want.Earliest)) {
		if len(want.Earliest) > 0 {
			report.Outcome, report.Culprit = verdict.Split, culprit(want.Earliest[i])
		}
		if len(want.Lasting) > 0 {
			report.Lasting = culprit(want.Lasting[0])
		}
		if err := ruling.Check(report); err != nil {
			return fmt.Errorf("%w\ntruth: %s\nreplicas %v, since %v, until %v", err, gist(report), within.Replicas, within.Since, within.Until)
		}
	}
	return nil
}
