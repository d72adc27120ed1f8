package truth_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// In one room both replicas skip u, and b skips its child s too. The other is healthy: both had u before
// capture began, and b had s. They leave the same lines, so both are refused until the logs give a hash.
func TestTwinsOfACaptureThatBeganLate(t *testing.T) {
	type acts = []sim.Act
	after := func(parent, a sim.Act) sim.Act { a.Parents = []history.ID{parent.ID}; return a }
	var (
		x, u    = write(id("x", 1), "set", "k"), write(id("u", 1), "set", "i")
		s       = after(u, write(id("s", 1), "set", "j"))
		last    = after(s, write(id("y", 1), "set", "k"))
		skips   = storyOf([]acts{{x, s, last}, {x, last}})
		healthy = storyOf([]acts{{u, x, s, last}, {u, s, x, last}})
	)
	if one, other := numberedFromOne(skips, 0, 0), numberedFromOne(healthy, 1, 2); !bytes.Equal(one, other) {
		t.Fatalf("the records differ:\n%s\n%s", one, other)
	}
	agree := &report.Report{Outcome: report.Agree}
	if truth.NewJudge(sim.Enact(skips, sim.Style{})).Check(agree, truth.View{}) == nil {
		t.Error("replicas that end unequal may agree")
	}
	room := &trial{plan: &plan{Rand: rand.New(rand.NewPCG(1, 1)), interval: 4}, story: skips}
	room.enact()
	if report, failed := room.askEach(t.Context(), truth.View{}, oracle, unswept, following); failed != nil {
		t.Error(failed.String())
	} else if report.Reason != "earlier" {
		t.Error(answer(report))
	}
	// It is another matter if b holds an ancestor of s, however far back, or if some log holds u.
	middle := after(x, write(id("m", 1), "set", "m"))
	child := s
	child.Parents = []history.ID{middle.ID, u.ID}
	for _, parts := range [][]acts{{{x, middle, child, last}, {x, last}}, {{u, x, s, last}, {u, x, last}}} {
		if truth.NewJudge(sim.Enact(storyOf(parts), sim.Style{})).Check(agree, truth.View{}) == nil {
			t.Errorf("%s may agree", numberedFromOne(storyOf(parts), 0, 0))
		}
		room := specimen{Story: storyOf(parts), Ways: []circumstance{oracle, unswept, following}}
		if failed := room.put(t.Context()); failed != nil {
			t.Error(failed.String())
		}
	}
}

func TestALateLogsFirstListingIsHeldAgainstWhatItLacks(t *testing.T) {
	examineLateSeed(t, "a_fault_among_restarts", 6)
}

func TestARestartOfALateLogHealsNothing(t *testing.T) {
	examineLateSeed(t, "a_fault_among_restarts", 509)
}

func TestAFalseMatchAtTheEdgeOfRetentionRefusesNothing(t *testing.T) {
	if failed := newTrial(scenarioNamed("a_healthy_board"), 5200).anyStyle().anyFeatures().examine(t.Context()); failed != nil {
		t.Error(failed.String())
	}
}

func TestASplitThatALateSnapshotCarriesOnHasNotHealed(t *testing.T) {
	examineLateSeed(t, "a_bug_that_comes_back_after_restores", 40047)
	examineLateSeed(t, "a_bug_that_comes_back_after_restores", 40032)
	examineLateSeed(t, "one_bug_many_times", 40062)
}

func TestASkipPastAPageExcusesNoDrift(t *testing.T) {
	for _, seed := range []uint64{7000003, 8000042} {
		if failed := newTrial(scenarioNamed("three_faults_on_one_key"), seed).anyStyle().examine(t.Context()); failed != nil {
			t.Error(failed.String())
		}
	}
}

func TestAWrongReducersMarksMakeNoLogLate(t *testing.T) {
	examineSeed(t, "a_shared_fault_and_another_on_its_key", 24000017)
}

// Replica b counts one too many before its log begins, and then ignores an add. A healthy one that got that add again leaves the same records.
func TestALateCaptureWithAnErrorThatCancelsAnOlderOneAgreesOnlyAfterChecks(t *testing.T) {
	examineLateSeed(t, "two_errors_cancel", 40074)
	x1, x2, x3 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "k"), write(id("x", 3), "add", "j")
	twice := x1
	twice.Slip, twice.Other = sim.Mistaken, []byte(`{"key":"k","n":2,"op":"add"}`)
	for want, last := range map[string][]sim.Act{"refused earlier": nil, "agree": {{Kind: sim.Inspect}}} {
		story := storyOf([][]sim.Act{append([]sim.Act{x1, x2, x3}, last...), append([]sim.Act{twice, ignored(x2), x3}, last...)})
		room := &trial{plan: &plan{Rand: rand.New(rand.NewPCG(1, 1))}, story: story}
		room.enact()
		view := begunAfter(map[string]history.Pos{"a": 1, "b": 1}, true)
		report := expect.Must(verdict.Bisect(t.Context(), expect.Must(room.captureLate(view)), query(room.room, view)))
		report.Suspect = nil
		expect.Equal(t, "the answer", answer(report), want)
	}
}

// A log that lacks an origin's first event, and finds its key written, may have begun after it.
func TestAPageWhoseDriftPassesForALateStartIsRefused(t *testing.T) {
	examineSeed(t, "a_shared_fault_and_another_on_its_key", 25000085)
}

// In one room b is at fault. In the other it had one event before its log: one that no log mentions, or one that came ahead of its parent.
func TestTwinsOfALogThatBeginsAtPositionOne(t *testing.T) {
	type acts = []sim.Act
	var (
		x1, x2, x3 = write(id("x", 1), "add", "n"), write(id("x", 2), "add", "cold"), write(id("x", 3), "add", "n")
		y, u       = write(id("y", 1), "add", "k"), write(id("u", 1), "add", "k")
		stray      = sim.Act{Kind: sim.Mutate, Payload: u.Payload}
	)
	for name, c := range map[string]struct {
		a, faulty, healthy acts
		suspect            *report.Culprit
	}{
		"a drift": {acts{x1, y}, acts{x1, stray, y}, acts{u, x1, y}, driftIn("k", "b", 0, 2, map[string]history.Pos{"b": 2}).Culprit},
		"a skip":  {acts{x1, x2, x3}, acts{x1, x3}, acts{x2, x1, x3}, &report.Culprit{Kind: report.Skipped, ID: &x2.ID, Replica: "b"}},
	} {
		faulty, healthy := storyOf([]acts{c.a, c.faulty}), storyOf([]acts{c.a, c.healthy})
		expect.Equal(t, "the records of "+name, string(numberedFromOne(faulty, 0, 0)), string(numberedFromOne(healthy, 0, 1)))
		objection := func(story sim.Story) string {
			refusal := &report.Report{Outcome: report.Refused, Reason: source.Earlier, Suspect: c.suspect}
			return classOf(truth.NewJudge(sim.Enact(story, sim.Style{})).Check(refusal, truth.View{}))
		}
		const needless = "a needless refusal as earlier"
		expect.Equal(t, "a refusal of "+name, objection(faulty), "")
		expect.Equal(t, "if its log opens with a restore", objection(faulty.Opened(nil)), needless)
	}
}

// numberedFromOne returns the lines of each log past so many records, as a capture that begins there has them, but for their times.
func numberedFromOne(story sim.Story, uncaptured ...int) (text []byte) {
	room := sim.Enact(story, sim.Style{})
	for i, replica := range room.Replicas {
		for pos, r := range room.Log(replica)[uncaptured[i]:] {
			r.Pos, r.Time = history.Pos(pos+1), 0
			text = lines.Append(text, roomName, replica, &r, nil)
		}
	}
	return text
}
