package truth_test

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica b got an event in a restore that wasn't captured, or skipped it.
func TestTwinsOfAnEventInAnUncapturedRestore(t *testing.T) {
	x1, x2 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j")
	view := begunAfter(map[string]history.Pos{"b": 1}, true)
	report := &report.Report{Outcome: report.Refused, Reason: source.Earlier, Suspect: &report.Culprit{Kind: report.Skipped, ID: &x1.ID, Replica: "b"}}
	var texts []string
	for _, first := range []sim.Act{{Kind: sim.Load}, {Kind: sim.Inspect}} {
		room := sim.Enact(storyOf([][]sim.Act{{x1, {Kind: sim.Save}, x2}, {first, x2}}), sim.Style{})
		texts = append(texts, string(capturedLines(room, view)))
		if m := truth.NewJudge(room).Check(report, view); m != nil && !m.Miss {
			t.Error(m)
		}
	}
	expect.Equal(t, "the records", texts[0], texts[1])
}

// Replica c loads a's first state, at whose cut b ends. Only the `from` says that b hasn't moved there, and is behind.
func TestARestoreOfAnUncapturedStateMayContinueAnotherLog(t *testing.T) {
	x1, x2, x3 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j"), write(id("x", 3), "add", "i")
	story := storyOf([][]sim.Act{{x1, {Kind: sim.Save}, x2, x3}, {x1}, {{Kind: sim.Inspect}, {Kind: sim.Load}, x2, x3}})
	judged := func(style sim.Style, view truth.View) string {
		return classOf(truth.NewJudge(sim.Enact(story, style)).Check(&report.Report{Outcome: report.Agree}, view))
	}
	expect.Equal(t, "with the from", judged(sim.Style{From: true}, begunAfter(map[string]history.Pos{"c": 1}, false)), "behind leaves one out")
	expect.Equal(t, "with none given", judged(sim.Style{}, truth.View{}), "")
	expect.Equal(t, "with none captured", judged(sim.Style{From: true}, begunAfter(map[string]history.Pos{"a": 2}, false)), "")
}

// Replica a finds a value that it hasn't written. A snapshot that goes back to it gives its hash, also if it was taken past the page.
func TestALaterSnapshotVouchesForALateLogOnAPage(t *testing.T) {
	type acts = []sim.Act
	x1, x2 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "k")
	stored := sim.Act{Kind: sim.Mutate, Payload: x1.Payload}
	const noHash = "agree on a late log with no hash"
	lacksAHash := func(b acts, pos history.Pos) bool {
		room := sim.Enact(storyOf([]acts{{stored, x1, x2, {Kind: sim.Save}}, b}), sim.Style{From: true})
		page := truth.View{States: []history.Place{{Replica: "a", Pos: 1}, {Replica: "b", Pos: pos}}}
		return classOf(truth.NewJudge(room).Check(&report.Report{Outcome: report.Agree}, page)) == noHash
	}
	expect.Equal(t, "against its own snapshot", lacksAHash(acts{{Kind: sim.Load}}, 1), false)
	expect.Equal(t, "against another's check", lacksAHash(acts{stored, x1, x2, {Kind: sim.Inspect}}, 3), true)
}

// So far c has only loaded a snapshot with a hole, whose source has sent nothing. No record says whether the parent will come.
func TestAHoleInAnUnsentSnapshotIsJudgedAlikeWhetherOrNotItFills(t *testing.T) {
	x1, x2 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j")
	onLoader := verdict.Listing{Splits: []*report.Culprit{{Kind: report.Skipped, ID: &x1.ID, Replica: "c"}}}
	for _, loader := range [][]sim.Act{{{Kind: sim.Load}}, {{Kind: sim.Load}, x1}} {
		judge := truth.NewJudge(sim.Enact(storyOf([][]sim.Act{{x1, x2}, {x2, {Kind: sim.Save}}, loader}), sim.Style{From: true}))
		expect.Equal(t, "before the source's records", classOf(judge.CheckEarlyListing(onLoader, truth.View{}, map[string]int{"a": 2, "c": 1})), "")
		expect.Equal(t, "after them", classOf(judge.CheckEarlyListing(onLoader, truth.View{}, map[string]int{"a": 2, "b": 1, "c": 1})), "early listing: an innocent replica for skipped")
	}
}

// Only c's record of y says whether z descends from x, and so whether a has skipped x or is behind by it.
func TestASkipThatOnlyALeftOutLogLinksPassesForLag(t *testing.T) {
	x, y, z := write(id("x", 1), "add", "k"), write(id("y", 1), "add", "j"), write(id("z", 1), "add", "i")
	z.Parents = []history.ID{y.ID}
	child, direct := y, z
	child.Parents, direct.Parents = []history.ID{x.ID}, []history.ID{x.ID, y.ID}
	enact := func(y, z sim.Act) *sim.Reality {
		return sim.Enact(storyOf([][]sim.Act{{z}, {x, z}, {x, y}}).Opened(nil), sim.Style{})
	}
	judged := func(room *sim.Reality, replicas ...string) string {
		behind := report.Behind{Replica: "a", First: x.ID, Events: 1, Since: time.Unix(0, room.Log("b")[1].Time)}
		return classOf(truth.NewJudge(room).Check(&report.Report{Outcome: report.Agree, Behind: []report.Behind{behind}}, truth.View{Replicas: replicas}))
	}
	lags, skips := enact(y, z), enact(child, z)
	withoutC := begunAfter(map[string]history.Pos{"c": 3}, true)
	expect.Equal(t, "the records", string(capturedLines(skips, withoutC)), string(capturedLines(lags, withoutC)))
	expect.Equal(t, "either past", judged(lags, "a", "b")+judged(skips, "a", "b"), "")
	const wrong = "agree despite a skipped fault"
	expect.Equal(t, "with every log", judged(skips), wrong)
	expect.Equal(t, "with a link of their own", judged(enact(child, direct), "a", "b"), wrong)
}

func TestAnEventThatWasIgnoredBeforeALogBeganHasTheRecordsOfASkip(t *testing.T) {
	x1, x2, check := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "k"), sim.Act{Kind: sim.Inspect}
	view := begunAfter(map[string]history.Pos{"b": 1}, true)
	enact := func(first sim.Act) *sim.Reality {
		return sim.Enact(storyOf([][]sim.Act{{x1, x2}, {first, x2}}), sim.Style{})
	}
	judged := func(first sim.Act, replica string) string {
		culprit := &report.Culprit{Kind: report.Skipped, ID: &x1.ID, Replica: replica, Keys: []string{"k"}}
		return classOf(truth.NewJudge(enact(first)).Check(&report.Report{Outcome: report.Split, Culprit: culprit}, view))
	}
	expect.Equal(t, "the records", string(capturedLines(enact(ignored(x1)), view)), string(capturedLines(enact(check), view)))
	expect.Equal(t, "either past", judged(check, "b")+judged(ignored(x1), "b"), "")
	expect.Equal(t, "on the other replica", judged(ignored(x1), "a"), "an innocent replica for skipped")
	expect.Equal(t, "if it was applied", judged(x1, "b"), "a false skipped")
}
