package truth_test

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica b has z without its parent y. Whether it has skipped x too, or is behind by it, only c's record of y says.
func TestASkipPassesForLagOnceItsLinkHasExpired(t *testing.T) {
	first, x, y, z := write(id("w", 1), "add", "k"), write(id("x", 1), "add", "k"), write(id("y", 1), "add", "j"), write(id("z", 1), "add", "i")
	z.Parents = []history.ID{y.ID}
	roomWith := func(parents ...history.ID) *sim.Reality {
		y.Parents = parents
		return sim.Enact(storyOf([][]sim.Act{{first, x}, {first, z}, {first, x, y}}), sim.Style{})
	}
	expired := func(through history.Pos) truth.View { return truth.View{Expired: map[string]history.Pos{"c": through}} }
	behind := []report.Behind{{Replica: "a", First: y.ID, Events: 2}, {Replica: "b", First: x.ID, Events: 1}, {Replica: "c", First: z.ID, Events: 1}}
	judged := func(room *sim.Reality, view truth.View) string {
		return classOf(truth.NewJudge(room).Check(&report.Report{Outcome: report.Agree, Behind: behind}, view))
	}
	lagging, skipping := roomWith(), roomWith(x.ID)
	expect.Equal(t, "the records", string(retainedLines(skipping, expired(3), false)), string(retainedLines(lagging, expired(3), false)))
	expect.Equal(t, "the lag", judged(lagging, expired(3)), "")
	expect.Equal(t, "the skip", judged(skipping, expired(3)), "")
	expect.Equal(t, "while the link is kept", judged(skipping, expired(2)), "agree despite a skipped fault")
}
