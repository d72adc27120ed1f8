package truth_test

import (
	"bytes"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// mergedAt says that one restore of b's stands for the event at a position.
func mergedAt(pos history.Pos) truth.View {
	return truth.View{Merged: true, Gaps: []source.Range{{Replica: "b", From: pos, To: pos}}}
}

func begunAfter(positions map[string]history.Pos, unplaced bool) truth.View {
	return truth.View{Late: true, Unplaced: unplaced, Expired: positions}
}

func driftIn(key, replica string, from, to history.Pos, positions map[string]history.Pos) report.Report {
	r := drifted(replica, from, to)
	r.Culprit.Keys, r.Culprit.Positions = []string{key}, positions
	return r
}

// capturedLines returns what is recorded of a room that begins late or merges, but for its times.
func capturedLines(room *sim.Reality, view truth.View) (text []byte) {
	for _, replica := range room.Replicas {
		for _, r := range room.Log(replica) {
			gone, place := view.Expired[replica], history.Place{Replica: replica, Pos: r.Pos}
			if r.Pos == gone && !view.Unplaced || view.Merged && place == (history.Place{Replica: "b", Pos: view.Gaps[0].To}) {
				r = room.Opening(place)
			} else if r.Pos <= gone {
				continue
			}
			r.Time = 0
			text = lines.Append(text, roomName, replica, &r, nil)
		}
	}
	return text
}

// The report is right for the first room, so it must pass for the second, which leaves the same records. The wrong ones must pass for neither.
func TestTwinsOfEventsThatNoRecordHolds(t *testing.T) {
	type (
		acts = []sim.Act
		at   = map[string]history.Pos
	)
	var (
		save, load = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		x1, x2, x3 = write(id("x", 1), "add", "k"), write(id("x", 2), "add", "k"), write(id("x", 3), "add", "j")
		y, z       = write(id("y", 1), "add", "i"), write(id("z", 1), "add", "j")
		extra      = sim.Act{Kind: sim.Mutate, Payload: x3.Payload}
		less       = sim.Act{Kind: sim.Mutate, Payload: []byte(`{"key":"k","n":-1,"op":"add"}`)}
		p, q       = write(id("p", 1), "put", "o"), write(id("q", 1), "put", "o")
		r          = write(id("r", 1), "put", "o")
	)
	skipped := func(healed bool) report.Report {
		return report.Report{Outcome: report.Split, Culprit: &report.Culprit{Kind: report.Skipped, ID: &x2.ID, Replica: "b", Keys: []string{"k"}, Healed: report.HealedIf(healed)}}
	}
	late, unplaced := begunAfter(at{"b": 6}, false), begunAfter(at{"c": 2}, true)
	for name, c := range map[string]struct {
		rooms [2][]acts
		views [2]truth.View
		right report.Report
		wrong []report.Report
	}{
		"a resync mends a skip, or a merge brings a late parent": {
			rooms: [2][]acts{{{x1, x2, x3, save, y}, {x1, x3, load, y}}, {{x1, x2, x3, y}, {x1, x3, x2, y}}},
			views: [2]truth.View{{}, mergedAt(3)},
			right: skipped(true), wrong: []report.Report{skipped(false)},
		},
		"a drift comes with a merge, or earlier": {
			rooms: [2][]acts{{{z, x1, x2, y, x3}, {z, x1, x2, extra, y, x3}}, {{z, x1, x2, y, x3}, {z, extra, x1, x2, y, x3}}},
			views: [2]truth.View{mergedAt(4), mergedAt(4)},
			right: driftIn("j", "b", 3, 4, at{"b": 4}), wrong: []report.Report{driftIn("i", "b", 3, 4, at{"b": 4}), driftIn("j", "a", 3, 4, at{"a": 4, "b": 4})},
		},
		"a log opens with a drift, or with what an event did wrong before it": {
			rooms: [2][]acts{
				{{p, q, r, x1, x2, y, x3}, {q, p, r, x1, x2, less, {Kind: sim.Inspect}, y, x3}},
				{{p, q, r, x1, x2, y, x3}, {q, p, r, x1, ignored(x2), {Kind: sim.Inspect}, y, x3}},
			},
			views: [2]truth.View{late, late},
			right: driftIn("k", "", 0, 6, at{"b": 6}), wrong: []report.Report{driftIn("j", "", 0, 6, at{"b": 6}), driftIn("k", "a", 0, 6, at{"a": 5})},
		},
		"a log with no opening restore goes on from a sound state, or from a wrong one": {
			rooms: [2][]acts{{{x1, save}, {x1, x2, x3}, {load, x2, x3}}, {{x1, save}, {x1, x2, x3}, {load, ignored(x2), x3}}},
			views: [2]truth.View{unplaced, unplaced},
			right: report.Report{Outcome: report.Agree}, wrong: []report.Report{{Outcome: report.Refused, Reason: "reducer"}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var texts [2][]byte
			for i, parts := range c.rooms {
				room := sim.Enact(storyOf(parts), sim.Style{})
				judge := truth.NewJudge(room)
				if texts[i] = capturedLines(room, c.views[i]); judge.Check(&c.right, c.views[i]) != nil {
					t.Errorf("room %d: %v", i, judge.Check(&c.right, c.views[i]))
				}
				for _, wrong := range c.wrong {
					if judge.Check(&wrong, c.views[i]) == nil {
						t.Errorf("room %d: the judge accepts %s", i, answer(&wrong))
					}
				}
			}
			if !bytes.Equal(texts[0], texts[1]) {
				t.Errorf("the records differ:\n%s\n%s", texts[0], texts[1])
			}
		})
	}
}

// In each of these rooms something is lost, merged or unrecorded, and the rest belies the report.
func TestAnAllowanceEndsWithItsReason(t *testing.T) {
	type (
		acts = []sim.Act
		at   = map[string]history.Pos
	)
	var (
		x1, x2, x3 = write(id("x", 1), "add", "k"), write(id("x", 2), "add", "k"), write(id("x", 3), "add", "k")
		y, z       = write(id("y", 1), "add", "i"), write(id("z", 1), "add", "j")
		set, again = write(id("s", 1), "set", "k"), write(id("s", 2), "set", "k")
		extra      = sim.Act{Kind: sim.Mutate, Payload: x1.Payload}
		expired    = truth.View{Expired: at{"a": 1, "b": 1}}
	)
	split := func(c report.Culprit) report.Report { return report.Report{Outcome: report.Split, Culprit: &c} }
	overwritten := split(report.Culprit{Kind: report.Misapplied, ID: &set.ID, Replica: "b", Keys: []string{"k"}})
	for name, c := range map[string]struct {
		style  sim.Style
		room   []acts
		view   truth.View
		report report.Report
		class  string
	}{
		"the kept records share an event": {
			room: []acts{{x1, x2}, {x1, x2}}, view: expired,
			report: report.Report{Outcome: report.Refused, Reason: "disjoint"}, class: "a needless refusal as disjoint",
		},
		"two faults came after all that is lost": {
			room: []acts{{y, x1, x2, x3}, {y, x1, ignored(x2), ignored(x3)}}, view: expired,
			report: report.Report{Outcome: report.Refused, Reason: source.Expired}, class: "a needless refusal as expired",
		},
		"two kept records show whose drift it is": {
			room: []acts{{x1, x2, x3}, {x1, x2, extra, x3}}, view: expired,
			report: driftIn("k", "", 2, 3, nil), class: "no replica for a drift that its own log shows",
		},
		"the own hashes were equal there": {
			style: sim.Style{OwnHash: true}, room: []acts{{x1, x2, x3}, {x1, x2, {Kind: sim.Mutate}, x3}},
			report: drifted("b", 1, 2), class: "a false drift",
		},
		"the late parent has a record of its own": {
			room: []acts{{x1, x2, x3, y, z}, {x1, x3, x2, y, z}}, view: mergedAt(4),
			report: split(report.Culprit{Kind: report.Skipped, ID: &x2.ID, Replica: "b", Healed: report.Healed}), class: "a false skipped",
		},
		"the split comes and heals after a merge": {
			room: []acts{{y, z, set, again}, {y, z, ignored(set), again}}, view: mergedAt(2),
			report: overwritten, class: "not healed, though equal again",
		},
		"the split comes and heals after capture began": {
			room: []acts{{y, z, set, again}, {y, z, ignored(set), again}}, view: begunAfter(at{"b": 1}, false),
			report: overwritten, class: "not healed, though equal again",
		},
		"a late log's opening says what it lacks": {
			room: []acts{{x1, x2, x3}, {x1, x2}}, view: begunAfter(at{"b": 1}, false),
			report: report.Report{Outcome: report.Agree}, class: "behind leaves one out",
		},
	} {
		if m := truth.NewJudge(sim.Enact(storyOf(c.room), c.style)).Check(&c.report, c.view); m == nil || m.Class != c.class {
			t.Errorf("%s: want %q, got %v", name, c.class, m)
		}
	}
}

// The members lines drop b, whose wrong state goes on in c. A query that leaves c out may not call that healed.
func TestASplitThatMovesOutOfSightHasNotHealed(t *testing.T) {
	x1, x2 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "k")
	story := storyOf([][]sim.Act{{x1, x2}, {ignored(x1), {Kind: sim.Save}}, {{Kind: sim.Load}, x2}})
	story[1].Left = true
	judge := truth.NewJudge(sim.Enact(story, sim.Style{From: true, Members: true}))
	for _, healed := range []bool{false, true} {
		culprit := report.Culprit{Kind: report.Misapplied, ID: &x1.ID, Replica: "b", Keys: []string{"k"}, Witnessed: true, Healed: report.HealedIf(healed)}
		if m := judge.Check(&report.Report{Outcome: report.Split, Culprit: &culprit}, truth.View{Replicas: []string{"a", "b"}}); (m != nil) != healed {
			t.Errorf("healed %v: %v", healed, m)
		}
	}
}
