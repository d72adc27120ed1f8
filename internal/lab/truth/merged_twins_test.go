package truth_test

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica b counts y twice as it merges, and c loads that. Or c spoils its own snapshot, and b loads that.
func TestACopyOfAWrongMergeShowsADriftAndConvictsNobody(t *testing.T) {
	x, y := write(id("x", 1), "add", "j"), write(id("y", 1), "add", "k")
	save, load, spoil := sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}, sim.Act{Kind: sim.Load, Snapshot: 1, Payload: y.Payload}
	twice := y
	twice.Slip, twice.Other = sim.Mistaken, []byte(`{"key":"k","n":2,"op":"add"}`)
	style := sim.Style{Listed: true}
	merged := sim.Enact(storyOf([][]sim.Act{{x, y}, {x, twice, save}, {x, y, load}}), style)
	spoiled := sim.Enact(storyOf([][]sim.Act{{x, y}, {x, load}, {x, y, {Kind: sim.Save, Snapshot: 1}, spoil, save}}), style)
	expect.Equal(t, "the records", string(capturedLines(merged, mergedAt(2))), string(capturedLines(spoiled, truth.View{})))

	passes := func(room *sim.Reality, view truth.View, key, replica string, pos history.Pos) bool {
		report := driftIn(key, replica, pos-1, pos, map[string]history.Pos{"c": pos})
		return isNotWrong(t, truth.NewJudge(room).Check(&report, view))
	}
	expect.Equal(t, "where c spoiled it", passes(spoiled, truth.View{}, "k", "", 3), true)
	expect.Equal(t, "where b merged it", passes(merged, mergedAt(2), "k", "", 3), true)
	expect.Equal(t, "naming the faithful loader", passes(merged, mergedAt(2), "k", "c", 3), false)
	expect.Equal(t, "another key", passes(merged, mergedAt(2), "j", "", 3), false)
	expect.Equal(t, "another place", passes(merged, mergedAt(2), "k", "", 2), false)
}

// Replica b merges x2, which overwrites x1. Or it loads a's snapshot from before x1 came there, and has lost that.
func TestAMergeThatEqualsAStateWithAHoleMayBeSuspectedOfIt(t *testing.T) {
	x1, x2, y := write(id("x", 1), "set", "k"), write(id("x", 2), "set", "k"), write(id("y", 1), "add", "j")
	style := sim.Style{Unaware: true}
	merged := sim.Enact(storyOf([][]sim.Act{{x2, y, x1}, {x1, x2, y}}), style)
	loaded := sim.Enact(storyOf([][]sim.Act{{x2, {Kind: sim.Save}, y, x1}, {x1, {Kind: sim.Load}, y}}), style)
	expect.Equal(t, "the records", string(capturedLines(merged, mergedAt(2))), string(capturedLines(loaded, truth.View{})))

	passes := func(room *sim.Reality, view truth.View, event sim.Act, replica string) bool {
		suspect := &report.Culprit{Kind: report.Skipped, ID: &event.ID, Replica: replica}
		return isNotWrong(t, truth.NewJudge(room).Check(&report.Report{Outcome: report.Refused, Reason: source.Undecided, Suspect: suspect}, view))
	}
	expect.Equal(t, "where b loaded it", passes(loaded, truth.View{}, x1, "b"), true)
	expect.Equal(t, "where b merged it", passes(merged, mergedAt(2), x1, "b"), true)
	expect.Equal(t, "the replica that got it late", passes(merged, mergedAt(2), x1, "a"), false)
	expect.Equal(t, "a later event", passes(merged, mergedAt(2), y, "b"), false)

	inOrder := sim.Enact(storyOf([][]sim.Act{{x1, x2}, {x1, x2}}), style)
	expect.Equal(t, "with no hole", passes(inOrder, mergedAt(2), x1, "b"), false)
	kept := write(id("x", 1), "add", "k")
	unequal := sim.Enact(storyOf([][]sim.Act{{x2, kept}, {kept, x2}}), style)
	expect.Equal(t, "with another state", passes(unequal, mergedAt(2), kept, "b"), false)
}

// Replica a skips x2, which x3 overwrites. Then b opens with that state, as a's copy or with all three events, so c lacks one or two.
func TestAnEventThatOnlyAnOpeningClaimsMayBeHeldByNobody(t *testing.T) {
	x1, x2, x3 := write(id("x", 1), "set", "k"), write(id("x", 2), "set", "k"), write(id("x", 3), "set", "k")
	check, view := sim.Act{Kind: sim.Inspect}, begunAfter(map[string]history.Pos{"b": 3}, false)
	enact := func(b ...sim.Act) *sim.Reality {
		return sim.Enact(storyOf([][]sim.Act{{x1, x3, {Kind: sim.Save}}, b, {x1}}), sim.Style{Unaware: true, Members: true})
	}
	copied, applied := enact(check, check, sim.Act{Kind: sim.Load}), enact(x1, x2, x3)
	expect.Equal(t, "the records", string(capturedLines(applied, view)), string(capturedLines(copied, view)))

	passes := func(room *sim.Reality, behind report.Behind) bool {
		behind.Replica = "c"
		return isNotWrong(t, truth.NewJudge(room).Check(&report.Report{Outcome: report.Agree, Behind: []report.Behind{behind}}, view))
	}
	one := report.Behind{First: x3.ID, Events: 1}
	expect.Equal(t, "where b is a copy", passes(copied, one), true)
	expect.Equal(t, "where b applied it", passes(applied, one), true)
	expect.Equal(t, "too many", passes(applied, report.Behind{First: x2.ID, Events: 3}), false)
	view.Replicas = []string{"b", "c"}
	expect.Equal(t, "if it left a mark on b", passes(enact(x1, write(id("x", 2), "set", "j"), x3), one), false)
}

// Replica b merges rightly, and c loads the state that it had anyway. The room's only fault is a's.
func TestACopyThatChangesNothingShowsNoDrift(t *testing.T) {
	x, y := write(id("x", 1), "add", "j"), write(id("y", 1), "add", "k")
	twice := y
	twice.Slip, twice.Other = sim.Mistaken, []byte(`{"key":"k","n":2,"op":"add"}`)
	room := sim.Enact(storyOf([][]sim.Act{{x, twice}, {x, y, {Kind: sim.Save}}, {x, y, {Kind: sim.Load}}}), sim.Style{Listed: true})
	report := driftIn("k", "", 2, 3, map[string]history.Pos{"c": 3})
	expect.Equal(t, "a drift at the copy", isNotWrong(t, truth.NewJudge(room).Check(&report, mergedAt(2))), false)
}
