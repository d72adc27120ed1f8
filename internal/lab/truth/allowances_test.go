package truth_test

import (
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

func classOf(m *truth.Mistake) string {
	if m == nil {
		return ""
	}
	return m.Class
}

// Each rule of the judge is tried on both of its sides.
func TestTheJudgeAcceptsADoubtOnlyWhereRecordsLeaveOne(t *testing.T) {
	type (
		acts    = []sim.Act
		culprit = report.Culprit
	)
	var (
		x1, x2, x3        = write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j"), write(id("x", 3), "add", "i")
		u, v              = write(id("u", 1), "add", "h"), write(id("v", 1), "add", "g")
		save, load, check = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}, sim.Act{Kind: sim.Inspect}
		open              = sim.Act{Kind: sim.Open}
		migrate           = sim.Act{Kind: sim.Load, Migrates: true, Payload: []byte(`{"key":"unit","n":1,"op":"add"}`)}
		odd               = sim.Act{Kind: sim.Load, Payload: []byte(`{"key":"unit","n":2,"op":"add"}`)}
		late              = begunAfter(map[string]history.Pos{"a": 1, "b": 1}, true)
		merged            = truth.View{Gaps: []source.Range{{Replica: "b", From: 2, To: 2}}, Merged: true}
		again             = write(id("x", 2), "add", "k")
		traced            = sim.Style{From: true, Checked: true, Listed: true}
		agree             = report.Report{Outcome: report.Agree}
	)
	var wait acts // for a quarter of a minute
	for seq := range uint64(15) {
		wait = append(wait, write(id("w", seq+1), "add", "g"))
	}
	skipOf := func(a sim.Act) *culprit { return &culprit{Kind: report.Skipped, ID: &a.ID, Replica: "b"} }
	refused := func(reason source.Reason, suspect *culprit) report.Report {
		return report.Report{Outcome: report.Refused, Reason: reason, Suspect: suspect}
	}
	loaded := func(replica string, healed report.Healing) report.Report {
		r := driftIn("unit", replica, 0, 1, nil)
		r.Culprit.Healed = healed
		return r
	}
	unsure := culprit{Kind: report.Misapplied, ID: &x1.ID, Replica: "b", Keys: []string{"k"}, Witnessed: true, Healed: report.HealingUnknown}
	const needless = "a needless refusal as "
	for name, c := range map[string]struct {
		style  sim.Style
		room   []acts
		view   truth.View
		report report.Report
		class  string // none if the report is right
	}{
		"late logs agree with no hash": {room: []acts{{x1, x2}, {x1, x2}}, view: late, report: agree, class: "agree on a late log with no hash"},
		"late logs agree over a split": {room: []acts{{x1, x2}, {ignored(x1), x2}}, view: late, report: agree, class: "agree, though they end unequal"},
		"late logs agree with hashes":  {room: []acts{{x1, x2, check}, {x1, x2, check}}, view: late, report: agree},
		"late logs are refused":        {room: []acts{{x1, x2}, {x1, x2}}, view: late, report: refused(source.Earlier, nil)},
		"late logs are refused with hashes": {
			room: []acts{{x1, x2, check}, {x1, x2, check}}, view: late, report: refused(source.Earlier, nil), class: needless + "earlier",
		},
		"a skip rests on an empty start": {room: []acts{{x1, x2}, {x2}}, report: refused(source.Earlier, skipOf(x1))},
		"a skip follows an opening restore": {
			room: []acts{{open, x1, x2}, {open, x2}}, report: refused(source.Earlier, skipOf(x1)), class: needless + "earlier",
		},
		"a skip follows an ancestor that may have come late": {room: []acts{{x1, x2, x3}, {x1, x3}}, report: refused(source.Earlier, skipOf(x2))},
		"a skip follows an ancestor that came after the grace": {
			room: []acts{slices.Concat(wait, acts{x1, x2, x3}), slices.Concat(wait, acts{x1, x3})}, report: refused(source.Earlier, skipOf(x2)), class: needless + "earlier",
		},
		"a check shows that the skipper began empty": {
			room: []acts{{x1, x2, x3}, {x1, x3, check}}, report: refused(source.Earlier, skipOf(x2)), class: needless + "earlier",
		},
		"a skipper may have moved": {room: []acts{{x1, x2, x3}, {x1, x3, save}, {load, x2}}, report: refused(source.Undecided, skipOf(x2))},
		"a skipper says that it moved": {
			style: traced, room: []acts{{x1, x2, x3}, {x1, x3, save}, {load, x2}}, report: refused(source.Undecided, skipOf(x2)), class: needless + "undecided",
		},
		"every log has the suspect's event": {
			room: []acts{{x1, x2, x3}, {x1, x2, x3}}, view: late, report: refused(source.Earlier, skipOf(x2)), class: "suspect: against the records",
		},
		"whole logs leave a healing unknown": {
			room: []acts{{x1, x2}, {ignored(x1), x2}}, report: report.Report{Outcome: report.Split, Culprit: &unsure}, class: "a needless doubt of healing",
		},
		"a merge that no other log reaches hides a healing": {
			room: []acts{{x1}, {ignored(x1), x2}}, view: merged, report: report.Report{Outcome: report.Split, Culprit: &unsure, Behind: []report.Behind{{Replica: "a", First: x2.ID, Events: 1}}},
		},
		"a merge before the fault hides none": {
			room: []acts{{u, v, x1}, {u, v, ignored(x1)}}, view: merged, report: report.Report{Outcome: report.Split, Culprit: &unsure}, class: "a needless doubt of healing",
		},
		"a merge that writes the key hides a healing": {
			room: []acts{{x1, again}, {ignored(x1), again}}, view: merged, report: report.Report{Outcome: report.Split, Culprit: &unsure},
		},
		"a shared migration heals": {style: traced, room: []acts{{x1, save}, {migrate, x2}, {migrate, x2}}, report: loaded("b", report.Healed)},
		"a shared migration lasts": {
			style: traced, room: []acts{{x1, save}, {migrate, x2}, {migrate, x2}}, report: loaded("b", report.Unhealed), class: "not healed, though all have migrated",
		},
		"the odd loader is named": {style: traced, room: []acts{{x1, save}, {migrate, x2}, {migrate, x2}, {odd, x2}}, report: loaded("d", report.Unhealed)},
		"a sound loader is named": {
			style: traced, room: []acts{{x1, save}, {migrate, x2}, {migrate, x2}, {odd, x2}}, report: loaded("b", report.Unhealed), class: "a sound loader is named for an odd one",
		},
	} {
		expect.Equal(t, name, classOf(truth.NewJudge(sim.Enact(storyOf(c.room), c.style)).Check(&c.report, c.view)), c.class)
	}
}

func TestWrongListingsAreCaught(t *testing.T) {
	x := write(id("x", 1), "add", "k")
	healthy := truth.NewJudge(twoReplicas(sim.Style{}, []sim.Act{x}, []sim.Act{x}))
	split := truth.NewJudge(twoReplicas(sim.Style{}, []sim.Act{x}, []sim.Act{ignored(x)}))
	named := verdict.Listing{Splits: []*report.Culprit{{Kind: report.Misapplied, ID: &x.ID, Replica: "b", Keys: []string{"k"}, Witnessed: true}}}
	differing := verdict.Listing{Unexplained: "they differ"}
	var all truth.View

	expect.Equal(t, "a real split", classOf(split.CheckListing(named, all)), "")
	expect.Equal(t, "a false one", classOf(healthy.CheckListing(named, all)), "listing: a false misapplied")
	expect.Equal(t, "a false one on the way", classOf(healthy.CheckEarlyListing(named, all, map[string]int{"a": 1, "b": 1})), "early listing: a false misapplied")
	expect.Equal(t, "a real difference", classOf(split.CheckListing(differing, all)), "")
	expect.Equal(t, "a false difference", classOf(healthy.CheckListing(differing, all)), "listing: equal replicas are said to differ")
	named.Splits[0].Healed = report.Healed
	expect.Equal(t, "a false healing", classOf(split.CheckListing(named, all)), "listing: healed, though never equal again")
}

func TestOnlyARealSplitMayBeListedAsNotKnownToHaveHealed(t *testing.T) {
	x, mend := write(id("x", 1), "set", "k"), write(id("x", 2), "set", "k")
	healthy := truth.NewJudge(twoReplicas(sim.Style{}, []sim.Act{x, mend}, []sim.Act{x, mend}))
	healed := truth.NewJudge(twoReplicas(sim.Style{}, []sim.Act{x, mend}, []sim.Act{ignored(x), mend}))
	unknown := verdict.Listing{Unexplained: "nothing shows that it has healed", Unsettled: []*report.Culprit{{Kind: report.Misapplied, ID: &x.ID}}}
	view := truth.View{Expired: map[string]history.Pos{"a": 1, "b": 1}}
	const wrong = "listing: equal replicas are said to differ"

	expect.Equal(t, "beside a refusal as expired", classOf(healed.CheckListingPastALoss(unknown, view)), "")
	expect.Equal(t, "beside any other answer", classOf(healed.CheckListing(unknown, view)), wrong)
	expect.Equal(t, "in a room that never split", classOf(healthy.CheckListingPastALoss(unknown, view)), wrong)
	expect.Equal(t, "with no split to follow", classOf(healed.CheckListingPastALoss(verdict.Listing{Unexplained: unknown.Unexplained}, view)), wrong)
	unknown.Unexplained = "they differ"
	expect.Equal(t, "as a difference", classOf(healed.CheckListingPastALoss(unknown, view)), wrong)
}

func TestAnEarlyListingIsJudgedByWhatHasBeenSent(t *testing.T) {
	type sent = map[string]int
	x1, x2 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j")
	late := truth.NewJudge(twoReplicas(sim.Style{}, []sim.Act{x1, x2}, []sim.Act{x2, x1}))
	differing := verdict.Listing{Unexplained: "they differ"}
	const equal = "early listing: equal replicas are said to differ"
	expect.Equal(t, "with a hole", classOf(late.CheckEarlyListing(differing, truth.View{}, sent{"a": 2, "b": 1})), "")
	expect.Equal(t, "once it is filled", classOf(late.CheckEarlyListing(differing, truth.View{}, sent{"a": 2, "b": 2})), equal)
	expect.Equal(t, "only behind", classOf(late.CheckEarlyListing(differing, truth.View{}, sent{"a": 1, "b": 2})), equal)

	suspecting := func(kind report.Kind, event sim.Act, fromB int) string {
		listing := verdict.Listing{Suspect: &verdict.Suspect{Split: &report.Culprit{Kind: kind, ID: &event.ID, Replica: "b"}}}
		return classOf(late.CheckEarlyListing(listing, truth.View{}, sent{"a": 2, "b": fromB}))
	}
	const posted = "early listing: a healthy room is posted"
	expect.Equal(t, "the hole as a suspect", suspecting(report.Skipped, x1, 1), "")
	expect.Equal(t, "the same once it is filled", suspecting(report.Skipped, x1, 2), posted)
	expect.Equal(t, "another event beside the hole", suspecting(report.Skipped, x2, 1), posted)
	expect.Equal(t, "another kind", suspecting(report.Misapplied, x1, 1), posted)

	copied := truth.NewJudge(sim.Enact(storyOf([][]sim.Act{{x1, x2}, {x2, {Kind: sim.Save}}, {{Kind: sim.Load}}}), sim.Style{}))
	onLoader := verdict.Listing{Splits: []*report.Culprit{{Kind: report.Skipped, ID: &x1.ID, Replica: "c"}}}
	expect.Equal(t, "before the source's records", classOf(copied.CheckEarlyListing(onLoader, truth.View{}, sent{"a": 2, "c": 1})), "")
	expect.Equal(t, "after them", classOf(copied.CheckEarlyListing(onLoader, truth.View{}, sent{"a": 2, "b": 1, "c": 1})), "early listing: an innocent replica for skipped")
}
