package truth_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// A restart's cut claims u:1, which b applies afterwards. Before that it had yet to get it, or had ignored it.
// Only a refusal is right for both.
func TestTwinsOfAnExpiredRestartThatClaimsALateParent(t *testing.T) {
	type acts = []sim.Act
	var (
		save, load, check = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}, sim.Act{Kind: sim.Inspect}
		u1, u2, u3        = write(id("u", 1), "add", "k"), write(id("u", 2), "add", "j"), write(id("u", 3), "add", "i")
		style             = sim.Style{From: true, Unaware: true}
		late              = storyOf([]acts{{u1, u2, u3}, {u2, check, save, load, u1, u3}})
		repeated          = storyOf([]acts{{u1, u2, u3}, {ignored(u1), u2, save, load, u1, u3}})
		lost              = truth.View{Expired: map[string]history.Pos{"a": 1, "b": 3}}
		refusal           = report.Report{Outcome: report.Refused, Reason: "expired"}
	)
	duplicate := func(replica string) *report.Report {
		return &report.Report{Outcome: report.Split, Culprit: &report.Culprit{Kind: report.Duplicate, ID: &u1.ID, Replica: replica, Keys: []string{"k"}, Healed: report.Healed}}
	}
	var texts [2][]byte
	for i, story := range []sim.Story{repeated, late} {
		room := sim.Enact(story, style)
		if m := truth.NewJudge(room).Check(&refusal, lost); m != nil {
			t.Errorf("room %d: %v", i, m)
		}
		expect.Equal(t, "a duplicate passes", truth.NewJudge(room).Check(duplicate("b"), lost) == nil, i == 0)
		texts[i] = retainedLines(room, lost, false)
	}
	if !slices.Equal(texts[0], texts[1]) {
		t.Errorf("the records differ:\n%s\n%s", texts[0], texts[1])
	}
	class := func(style sim.Style, report *report.Report, expired history.Pos) string {
		if m := truth.NewJudge(sim.Enact(late, style)).Check(report, truth.View{Expired: map[string]history.Pos{"a": 1, "b": expired}}); m != nil {
			return m.Class
		}
		return ""
	}
	expect.Equal(t, "on the other replica", class(style, duplicate("a"), 3), "a false duplicate")
	expect.Equal(t, "with the restart's source in view", class(style, duplicate("b"), 1), "a false duplicate")
	expect.Equal(t, "with a cut that has its hole", class(sim.Style{From: true}, duplicate("b"), 3), "a false duplicate")
}

func TestAPageMayDifferByALateParentAlone(t *testing.T) {
	type acts = []sim.Act
	var (
		u1, u2 = write(id("u", 1), "add", "k"), write(id("u", 2), "add", "j")
		page   = truth.View{States: []history.Place{{Replica: "a", Pos: 2}, {Replica: "b", Pos: 1}}}
		agree  = report.Report{Outcome: report.Agree}
	)
	for name, c := range map[string]struct {
		b     acts
		right bool
	}{"it comes": {acts{u2, u1}, true}, "it never does": {acts{u2}, false}, "another key differs": {acts{ignored(u2), u1}, false}} {
		m := truth.NewJudge(sim.Enact(storyOf([]acts{{u1, u2}, c.b}), sim.Style{})).Check(&agree, page)
		expect.Equal(t, name+": agreement passes", m == nil, c.right)
	}
}

// These rooms with late parents once failed.
func TestPinnedLateParents(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"parents_that_come_late_among_lives": {132, 7000040, 70114, 9000084, 11000379},
		"healthy_in_any_order_at_all":        {11000280},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				if failed := newTrial(scenarioNamed(name), seed).anyStyle().examine(t.Context()); failed != nil {
					t.Fatal(failed.String())
				}
			})
		}
	}
}

func TestAnExpiredClaimMakesNoFalseDuplicate(t *testing.T) {
	for _, seed := range []uint64{1320, 70153, 9000023} {
		examineSeed(t, "parents_that_come_late_among_lives", seed)
	}
}
