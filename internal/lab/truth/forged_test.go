package truth_test

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// These are forged reports, each next to one that an allowance lets pass.

func TestASoundReplicaIsOutvotedOnlyByEqualHashesAndWithBothReadings(t *testing.T) {
	x1, x2 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j")
	sound, astray, otherwise := []sim.Act{x1, x2}, []sim.Act{x1, drift("d", "k"), x2}, []sim.Act{x1, drift("e", "k"), x2}
	for _, from := range []bool{false, true} {
		judged := func(r report.Report, third []sim.Act) string {
			room := sim.Enact(storyOf([][]sim.Act{sound, astray, third}), sim.Style{From: from, OwnHash: true})
			listing := verdict.Listing{Splits: []*report.Culprit{r.Culprit}}
			return classOf(truth.NewJudge(room).CheckEarlyListing(listing, truth.View{}, map[string]int{"a": 2, "b": 2, "c": 2}))
		}
		const rejected = "early listing: a false drift"
		for name, c := range map[string]struct{ got, want string }{
			"they agree":  {judged(orSharedFault(drifted("a", 1, 2)), astray), ""},
			"they differ": {judged(orSharedFault(drifted("a", 1, 2)), otherwise), rejected},
			"one reading": {judged(drifted("a", 1, 2), astray), rejected},
			"too early":   {judged(orSharedFault(drifted("a", 0, 1)), astray), rejected},
		} {
			t.Run(name, func(t *testing.T) { expect.Equal(t, "the mistake", c.got, c.want) })
		}
	}
}

// Replica c loads an uncaptured state at whose cut b ends, so b may have moved. That says nothing of d.
func TestAReplicaThatMayHaveMovedExcusesNoOtherThatIsBehind(t *testing.T) {
	x1, x2, x3 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j"), write(id("x", 3), "add", "i")
	x4 := write(id("x", 4), "add", "h")
	story := storyOf([][]sim.Act{{x1, {Kind: sim.Save}, x2, x3, x4}, {x1}, {{Kind: sim.Inspect}, {Kind: sim.Load}, x2, x3, x4}, {x1, x2, x3}})
	judged := func(behind ...report.Behind) string {
		report := &report.Report{Outcome: report.Agree, Behind: behind}
		return classOf(truth.NewJudge(sim.Enact(story, sim.Style{From: true})).Check(report, begunAfter(map[string]history.Pos{"a": 2}, false)))
	}
	expect.Equal(t, "the truth", judged(report.Behind{Replica: "d", First: x4.ID, Events: 1}), "")
	expect.Equal(t, "none", judged(), "behind leaves one out")
	expect.Equal(t, "too many", judged(report.Behind{Replica: "d", First: x3.ID, Events: 2}), "behind miscounts")
}

func TestAHealthyRoomWithOwnHashesHasNoSuspect(t *testing.T) {
	part := []sim.Act{write(id("x", 1), "add", "k")}
	report := &report.Report{Outcome: report.Refused, Reason: source.Earlier, Suspect: drifted("a", 0, 1).Culprit}
	judge := truth.NewJudge(twoReplicas(sim.Style{OwnHash: true}, part, part))
	expect.Equal(t, "the mistake", classOf(judge.Check(report, truth.View{})), "a needless refusal as earlier")
}

// Replica b restarts with no "from" at a cut that c has too, so a report on a and b may rest on c's records.
func TestASecondSourceExcusesOnlyWhatItMayChange(t *testing.T) {
	type acts = []sim.Act
	x1, x2, x3 := write(id("x", 1), "add", "k"), write(id("x", 2), "set", "j"), write(id("x", 3), "set", "j")
	x4, x5 := write(id("x", 4), "set", "i"), write(id("x", 5), "set", "i")
	save, load := sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
	sound, agree := acts{x1, x2, x3, x4, x5}, report.Report{Outcome: report.Agree}
	named := func(kind report.Kind, a sim.Act, key string) report.Report {
		return report.Report{Outcome: report.Split, Culprit: &report.Culprit{Kind: kind, ID: &a.ID, Replica: "b", Keys: []string{key}, Witnessed: true, Healed: report.Healed}}
	}
	twice := acts{x1, save, load, ignored(x2), x3, ignored(x4), x5}
	for class, c := range map[string]struct {
		b      acts
		report report.Report
	}{
		"":                                 {twice, named(report.Misapplied, x2, "j")},
		"agree despite a misapplied fault": {twice, agree},
		"not the earliest, after a misapplied fault": {twice, named(report.Misapplied, x4, "i")},
		"a false skipped":       {acts{x1, save, load, x3, x2, x4, x5}, named(report.Skipped, x2, "j")},
		"behind leaves one out": {acts{x1, save, load, x2}, agree},
	} {
		judge := truth.NewJudge(sim.Enact(storyOf([]acts{sound, c.b, sound}), sim.Style{}))
		expect.Equal(t, "the mistake", classOf(judge.Check(&c.report, truth.View{Replicas: []string{"a", "b"}})), class)
	}
}

func TestOnlyTwoPayloadsPassWithTheReadingDisputed(t *testing.T) {
	x := write(id("x", 1), "add", "k")
	judge := truth.NewJudge(twoReplicas(sim.Style{Whole: 1}, []sim.Act{x}, []sim.Act{ignored(x)}))
	for _, kind := range []report.Kind{report.Content, report.Skipped} {
		c := &report.Culprit{Kind: kind, ID: &x.ID, Replica: "b", Witnessed: true, Readings: []report.Reading{report.OrDisputed}}
		expect.Equal(t, "the mistake", classOf(judge.Check(&report.Report{Outcome: report.Split, Culprit: c}, truth.View{})), "a false "+string(kind))
	}
}

func TestALogThatChecksAnotherStateThanItsSnapshotHasNotMoved(t *testing.T) {
	x, save, check := write(id("x", 1), "add", "k"), sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Inspect}
	for stays, a := range map[bool][]sim.Act{false: {x, save, check}, true: {x, save, drift("d", "k"), check}} {
		surely, _ := truth.NewJudge(twoReplicas(sim.Style{From: true}, a, []sim.Act{{Kind: sim.Load}})).InUse()
		expect.Equal(t, "a is surely in use", len(surely) == 2, stays)
	}
}

func TestAnAllowanceNeedsEachOfItsConditions(t *testing.T) {
	type acts = []sim.Act
	var (
		x1, x2, y  = write(id("x", 1), "set", "k"), write(id("x", 2), "set", "k"), write(id("y", 1), "add", "i")
		z, w       = write(id("z", 1), "add", "j"), write(id("w", 1), "add", "j")
		save, load = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		agree      = report.Report{Outcome: report.Agree}
		annotated  = y
	)
	annotated.Slip, annotated.Other = sim.Corrupt, y.Payload
	annotated.Payload = append([]byte(`{"a":1,`), y.Payload[1:]...)
	for name, c := range map[string]struct {
		room   []acts
		view   truth.View
		report report.Report
		class  string
	}{
		"a page's real hashes hide no drift": {
			[]acts{{y, z, x1, x2}, {y, z, z, x1, x2, w}}, truth.View{States: []history.Place{{Replica: "a", Pos: 4}, {Replica: "b", Pos: 6}}, Hashed: true},
			agree, "agree despite a duplicate fault",
		},
		"the second source has another state": {
			[]acts{{x1, x2}, {ignored(x1), x2, y, save, load}, {x1, x2, ignored(y)}}, truth.View{Replicas: []string{"a", "b"}},
			agree, "agree despite a misapplied fault",
		},
		"nobody is behind the merge": {
			[]acts{{y, z, w}, {y, z, w}}, mergedAt(2),
			report.Report{Outcome: report.Refused, Reason: source.Earlier}, "a needless refusal as earlier",
		},
		"two payloads have one effect": {
			[]acts{{y}, {annotated}}, truth.View{},
			report.Report{Outcome: report.Split, Culprit: &report.Culprit{Kind: report.Content, ID: &y.ID}}, "no split, though content",
		},
		"a drift is placed long after the opening": {
			[]acts{{z, y, x1, x2, w}, {ignored(z), y, x1, x2, w}}, begunAfter(map[string]history.Pos{"a": 1, "b": 1}, false),
			driftIn("j", "b", 3, 5, map[string]history.Pos{"b": 5}), "a false drift",
		},
	} {
		if got := classOf(truth.NewJudge(sim.Enact(storyOf(c.room), sim.Style{})).Check(&c.report, c.view)); got != c.class {
			t.Errorf("%s: got %q, want %q", name, got, c.class)
		}
	}
}

// Only a ends with b's events, and so shows that b's drift lasts. Replicas c and d go on from a, and then c abandons its state.
func TestAnAbandonedHeirHealsNothingWhileAnotherIsInUse(t *testing.T) {
	x, y, z := write(id("x", 1), "add", "k"), write(id("y", 1), "add", "j"), write(id("z", 1), "add", "i")
	load, check := sim.Act{Kind: sim.Load}, sim.Act{Kind: sim.Inspect}
	story := storyOf([][]sim.Act{
		{x, check, {Kind: sim.Save}},
		{x, drift("d", "k"), check},
		{load, y, {Kind: sim.Load, Snapshot: 1}},
		{load, z, {Kind: sim.Save, Snapshot: 1}},
	})
	judge := truth.NewJudge(sim.Enact(story, sim.Style{From: true, Listed: true}))
	r := drifted("b", 1, 2)
	r.Culprit.Keys, r.Culprit.Witnessed, r.Culprit.Healed = []string{"k"}, true, report.Healed
	expect.Equal(t, "the mistake", classOf(judge.Check(&r, truth.View{})), "healed, though never equal again")
}
