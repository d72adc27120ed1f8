package truth_test

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica a begins empty and drifts, or both begin from a stored state that only a's check shows.
func TestAStoredStateThatOnlyAFirstHashShowsIsADriftWithBothReadings(t *testing.T) {
	x, use, check := write(id("x", 1), "add", "j"), write(id("y", 1), "add", "k"), sim.Act{Kind: sim.Inspect}
	empty, stored, stray := sim.Act{Kind: sim.Open}, sim.Act{Kind: sim.Open, Payload: use.Payload}, sim.Act{Kind: sim.Mutate, Payload: use.Payload}
	view := begunAfter(map[string]history.Pos{"a": 1, "b": 1}, true)
	enact := func(a []sim.Act, b ...sim.Act) *sim.Reality { return twoReplicas(sim.Style{Listed: true}, a, b) }
	drifts, healthy := enact([]sim.Act{empty, x, stray, check}, empty, x), enact([]sim.Act{stored, x, check}, stored, x)
	expect.Equal(t, "the records", string(capturedLines(healthy, view)), string(capturedLines(drifts, view)))

	passes := func(room *sim.Reality, key, replica string, readings ...verdict.Reading) bool {
		report := driftIn(key, replica, 0, 3, map[string]history.Pos{"a": 3})
		report.Culprit.Readings = readings
		return isNotWrong(t, truth.NewJudge(room).Check(&report, view))
	}
	const both = verdict.OrLateStart
	expect.Equal(t, "where a drifts", passes(drifts, "k", "a", both), true)
	expect.Equal(t, "where both had it", passes(healthy, "k", "a", both), true)
	expect.Equal(t, "with one reading", passes(healthy, "k", "a"), false)
	expect.Equal(t, "another key", passes(healthy, "j", "a", both), false)
	expect.Equal(t, "another replica", passes(healthy, "k", "b", both), false)
	expect.Equal(t, "if both began empty", passes(enact([]sim.Act{empty, x, check}, empty, x), "k", "a", both), false)
	expect.Equal(t, "if both check", passes(enact([]sim.Act{stored, x, check}, stored, x, check), "k", "a", both), false)
	expect.Equal(t, "if both find the value", passes(enact([]sim.Act{stored, x, check, use}, stored, x, use), "k", "a", both), false)
}

// Two first hashes that show one state are no split in any past, and one alone shows no healing.
func TestAStoredStateExcusesNoOtherDrift(t *testing.T) {
	x, check := write(id("x", 1), "add", "j"), sim.Act{Kind: sim.Inspect}
	stored := sim.Act{Kind: sim.Open, Payload: write(id("y", 1), "add", "k").Payload}
	passes := func(healed verdict.Healing, to history.Pos, b ...sim.Act) bool {
		report := driftIn("k", "a", 0, to, map[string]history.Pos{"a": 3})
		report.Culprit.Readings, report.Culprit.Healed = []verdict.Reading{verdict.OrLateStart}, healed
		room := twoReplicas(sim.Style{Listed: true}, []sim.Act{stored, x, check}, b)
		return isNotWrong(t, truth.NewJudge(room).Check(&report, begunAfter(map[string]history.Pos{"a": 1, "b": 1}, true)))
	}
	expect.Equal(t, "the twin's report", passes(verdict.Unhealed, 3, stored, x), true)
	expect.Equal(t, "healed", passes(verdict.Healed, 3, stored, x), false)
	expect.Equal(t, "another place", passes(verdict.Unhealed, 2, stored, x), false)
	expect.Equal(t, "both check, healed", passes(verdict.Healed, 3, stored, x, check), false)
	expect.Equal(t, "both check, healing unknown", passes(verdict.HealingUnknown, 3, stored, x, check), false)
}

// Replica a drifts and b loads its state, or both begin from a stored state and b restarts.
func TestAResyncWithNoFromHasTheRecordsOfAStoredState(t *testing.T) {
	x, cold := write(id("x", 1), "add", "j"), write(id("y", 1), "add", "k").Payload
	stored, stray, check := sim.Act{Kind: sim.Open, Payload: cold}, sim.Act{Kind: sim.Mutate, Payload: cold}, sim.Act{Kind: sim.Inspect}
	save, load := sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
	mayRefuse := func(room *sim.Reality, replica string, at history.Pos) bool {
		report := driftIn("k", replica, 0, at, map[string]history.Pos{replica: at})
		report.Outcome, report.Reason, report.Suspect, report.Culprit = verdict.Refused, source.Earlier, report.Culprit, nil
		return truth.NewJudge(room).Check(&report, truth.View{}) == nil
	}
	for _, style := range []sim.Style{{}, {Listed: true}} {
		empty, drifts := sim.Act{Kind: sim.Open}, []sim.Act{x, stray, check, save}
		late := begunAfter(map[string]history.Pos{"a": 1, "b": 1}, true)
		resyncs := twoReplicas(style, append([]sim.Act{empty}, drifts...), []sim.Act{empty, x, load})
		healthy := twoReplicas(style, []sim.Act{stored, x, check}, []sim.Act{stored, x, save, load})
		expect.Equal(t, "the records", string(capturedLines(healthy, late)), string(capturedLines(resyncs, late)))
		later := begunAfter(map[string]history.Pos{"a": 1, "b": 2}, true)
		expect.Equal(t, "if b opens with that restore", string(capturedLines(healthy, later)), string(capturedLines(resyncs, later)))

		expect.Equal(t, "a refusal", mayRefuse(twoReplicas(style, drifts, []sim.Act{x, load}), "a", 2), true)
		expect.Equal(t, "for another place", mayRefuse(twoReplicas(style, drifts, []sim.Act{x, load}), "a", 1), false)
		expect.Equal(t, "if b checks first", mayRefuse(twoReplicas(style, drifts, []sim.Act{x, check, load}), "a", 2), false)
		expect.Equal(t, "if b gives no hash", mayRefuse(twoReplicas(style, drifts, []sim.Act{x}), "a", 2), true)
		expect.Equal(t, "if b gives the key", mayRefuse(twoReplicas(style, drifts, []sim.Act{x, write(id("x", 2), "add", "k")}), "a", 2), false)
		expect.Equal(t, "if a third's first hash fits", mayRefuse(sim.Enact(storyOf([][]sim.Act{drifts, {x, load}, {x, check}}), style), "a", 2), false)
		expect.Equal(t, "at b's opening", mayRefuse(twoReplicas(style, drifts, []sim.Act{load}), "b", 1), true)
		expect.Equal(t, "if a's first hash fits", mayRefuse(twoReplicas(style, []sim.Act{x, check, stray, check, save}, []sim.Act{load}), "b", 1), false)
		style.From = true
		expect.Equal(t, "if b checks, and then names its source", mayRefuse(twoReplicas(style, drifts, []sim.Act{x, check, load}), "a", 2), false)
	}
}
