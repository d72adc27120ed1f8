package truth_test

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// These are forged reports, each next to one that a twin past bears out.

// Replicas b and d load a's snapshot before its drift, and c after.
func TestASourcesDriftConvictsNoLoader(t *testing.T) {
	load := sim.Act{Kind: sim.Load}
	giver := []sim.Act{write(id("x", 1), "add", "j"), {Kind: sim.Save}, drift("d", "k"), {Kind: sim.Save, Snapshot: 1}}
	room := sim.Enact(storyOf([][]sim.Act{giver, {load}, {{Kind: sim.Load, Snapshot: 1}}, {load}}), sim.Style{From: true})
	passes := func(report report.Report) bool {
		return isNotWrong(t, truth.NewJudge(room).Check(&report, truth.View{}))
	}
	expect.Equal(t, "its loader", passes(drifted("c", 0, 1)), false)
	expect.Equal(t, "one of two sound loaders", passes(drifted("b", 0, 1)), false)
	expect.Equal(t, "another place", passes(drifted("c", 4, 5)), false)
}

func TestAnEventIgnoredBeforeALogBeganIsASkipOnlyIfItSplits(t *testing.T) {
	x1, x2 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "k")
	passes := func(onA sim.Act, culprit report.Culprit) bool {
		room := sim.Enact(storyOf([][]sim.Act{{onA, x2}, {ignored(x1), x2}}), sim.Style{})
		culprit.Kind, culprit.ID, culprit.Replica, culprit.Keys = report.Skipped, &x1.ID, "b", []string{"k"}
		listing := verdict.Listing{Splits: []*report.Culprit{&culprit}}
		return isNotWrong(t, truth.NewJudge(room).CheckListing(listing, begunAfter(map[string]history.Pos{"b": 1}, true)))
	}
	expect.Equal(t, "the truth", passes(x1, report.Culprit{}), true)
	expect.Equal(t, "as healed", passes(x1, report.Culprit{Healed: report.Healed}), false)
	expect.Equal(t, "if both ignored it", passes(ignored(x1), report.Culprit{Healed: report.Healed}), false)
}

func TestOwnHashesShowThatASecondDriftEndedADifference(t *testing.T) {
	x1, x2, stray := write(id("x", 1), "add", "j"), write(id("x", 2), "add", "j"), drift("d", "k")
	room := sim.Enact(storyOf([][]sim.Act{{stray, x1, x2}, {x1, stray, x2}}), sim.Style{Listed: true, OwnHash: true})
	view := begunAfter(map[string]history.Pos{"a": 1, "b": 1}, false)
	got := truth.NewJudge(room).CheckListing(verdict.Listing{Unexplained: "they differ"}, view)
	expect.Equal(t, "the mistake", classOf(got), "listing: equal replicas are said to differ")
}

// Replica a skips x, as only c's log shows. It also ends apart from b by an order.
func TestASkipThatPassesForLagExcusesNoOtherDifference(t *testing.T) {
	x, y, z := write(id("x", 1), "add", "k"), write(id("y", 1), "add", "j"), write(id("z", 1), "add", "i")
	y.Parents, z.Parents = []history.ID{x.ID}, []history.ID{y.ID}
	p, q := write(id("p", 1), "put", "h"), write(id("q", 1), "put", "h")
	passes := func(a ...sim.Act) bool {
		room := sim.Enact(storyOf([][]sim.Act{a, {x, z, p, q}, {x, y}}).Opened(nil), sim.Style{})
		behind := report.Behind{Replica: "a", First: x.ID, Events: 1, Since: time.Unix(0, room.Log("b")[1].Time)}
		report := &report.Report{Outcome: report.Agree, Behind: []report.Behind{behind}}
		return isNotWrong(t, truth.NewJudge(room).Check(report, truth.View{Replicas: []string{"a", "b"}}))
	}
	expect.Equal(t, "the skip alone", passes(z, p, q), true)
	expect.Equal(t, "with an order", passes(z, q, p), false)
	expect.Equal(t, "with an ignored event", passes(ignored(z), p, q), false)
}

func isNotWrong(t *testing.T, m *truth.Mistake) bool {
	t.Helper()
	t.Logf("the judge says %q", classOf(m))
	return m == nil || m.Miss
}
