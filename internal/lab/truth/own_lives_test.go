package truth_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

// Replica a applies an event, and then loads a snapshot from b, for which that is only late. Through b:30
// the hole stays only between a's two lives. A short round sees it before the pass has parted the copy from b.
// That is no split, but no agreement either: b goes without the event for 18 s, and gets it only after a rollback.
func TestAHoleBetweenTwoLivesOfOneReplicaHasOneAnswerAtEveryPace(t *testing.T) {
	trial := newTrial(scenarioNamed("a_fault_among_lives"), 11000120).anyStyle()
	expect.Equal(t, "enacted", trial.enact(), true)
	src := expect.Must(trial.capture(t.Context(), trial.whole, unswept))
	for want, bounds := range map[report.Outcome]struct{ since, until verdict.Bound }{
		report.Refused: {until: verdict.Bound{Replica: "b", Pos: 30}},
		report.Split:   {since: verdict.Bound{Replica: "b", Pos: 31}},
	} {
		view := trial.whole
		view.Replicas, view.Since, view.Until = []string{"a", "b"}, bounds.since, bounds.until
		answerTo := func(oracle bool, pace uint64) string {
			q := query(trial.room, view)
			q.Oracle, q.Pace = oracle, pace
			report, failed := ask(t.Context(), src, q, trial.room, trial.judge, view)
			if failed != nil {
				t.Fatalf("at pace %d: %s", pace, failed)
			}
			expect.Equal(t, fmt.Sprint("the outcome at pace ", pace), report.Outcome, want)
			return answer(report)
		}
		for _, pace := range []uint64{0, 1, 3, 8, 40} {
			expect.Equal(t, fmt.Sprint("the answer at pace ", pace), answerTo(false, pace), answerTo(true, 0))
		}
	}
}
