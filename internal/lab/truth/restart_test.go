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

// Replica a drifts and b loads its state, or both drift alike and b restarts.
func TestAResyncWithNoFromHasTheRecordsOfASharedDrift(t *testing.T) {
	type acts = []sim.Act
	x, y, elsewhere := write(id("x", 1), "add", "k"), write(id("y", 1), "add", "k"), write(id("z", 1), "add", "j")
	stray, check := sim.Act{Kind: sim.Mutate, Payload: x.Payload}, sim.Act{Kind: sim.Inspect}
	save, load := sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
	mayRefuse := func(room *sim.Reality, at history.Pos) bool {
		r := driftIn("k", "a", 1, at, map[string]history.Pos{"a": at})
		r.Outcome, r.Reason, r.Suspect, r.Culprit = report.Refused, source.Undecided, r.Culprit, nil
		return truth.NewJudge(room).Check(&r, truth.View{}) == nil
	}
	for _, style := range []sim.Style{{}, {Listed: true}} {
		enact := func(parts ...acts) *sim.Reality { return sim.Enact(storyOf(parts), style) }
		drifts := acts{x, stray, check, save}
		resyncs, alike := enact(drifts, acts{x, load}), enact(acts{x, stray, check}, acts{x, stray, save, load})
		expect.Equal(t, "the records", string(capturedLines(alike, truth.View{})), string(capturedLines(resyncs, truth.View{})))

		expect.Equal(t, "a refusal of the resync", mayRefuse(resyncs, 2), true)
		expect.Equal(t, "a refusal of the shared drift", mayRefuse(alike, 2), true)
		expect.Equal(t, "for another place", mayRefuse(resyncs, 1), false)
		expect.Equal(t, "if b loads nothing", mayRefuse(enact(drifts, acts{x}), 2), false)
		expect.Equal(t, "if b restarts sound", mayRefuse(enact(acts{x, stray, check}, acts{x, save, load}), 2), false)
		expect.Equal(t, "if a third stays sound", mayRefuse(enact(drifts, acts{x, load}, acts{x}), 2), false)
		expect.Equal(t, "if b loads another cut", mayRefuse(enact(acts{x, stray, check, elsewhere, save}, acts{x, load}), 2), false)
		expect.Equal(t, "if b has used the key since", mayRefuse(enact(acts{x, stray, y, save}, acts{x, y, load}), 2), false)
		style.From = true
		expect.Equal(t, "if b names its source", mayRefuse(enact(drifts, acts{x, load}), 2), false)
	}
}

// Replica b drifts and restarts, which parts the own hashes. Then a drifts alike, which only joins them again.
func TestOwnHashesConvictNobodyOfADriftThatARestartShares(t *testing.T) {
	x, y, elsewhere := write(id("x", 1), "add", "k"), write(id("y", 1), "add", "k"), write(id("z", 1), "add", "j")
	stray := sim.Act{Kind: sim.Mutate, Payload: x.Payload}
	story := storyOf([][]sim.Act{{x, elsewhere, stray, y}, {x, stray, {Kind: sim.Save}, {Kind: sim.Load}, elsewhere, y}})
	s := specimen{Story: story.Opened(nil), Style: sim.Style{OwnHash: true}, Ways: []circumstance{oracle, unswept, swept}}
	if failed := s.put(t.Context()); failed != nil {
		t.Error(failed.String())
	}
}
