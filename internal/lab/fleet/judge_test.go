package fleet

import (
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

func second(n int) time.Time { return time.Unix(int64(1e9+n), 0) }

var culpritID, otherID, thirdID = history.ID{Origin: "ana", Seq: 7}, history.ID{Origin: "ben", Seq: 3}, history.ID{Origin: "ana", Seq: 8}

// scene is a room of a and b, loaded at second 10, with a fault of b's at second 20.
// It is asked about from second 60 to 61, and the report is right.
type scene struct {
	*truth
	a, b    *run
	asked   question
	report  report.Report
	culprit *report.Culprit
}

func newScene(kind report.Kind) *scene {
	stay := func(name string) *run {
		return &run{Replica: name, Placed: second(10), Opened: second(10), Chart: new(chart)}
	}
	s, id := &scene{a: stay("a"), b: stay("b")}, culpritID
	s.truth = &truth{Room: "r", FollowsGuide: true, Runs: []*run{s.a, s.b}, Fault: &fault{
		Kind: kind, Planted: second(20), Replica: "b", Key: "k", Events: []history.ID{id},
		Applied: map[string][]history.Pos{"a": {4}, "b": {5}}, victim: s.b, witnesses: []*run{s.a},
	}}
	s.culprit = &report.Culprit{Kind: kind, ID: &id, Keys: []string{"k"}, Positions: map[string]history.Pos{"a": 4}}
	if blamesReplica(kind) {
		s.culprit.Replica = "b"
	}
	switch kind {
	case report.Order:
		s.Fault.Events, s.culprit.With = []history.ID{otherID, id}, &otherID
	case report.Drift:
		s.Fault.Events, s.Fault.DriftedAfter = nil, 4
		s.culprit.ID, s.culprit.Between = nil, &[2]history.Pos{4, 5}
	default:
	}
	s.report = report.Report{Room: "r", Outcome: report.Split, Culprit: s.culprit, Logs: []report.Log{{Replica: "a", To: 9}, {Replica: "b", To: 9}}}
	return s
}

func (s *scene) agree() { s.report.Outcome, s.report.Culprit = report.Agree, nil }

func (s *scene) lead() {
	s.report.Outcome, s.report.Culprit, s.report.Lead = report.Refused, nil, s.culprit
}

func (s *scene) healthy() {
	s.Fault, s.asked.Had = nil, map[string]progress{"a": {9, vector{7}}, "b": {9, vector{7}}}
	s.agree()
}

func (s *scene) agreeWithUnheard() {
	s.agree()
	s.report.Unheard = []report.Missing{{Replica: "b", From: 1}}
}

func (s *scene) alikeSince(n int) { s.Fault.FirstAlike, s.Fault.AlikeSince = second(n), second(n) }

func (s *scene) byHashes() { s.asked.Hashes = []string{"a=1", "b=2"} }

func (r *run) cutOffAt(n int) { r.Chart.begin(sickness{Flushed: second(n), Began: second(n)}) }

func (s *scene) expect(t *testing.T, want Grade) {
	t.Helper()
	if got, why := (judge{s.truth, period{second(60), second(61)}, s.backlogs()}).answer(s.asked, &s.report); got != want {
		t.Errorf("the grade is %s (%v), want %s", got, why, want)
	}
}

func TestEachFalseClaimIsWrongForEveryKindOfFault(t *testing.T) {
	falsehoods := map[string]func(*scene){
		"another event":                       func(s *scene) { s.culprit.ID = &thirdID },
		"another kind":                        func(s *scene) { s.culprit.Kind += "ish" },
		"the sound replica":                   func(s *scene) { s.culprit.Replica = "a" },
		"a faithful loader":                   func(s *scene) { s.Fault.Heirs, s.culprit.Replica = []string{"c"}, "c" },
		"one key too many":                    func(s *scene) { s.culprit.Keys = []string{"j", "k"} },
		"another place":                       func(s *scene) { s.culprit.Positions["a"], s.culprit.Between = 3, &[2]history.Pos{5, 6} },
		"healed":                              func(s *scene) { s.culprit.Healed = report.Healed },
		"healed too early":                    func(s *scene) { s.alikeSince(62); s.culprit.Healed = report.Healed },
		"a healthy room":                      func(s *scene) { s.Fault = nil },
		"a fault yet to come":                 func(s *scene) { s.Fault.Planted = second(62) },
		"no positions":                        func(s *scene) { s.culprit.Positions = nil },
		"another room":                        func(s *scene) { s.report.Room = "q" },
		"another event, beside a sick server": func(s *scene) { s.b.cutOffAt(5); s.culprit.ID = &thirdID },
	}
	for _, kind := range kinds {
		t.Run(string(kind), func(t *testing.T) {
			s := newScene(kind)
			s.expect(t, Right)
			s.lead()
			s.expect(t, Refused)
			s.agree()
			s.expect(t, Wrong)
			for name, falsify := range falsehoods {
				t.Run(name, func(t *testing.T) {
					s := newScene(kind)
					falsify(s)
					s.expect(t, Wrong)
					s.lead()
					s.expect(t, Wrong)
				})
			}
		})
	}
}

func TestGrades(t *testing.T) {
	const anyKind = report.Misapplied
	for _, c := range []struct {
		name   string
		kind   report.Kind
		want   Grade
		change func(*scene)
	}{
		{"a split with no culprit", anyKind, Wrong, func(s *scene) { s.report.Culprit = nil }},
		{"a refusal with one", anyKind, Wrong, func(s *scene) { s.report.Outcome = report.Refused }},
		{"no outcome", anyKind, Wrong, func(s *scene) { s.report.Outcome, s.report.Culprit = "", nil }},
		{"a second split", anyKind, Wrong, func(s *scene) { s.report.Lasting = s.culprit }},
		{"no event", anyKind, Wrong, func(s *scene) { s.culprit.ID = nil }},
		{"no replica", anyKind, Vague, func(s *scene) { s.culprit.Replica = "" }},
		{"no key", report.Drift, Vague, func(s *scene) { s.culprit.Keys = nil }},
		{"a window that ends before the drift", report.Drift, Wrong, func(s *scene) { s.culprit.Between = &[2]history.Pos{2, 4} }},
		{"no loader, with provenance", report.Drift, Vague, func(s *scene) { s.Fault.AtLoad, s.culprit.Replica = true, "" }},
		{"no loader, without", report.Drift, Right, func(s *scene) { s.Fault.AtLoad, s.culprit.Replica, s.FollowsGuide = true, "", false }},
		{"a side in a dispute", report.Disputed, Wrong, func(s *scene) { s.culprit.Replica = "b" }},
		{"half an order", report.Order, Wrong, func(s *scene) { s.culprit.With = nil }},
		{"an order with a third event", report.Order, Wrong, func(s *scene) { s.culprit.With = &thirdID }},
		{"an order with itself", report.Order, Wrong, func(s *scene) { s.culprit.With = s.culprit.ID }},

		{"healed after a resync", anyKind, Right, func(s *scene) { s.alikeSince(30); s.culprit.Healed = report.Healed }},
		{"the same about two states that differ", anyKind, Wrong, func(s *scene) { s.alikeSince(30); s.byHashes(); s.culprit.Healed = report.Healed }},
		{"lasting long after a resync", anyKind, Wrong, func(s *scene) { s.alikeSince(30) }},
		{"lasting within the lag of one", anyKind, Right, func(s *scene) { s.alikeSince(55) }},
		{"lasting after one on a sick server", anyKind, Right, func(s *scene) { s.alikeSince(30); s.b.cutOffAt(25) }},
		{"healing unknown", anyKind, Right, func(s *scene) { s.alikeSince(30); s.culprit.Healed = report.HealingUnknown }},

		{"agree over a late parent", report.Skipped, Right, func(s *scene) { s.Fault.CameLate = second(30); s.agree() }},
		{"agree before it has come", report.Skipped, Wrong, func(s *scene) { s.Fault.CameLate = second(62); s.agree() }},
		{"agree while an heir lacks it", report.Skipped, Wrong, func(s *scene) { s.Fault.CameLate, s.Fault.Heirs = second(30), []string{"c"}; s.agree() }},
		{"a late parent called skipped", report.Skipped, Wrong, func(s *scene) { s.Fault.CameLate = second(30) }},

		{"agree over an unheard run, saying so", anyKind, Unheard, func(s *scene) { s.b.cutOffAt(5); s.agreeWithUnheard() }},
		{"the same with its only witness unheard", anyKind, Unheard, func(s *scene) { s.a.cutOffAt(5); s.agreeWithUnheard() }},
		{"the same without saying so", anyKind, Wrong, func(s *scene) { s.b.cutOffAt(5); s.agree() }},
		{"the same over a run that was heard", anyKind, Wrong, func(s *scene) { s.b.cutOffAt(15); s.agreeWithUnheard() }},
		{"the same about two hashes", anyKind, Wrong, func(s *scene) { s.b.cutOffAt(5); s.byHashes(); s.agreeWithUnheard() }},

		{"agree in a healthy room", anyKind, Right, (*scene).healthy},
		{"agree short of the question", anyKind, Wrong, func(s *scene) { s.healthy(); s.report.Logs[1].To = 8 }},
		{"agree without a replica", anyKind, Wrong, func(s *scene) { s.healthy(); s.report.Logs = s.report.Logs[:1] }},
		{"the same, blaming a silence that doesn't bear on it", anyKind, Wrong, func(s *scene) { s.healthy(); s.agreeWithUnheard(); s.report.Logs = nil }},
		{"behind by a later event", anyKind, Right, func(s *scene) { s.healthy(); s.report.Behind = []report.Behind{{Replica: "b", First: thirdID}} }},
		{"behind by one that it had", anyKind, Wrong, func(s *scene) { s.healthy(); s.report.Behind = []report.Behind{{Replica: "b", First: culpritID}} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScene(c.kind)
			c.change(s)
			s.expect(t, c.want)
		})
	}
}

func TestPostsAreHeldToTheTruth(t *testing.T) {
	const right = `{"format":1,"room":"r","kind":"misapplied","id":"ana:7","replica":"b","keys":["k"],"healed":false}`
	for _, c := range []struct {
		kind report.Kind
		body string
		want []Grade // of the post, and then of a fault that has none
	}{
		{report.Misapplied, right, []Grade{Right}},
		{report.Misapplied, strings.Replace(right, "ana:7", "ana:8", 1), []Grade{Wrong}},
		{report.Misapplied, strings.Replace(right, `"b"`, `"a"`, 1), []Grade{Wrong}},
		{report.Misapplied, strings.Replace(right, "false", "true", 1), []Grade{Wrong}},
		{report.Misapplied, strings.Replace(right, `"r"`, `"r-healthy"`, 1), []Grade{Wrong, Refused}},
		{report.Misapplied, strings.Replace(right, `"r"`, `"another run's"`, 1), []Grade{Refused}},
		{report.Skipped, right, []Grade{Wrong}},
		{report.Skipped, `{"room":"r","kind":"suspect"}`, []Grade{Vague}},
		{report.Skipped, `{"room":"r-healthy","kind":"suspect"}`, []Grade{Wrong, Refused}},
		{report.Drift, `{"room":"r","kind":"drift","replica":"b","pos":5}`, []Grade{Right}},
		{report.Drift, `{"room":"r","kind":"drift","replica":"b","pos":4}`, []Grade{Wrong}},
	} {
		d := &day{prefix: "r"}
		d.onCall = newOnCall(t.Context(), d)
		d.onCall.keeper.count = mostWrongKept // there is no cluster to export from
		d.truths.Store("r", sharedTruth{newScene(c.kind).truth, new(sync.Mutex)})
		Check(d.judgeFindings(posted, []post{{[]byte(c.body), second(30)}}, new(listing)))
		d.onCall.wait()
		Equal(t, "grades for "+c.body, len(d.onCall.answers), len(c.want))
		for _, grade := range c.want {
			Equal(t, string(grade)+" for "+c.body, len(answers(d.onCall.answers).graded(grade)), 1)
		}
	}
}

// A room that counts as touched is left out of the targets, so no more may than a sick server really holds.
func TestWhichRunsASickServerHolds(t *testing.T) {
	ongoing, cured := sickness{Flushed: second(20), Began: second(21)}, sickness{Flushed: second(20), Began: second(21), Ended: second(62)}
	for name, c := range map[string]struct {
		run
		sickness
		held bool
	}{
		"an open log":                   {run{Opened: second(10)}, ongoing, true},
		"a replica that is loading":     {run{Placed: second(10)}, ongoing, true},
		"a close that may not be saved": {run{Opened: second(10), Closed: second(25)}, ongoing, true},
		"a log that died with it":       {run{Opened: second(10), Died: second(22)}, ongoing, true},
		"a cure during the question":    {run{Opened: second(10)}, cured, true},
		"a close that was saved":        {run{Opened: second(10), Closed: second(19)}, ongoing, false},
		"a replica that died unopened":  {run{Placed: second(10), Died: second(22)}, ongoing, false},
		"a replica placed after a cure": {run{Placed: second(63)}, cured, false},
		"a cure before the question":    {run{Opened: second(10)}, sickness{Began: second(21), Ended: second(59)}, false},
		"a sickness after its answer":   {run{Opened: second(10)}, sickness{Flushed: second(60), Began: second(66)}, false},
	} {
		c.Chart = &chart{sicknesses: []sickness{c.sickness}}
		Equal(t, name, c.run.held(period{second(60), second(65)}), c.held)
	}
}

func TestAnOldRoomsEarlierSplitAnswersNoPage(t *testing.T) {
	for name, c := range map[string]struct {
		want   Grade
		change func(s *scene, todays *report.Culprit)
	}{
		"by two hashes":                 {Wrong, func(s *scene, _ *report.Culprit) { s.report.Live = nil; s.byHashes() }},
		"by the running replicas":       {Wrong, func(s *scene, _ *report.Culprit) { s.report.Live.Compared = true }},
		"alone, while today's lasts":    {Wrong, func(*scene, *report.Culprit) {}},
		"as lasting":                    {Wrong, func(s *scene, _ *report.Culprit) { s.alikeSince(30); s.report.Culprit.Healed = report.Unhealed }},
		"beside a false lasting one":    {Wrong, func(s *scene, todays *report.Culprit) { s.report.Lasting, todays.Replica = todays, "a" }},
		"beside today's":                {Vague, func(s *scene, todays *report.Culprit) { s.report.Lasting = todays }},
		"alone, once today's has ended": {Vague, func(s *scene, _ *report.Culprit) { s.alikeSince(30) }},
	} {
		t.Run(name, func(t *testing.T) {
			s, id := newScene(report.Misapplied), thirdID
			earlier, named := *s.Fault, *s.culprit
			earlier.Planted, earlier.Events, named.ID, named.Healed = second(12), []history.ID{id}, &id, report.Healed
			s.Earlier, s.report.Culprit, s.report.Live = []*fault{&earlier}, &named, new(report.Live)
			c.change(s, s.culprit)
			s.expect(t, c.want)
		})
	}
}

// The room has been sound since second 40. A paused replica applies the event of its earlier split at second 45.
func TestSinceMayNameAnEarlierSplitOnlyIfItHasOneOfItsRecords(t *testing.T) {
	for name, c := range map[string]struct {
		want   Grade
		change func(s *scene, todays *fault)
	}{
		"healed":                      {Right, func(*scene, *fault) {}},
		"not known to have":           {Vague, func(s *scene, _ *fault) { s.culprit.Healed = report.HealingUnknown }},
		"with all its records before": {Wrong, func(s *scene, _ *fault) { s.Earlier[0].AppliedAt[1] = second(39) }},
		"with one after the answer":   {Wrong, func(s *scene, _ *fault) { s.Earlier[0].AppliedAt[1] = second(62) }},
		"as lasting":                  {Wrong, func(s *scene, _ *fault) { s.culprit.Healed = report.Unhealed }},
		"on another replica":          {Wrong, func(s *scene, _ *fault) { s.culprit.Replica = "a" }},
		"at another position":         {Wrong, func(s *scene, _ *fault) { s.culprit.Positions["a"]++ }},
		"beside a false lasting one":  {Wrong, func(s *scene, _ *fault) { s.report.Lasting = s.culprit }},
		"short of a log's end":        {Wrong, func(s *scene, _ *fault) { s.report.Logs[1].To-- }},
		"by two hashes":               {Wrong, func(s *scene, _ *fault) { s.asked.Flags = nil; s.byHashes() }},
		"alone, while today's lasts":  {Wrong, func(s *scene, todays *fault) { s.Fault = todays }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(report.Misapplied)
			earlier, todays, split := s.Fault, *s.Fault, s.report
			todays.Planted, todays.Events = second(50), []history.ID{thirdID}
			earlier.AppliedAt, s.culprit.Healed = []time.Time{second(20), second(45)}, report.Healed
			s.alikeSince(30)
			s.healthy()
			s.Earlier, s.report, s.asked.Flags = []*fault{earlier}, split, []string{"--since", second(40).UTC().Format(time.RFC3339Nano)}
			c.change(s, &todays)
			s.expect(t, c.want)
		})
	}
}

func TestTwoDriftsOfOneKeyAreToldApartByTheirPlaces(t *testing.T) {
	s := newScene(report.Drift)
	earlier := *s.Fault
	earlier.Planted, earlier.DriftedAfter = second(12), 2
	s.Earlier = []*fault{&earlier}
	for pos, want := range map[history.Pos]*fault{3: &earlier, 5: s.Fault} {
		s.culprit.Between = &[2]history.Pos{0, pos}
		Equal(t, "the drift's place", s.episodeOf(s.culprit, second(30)).Fault.DriftedAfter, want.DriftedAfter)
	}
}

func TestADriftThatIsKeptWithNoKeysIsKnownByItsPlace(t *testing.T) {
	for body, want := range map[string]Grade{
		`{"kind":"drift","replica":"b","pos":3}`:              Right,
		`{"kind":"drift","replica":"b","pos":2}`:              Wrong,
		`{"kind":"drift","replica":"a","pos":3}`:              Wrong,
		`{"kind":"drift","replica":"b","pos":3,"keys":["j"]}`: Wrong,
	} {
		s := newScene(report.Misapplied)
		s.Earlier = []*fault{{Kind: report.Drift, Planted: second(12), Replica: "b", Key: "k", DriftedAfter: 2}}
		var f finding
		Check(json.Unmarshal([]byte(body), &f))
		Equal(t, body, f.grade(listed, post{at: second(30)}, sharedTruth{s.truth, new(sync.Mutex)}).Grade, want)
	}
}
