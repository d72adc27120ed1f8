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

// Each pair of rooms leaves the same records, since a restore has no "from". A claim is true of the first and false of the second,
// so it may be withheld in both. Once that restore says where it is from, it may not.
func TestAnAnswerIsWithheldOnlyWhereASnapshotHasATwin(t *testing.T) {
	type acts = []sim.Act
	type past struct {
		parts []acts
		view  truth.View
	}
	var (
		save, load  = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		check       = sim.Act{Kind: sim.Inspect}
		x, y        = write(id("x", 1), "add", "k"), write(id("y", 1), "add", "j")
		first, next = write(id("s", 1), "set", "k"), write(id("s", 2), "set", "k")
		twice       = sim.Act{ID: x.ID, Payload: x.Payload, Time: x.Time, Slip: sim.Mistaken, Other: []byte(`{"key":"k","n":2,"op":"add"}`)}
		raised      = sim.Act{Kind: sim.Load, Payload: x.Payload}
		lowered     = sim.Act{Kind: sim.Load, Payload: []byte(`{"key":"k","n":-1,"op":"add"}`)}
		page        = truth.View{States: []history.Place{{Replica: "a", Pos: 2}, {Replica: "c", Pos: 1}}}
	)
	misapplied := func(replica string, healed report.Healing) *report.Culprit {
		return &report.Culprit{Kind: report.Misapplied, ID: &x.ID, Replica: replica, Keys: []string{"k"}, Witnessed: true, Healed: healed}
	}
	split := func(c *report.Culprit) report.Report { return report.Report{Outcome: report.Split, Culprit: c} }
	undecided := func(c *report.Culprit) report.Report {
		return report.Report{Outcome: report.Refused, Reason: source.Undecided, Suspect: c}
	}
	for name, c := range map[string]struct {
		pasts           [2]past
		claim, withheld report.Report
	}{
		"a joiner loads a sound state, or an equal one whose fault has healed": {
			[2]past{{[]acts{{first, next, save}, {ignored(first), next}, {load}}, page}, {[]acts{{first, next}, {ignored(first), next, save}, {load}}, page}},
			report.Report{Outcome: report.Agree}, undecided(nil),
		},
		"a merge keeps a replica's fault, or a resync ends it and is spoiled": {
			[2]past{{[]acts{{x, y}, {twice, y}}, mergedAt(2)}, {[]acts{{x, y, save}, {twice, raised}}, truth.View{}}},
			split(misapplied("b", report.Unhealed)), split(misapplied("b", report.HealingUnknown)),
		},
		"a log opens after it got an event right, or with its peer's snapshot as another reducer makes it": {
			[2]past{{[]acts{{twice}, {x}}, begunAfter(map[string]history.Pos{"b": 1}, false)}, {[]acts{{twice, save}, {lowered}}, truth.View{}}},
			split(misapplied("a", report.Unhealed)), undecided(misapplied("a", report.HealingUnknown)),
		},
	} {
		t.Run(name, func(t *testing.T) {
			var records [2]string
			for i, past := range c.pasts {
				room := sim.Enact(storyOf(past.parts), sim.Style{})
				records[i] = string(capturedLines(room, past.view))
				expect.Equal(t, "the objection to withholding it", classOf(truth.NewJudge(room).Check(&c.withheld, past.view)), "")
				traced := truth.NewJudge(sim.Enact(storyOf(past.parts), sim.Style{From: true}))
				expect.Equal(t, "the claim is true", traced.Check(&c.claim, past.view) == nil, i == 0)
			}
			expect.Equal(t, "the records", records[0], records[1])
		})
	}

	for name, c := range map[string]struct {
		style    sim.Style
		parts    []acts
		view     truth.View
		withheld report.Report
	}{
		"the restore names its source":      {sim.Style{From: true}, []acts{{first, next, save}, {ignored(first), next}, {load}}, page, undecided(nil)},
		"no fault is behind either source":  {sim.Style{}, []acts{{x, y, save}, {x, y, ignored(first)}, {load}}, page, undecided(nil)},
		"the other source has another hash": {sim.Style{}, []acts{{x, y, save}, {twice, y}, {load}}, page, undecided(nil)},
		"the snapshot precedes the fault":   {sim.Style{}, []acts{{y, check, x}, {y, save, load, twice}}, truth.View{}, split(misapplied("b", report.HealingUnknown))},
		"the merge precedes the fault":      {sim.Style{}, []acts{{first, y, x}, {first, y, twice}}, mergedAt(2), undecided(misapplied("b", report.Unhealed))},
	} {
		m := truth.NewJudge(sim.Enact(storyOf(c.parts), c.style)).Check(&c.withheld, c.view)
		expect.Equal(t, "withholding is needless where "+name+": "+classOf(m), m != nil && m.Miss, true)
	}
}
