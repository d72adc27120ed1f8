package truth_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// forgeries spoil a report of a split. Each says whether it could.
var forgeries = map[string]func(*trial, *report.Report) bool{
	"agree": func(_ *trial, r *report.Report) bool {
		r.Outcome, r.Culprit, r.Lasting = report.Agree, nil, nil
		return true
	},
	"refusal": func(_ *trial, r *report.Report) bool {
		*r = report.Report{Outcome: report.Refused, Reason: source.Earlier}
		return true
	},
	"suspect": func(_ *trial, r *report.Report) bool {
		*r = report.Report{Outcome: report.Refused, Reason: source.Undecided, Suspect: r.Culprit}
		return true
	},
	"replica": func(t *trial, r *report.Report) bool {
		at := slices.Index(t.room.Replicas, r.Culprit.Replica)
		r.Culprit.Replica = t.room.Replicas[(at+1)%len(t.room.Replicas)]
		return at >= 0 && len(t.Faults) == 1 && len(t.Faults[0].Replicas) == 1
	},
	"healed": func(_ *trial, r *report.Report) bool {
		known := r.Culprit.Healed != report.HealingUnknown
		r.Culprit.Healed, r.Lasting = report.HealedIf(r.Culprit.Healed == report.Unhealed), nil
		return known
	},
	"behind": func(t *trial, r *report.Report) bool {
		r.Behind = []report.Behind{{Replica: t.room.Replicas[0], Events: 100000}}
		return true
	},
}

// mostUnopened is the share of rooms, in percent, that may be refused because their logs begin with no restore.
const mostUnopened = 9

type percents = map[string]int

// sights are the ways to see a room, each with the share of every forgery that the judge must reject, and that of its
// rooms which the debugger may refuse for their start. Some forgeries are true, or are so in another past.
var sights = map[string]struct {
	view       func(*trial) truth.View
	caught     percents
	mostDoubts int
}{
	"whole":              {func(t *trial) truth.View { return t.whole }, percents{"agree": 93, "healed": 82, "refusal": 93, "suspect": 95, "replica": 96, "behind": 100}, 0},
	"until":              {(*trial).untilLate, percents{"agree": 74, "healed": 43, "refusal": 93, "suspect": 94, "replica": 95, "behind": 100}, 0},
	"retained":           {(*trial).retained, percents{"agree": 90, "healed": 82, "refusal": 22, "suspect": 95, "replica": 100, "behind": 100}, 33},
	"past_a_gap":         {(*trial).pastAGap, percents{"agree": 92, "healed": 77, "refusal": 4, "suspect": 95, "replica": 100, "behind": 100}, 46},
	"late_with_restores": {lateSight(false), percents{"agree": 77, "healed": 78, "refusal": 12, "suspect": 43, "replica": 100, "behind": 100}, 31},
	"late_with_none":     {lateSight(true), percents{"agree": 92, "healed": 85, "refusal": 0, "suspect": 81, "replica": 100, "behind": 100}, 74},
}

func lateSight(unplaced bool) func(*trial) truth.View {
	return func(t *trial) truth.View { return begunAfter(t.lateView().Expired, unplaced) }
}

func (t *trial) untilLate() truth.View {
	replica := pick(t.plan, t.room.Replicas...)
	size := len(t.room.Log(replica))
	return truth.View{Until: verdict.Bound{Replica: replica, Pos: history.Pos(size - t.IntN(1+size/2)%size)}}
}

// reportOn returns the verdict on a view, with the real positions.
func (t *trial) reportOn(ctx context.Context, view truth.View) *report.Report {
	if !view.Late {
		return expect.Must(verdict.Bisect(ctx, expect.Must(t.capture(ctx, view, unswept)), query(t.room, view)))
	}
	late := expect.Must(t.captureLate(view))
	r := expect.Must(verdict.Bisect(ctx, late, query(t.room, view)))
	for _, named := range []*report.Culprit{r.Culprit, r.Lasting} {
		if named != nil {
			late.unshift(named)
		}
	}
	return r
}

// An allowance that grows lets more forged reports pass, and a debugger that hides behind one refuses more rooms.
func TestTheAllowancesAreBounded(t *testing.T) {
	for name, sight := range sights {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forged, caught, rooms, doubts, unopened := map[string]int{}, map[string]int{}, 0, 0, 0
			for _, s := range smallScenarios() {
				for seed := range uint64(4) {
					room := newTrial(s, seed).anyStyle()
					if room.gaps || !room.enact() {
						continue
					}
					view := sight.view(room)
					report := room.reportOn(t.Context(), view)
					if report.Reason == source.Earlier && len(view.Expired)+len(view.Gaps) == 0 { // opening restores must settle it
						room.story, unopened = room.story.Opened(nil), unopened+1
						room.enact()
						view = sight.view(room)
						report = room.reportOn(t.Context(), view)
					}
					if rooms++; report.Reason == source.Earlier || report.Reason == source.Expired {
						doubts++
					}
					for kind, forge := range forgeries {
						if report.Culprit == nil {
							break
						}
						spoiled := *report
						if spoiled.Culprit = new(*report.Culprit); !forge(room, &spoiled) {
							continue
						}
						if forged[kind]++; room.judge.Check(&spoiled, view) != nil {
							caught[kind]++
						}
					}
				}
			}
			for _, kind := range slices.Sorted(maps.Keys(forgeries)) {
				if t.Logf("%s: %d of %d caught", kind, caught[kind], forged[kind]); forged[kind] == 0 || 100*caught[kind] < sight.caught[kind]*forged[kind] {
					t.Errorf("that is under %d%%", sight.caught[kind])
				}
			}
			if t.Logf("%d of %d rooms are refused for their start", doubts, rooms); 100*doubts > sight.mostDoubts*rooms {
				t.Errorf("that is over %d%%", sight.mostDoubts)
			}
			if t.Logf("%d needed opening restores", unopened); 100*unopened > mostUnopened*rooms {
				t.Errorf("that is over %d%%", mostUnopened)
			}
		})
	}
}

func TestHealingAndLagAreJudgedInAPartOfARoom(t *testing.T) {
	type acts = []sim.Act
	var (
		x1, x2, x3 = write(id("x", 1), "set", "k"), write(id("x", 2), "add", "j"), write(id("x", 3), "add", "i")
		overwrite  = write(id("x", 2), "set", "k")
		save, load = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		until      = truth.View{Until: verdict.Bound{Replica: "a", Pos: 2}}
		lasts      = storyOf([]acts{{x1, x2, x3}, {ignored(x1), x2, x3}})
		heals      = storyOf([]acts{{x1, overwrite, x3}, {ignored(x1), overwrite, x3}})
		resynced   = storyOf([]acts{{x1, x2, save}, {ignored(x1), load}})
		blank      = sim.Part{Replica: "z", Blank: true}
		gone       = sim.Part{Replica: "z", Blank: true, Left: true}
	)
	judged := func(story sim.Story, view truth.View, healed report.Healing, behind ...report.Behind) string {
		c := &report.Culprit{Kind: report.Misapplied, ID: &x1.ID, Replica: "b", Keys: []string{"k"}, Witnessed: true, Healed: healed}
		judge := truth.NewJudge(sim.Enact(story, sim.Style{From: true, Members: true}))
		return classOf(judge.Check(&report.Report{Outcome: report.Split, Culprit: c, Behind: behind}, view))
	}
	const needless = "a needless doubt of healing"
	pastAGap := truth.View{Since: verdict.Bound{Replica: "b", Pos: 3}, Gaps: []source.Range{{Replica: "b", From: 2, To: 2}}}
	u := write(id("u", 1), "add", "h")
	began, late := storyOf([]acts{{x1, u, x2}, {u, ignored(x1), x2}}), begunAfter(map[string]history.Pos{"b": 1}, true)
	behindBy := func(a sim.Act) report.Behind { return report.Behind{Replica: "b", First: a.ID, Events: 1} }
	for name, c := range map[string]struct{ got, want string }{
		"it lasts until then":                       {judged(lasts, until, report.Unhealed), ""},
		"it is said to have healed by then":         {judged(lasts, until, report.Healed), "healed by then, though never equal again"},
		"it has healed by then":                     {judged(heals, until, report.Healed), ""},
		"it is said to last until then":             {judged(heals, until, report.Unhealed), "not healed, though equal again by then"},
		"it is said to last past a gap":             {judged(heals, pastAGap, report.Unhealed), "not healed, though equal again"},
		"it is said to have healed past a gap":      {judged(lasts, pastAGap, report.Healed), "healed, though never equal again"},
		"a gap hides it":                            {judged(heals, pastAGap, report.HealingUnknown), ""},
		"a blank member may have its wrong side":    {judged(append(resynced, blank), truth.View{}, report.HealingUnknown), ""},
		"a blank log that has left hides nothing":   {judged(append(resynced, gone), truth.View{}, report.HealingUnknown), needless},
		"a blank member hides no wrong side in use": {judged(append(lasts, blank), truth.View{}, report.HealingUnknown), needless},
		"a late log never hears of an event":        {judged(began, late, report.Unhealed, behindBy(u)), ""},
		"a late log is behind by what it recorded":  {judged(began, late, report.Unhealed, behindBy(x2)), "behind has another first"},
	} {
		expect.Equal(t, name, c.got, c.want)
	}
}
