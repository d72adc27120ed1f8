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

// Replica a begins empty and drifts, or both begin from a stored state that only a's check shows.
func TestAStoredStateThatOnlyAFirstHashShowsIsNoDrift(t *testing.T) {
	x, use, check := write(id("x", 1), "add", "j"), write(id("y", 1), "add", "k"), sim.Act{Kind: sim.Inspect}
	empty, stored, stray := sim.Act{Kind: sim.Open}, sim.Act{Kind: sim.Open, Payload: use.Payload}, sim.Act{Kind: sim.Mutate, Payload: use.Payload}
	view := begunAfter(map[string]history.Pos{"a": 1, "b": 1}, true)
	enact := func(a []sim.Act, b ...sim.Act) *sim.Reality { return twoReplicas(sim.Style{Listed: true}, a, b) }
	drifts, healthy := enact([]sim.Act{empty, x, stray, check}, empty, x), enact([]sim.Act{stored, x, check}, stored, x)
	expect.Equal(t, "the records", string(capturedLines(healthy, view)), string(capturedLines(drifts, view)))

	passes := func(room *sim.Reality, readings ...report.Reading) bool {
		report := driftIn("k", "a", 0, 3, map[string]history.Pos{"a": 3})
		report.Culprit.Readings = readings
		return isNotWrong(t, truth.NewJudge(room).Check(&report, view))
	}
	expect.Equal(t, "where a drifts", passes(drifts), true)
	expect.Equal(t, "where both had it", passes(healthy), false)
	expect.Equal(t, "with that as a reading", passes(healthy, report.OrLateStart), false)
}

// Replica a drifts and b loads its state, or both begin from a stored state and b restarts. The checks' cuts rule out an event before a log.
func TestAResyncWithNoFromHasTheRecordsOfAStoredState(t *testing.T) {
	x, cold := write(id("x", 1), "add", "j"), write(id("y", 1), "add", "k").Payload
	stored, stray, check := sim.Act{Kind: sim.Open, Payload: cold}, sim.Act{Kind: sim.Mutate, Payload: cold}, sim.Act{Kind: sim.Inspect, Traced: true}
	save, load := sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
	mayRefuse := func(room *sim.Reality, replica string, at history.Pos) bool {
		r := driftIn("k", replica, 0, at, map[string]history.Pos{replica: at})
		r.Outcome, r.Reason, r.Suspect, r.Culprit = report.Refused, source.Earlier, r.Culprit, nil
		return truth.NewJudge(room).Check(&r, truth.View{}) == nil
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
