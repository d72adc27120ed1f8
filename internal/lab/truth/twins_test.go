package truth_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// batch is the first event, with the others' operations after its own.
func batch(first sim.Act, others ...sim.Act) sim.Act {
	ops := [][]byte{first.Payload}
	for _, a := range others {
		ops = append(ops, a.Payload)
	}
	first.Payload = fmt.Appendf(nil, `{"op":"batch","ops":[%s]}`, bytes.Join(ops, []byte(",")))
	return first
}

// retainedLines returns the records that haven't expired, and the real state that each log then starts from.
// A check's hash is left out if it is opaque, which is when no record gives the values that went into it.
func retainedLines(room *sim.Reality, view truth.View, opaque bool) (text []byte) {
	for _, replica := range room.Replicas {
		gone := view.Expired[replica]
		if gone > 0 {
			text = fmt.Appendln(text, describeState(room.At(history.Place{Replica: replica, Pos: gone})))
		}
		for _, r := range room.Log(replica)[gone:] {
			if opaque && r.Kind == history.Check {
				r.Extra = &history.Extra{Cut: r.Extra.Cut}
			}
			text = lines.Append(text, roomName, replica, &r, nil)
		}
	}
	return text
}

func drift(origin, key string) sim.Act {
	a := write(id(origin, 1), "set", key)
	a.Kind = sim.Mutate
	return a
}

func drifted(replica string, from, to history.Pos) report.Report {
	return report.Report{Outcome: report.Split, Culprit: &report.Culprit{Kind: report.Drift, Replica: replica, Between: &[2]history.Pos{from, to}}}
}

// unfollowed returns a report that doesn't say whether its culprit has healed.
func unfollowed(r report.Report) report.Report {
	r.Culprit.Healed = report.HealingUnknown
	return r
}

// storyOf gives the parts to a, b and so on.
func storyOf(parts [][]sim.Act) (story sim.Story) {
	for at, part := range parts {
		story = append(story, sim.Part{Replica: string(rune('a' + at)), Acts: part})
	}
	return story
}

// In each case no debugger can tell the two rooms apart. The report is right for
// the first, so it must pass for the second, and the one next to it must not.
func TestTwinRoomsAllowTheSameReport(t *testing.T) {
	type (
		acts    = []sim.Act
		culprit = report.Culprit
	)
	var (
		save, load       = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		saveNext, loadIt = sim.Act{Kind: sim.Save, Snapshot: 1}, sim.Act{Kind: sim.Load, Snapshot: 1}
		check            = sim.Act{Kind: sim.Inspect}

		x, y, set  = write(id("x", 1), "add", "k"), write(id("y", 1), "add", "k"), write(id("s", 1), "set", "k")
		u1, u2, u3 = write(id("u", 1), "add", "k"), write(id("u", 2), "add", "j"), write(id("u", 3), "add", "i")
		xAgain     = sim.Act{ID: x.ID, Payload: x.Payload, Slip: sim.Dropped}
		spoiled    = sim.Act{Kind: sim.Load, Payload: u2.Payload}
		mutated    = sim.Act{Kind: sim.Mutate, Payload: u2.Payload}

		migrated, migratedNext = sim.Act{Kind: sim.Load, Payload: u2.Payload, Migrates: true}, sim.Act{Kind: sim.Load, Payload: u2.Payload, Migrates: true, Snapshot: 1}

		// On j, w outranks all the others, so that they leave no trace there.
		p, q    = write(id("p", 1), "put", "k"), write(id("q", 1), "put", "k")
		w, f    = write(id("w", 1), "set", "j"), write(id("f", 1), "set", "j")
		e, last = write(id("e", 1), "set", "k"), batch(write(id("g", 1), "put", "k"), f)
		tie     = batch(e, f)

		open, stored = sim.Act{Kind: sim.Open}, sim.Act{Kind: sim.Open, Payload: spoiled.Payload}
	)
	split := func(c culprit) report.Report { return report.Report{Outcome: report.Split, Culprit: &c} }
	skipped := func(replica string) report.Report {
		return split(culprit{Kind: report.Skipped, ID: &u1.ID, Replica: replica, Keys: []string{"k"}})
	}
	for name, c := range map[string]struct {
		style        sim.Style
		rooms        [2][]acts // of a, b and so on
		view         truth.View
		opaque       bool
		right, wrong report.Report
	}{
		"a replica that migrates like its peer restarts from its last check, or from just before that": {
			rooms: [2][]acts{{{u1, save, migrated}, {u1, u3, check, saveNext, migratedNext}}, {{u1, save, migrated}, {u1, u3, saveNext, check, migratedNext}}},
			right: report.Report{Outcome: report.Agree, Behind: []report.Behind{{Replica: "a", First: u3.ID, Events: 1, Since: time.Unix(0, u3.Time)}}}, wrong: skipped("a"),
		},
		"an event is skipped where records have expired, or a snapshot lacked it": {
			style: sim.Style{From: true},
			rooms: [2][]acts{{{u2, check, u3}, {u2, u1, u3}, {u1, u2, u3}}, {{check, load, u3}, {u2, save, u1, u3}, {u1, u2, u3}}},
			view:  truth.View{Expired: map[string]history.Pos{"a": 2, "b": 1}},
			right: skipped("a"), wrong: skipped("c"),
		},
		"two orders end at a match, or an expired event ties them to later ones": {
			rooms: [2][]acts{{{w, e, p, q, last, f}, {w, f, e, q, p, last}}, {{w, tie, p, q, last, f}, {w, f, tie, q, p, last}}},
			view:  truth.View{Expired: map[string]history.Pos{"a": 2, "b": 3}},
			right: split(culprit{Kind: report.Order, ID: &p.ID, With: &q.ID, Healed: report.Healed}),
			wrong: split(culprit{Kind: report.Order, ID: &f.ID, With: &last.ID, Healed: report.Healed}),
		},
		"a check fails for a key that is never used, or for one that drifts again": {
			rooms:  [2][]acts{{{drift("c", "j"), check, drift("d", "k"), set}, {set}}, {{drift("c", "k"), check, drift("d", "k"), set}, {set}}},
			opaque: true,
			right:  unfollowed(drifted("a", 0, 1)), wrong: drifted("b", 0, 1),
		},
		"a check fails for a key that is never used, or for one that drifts again beside such a key": {
			rooms: [2][]acts{
				{{drift("c", "j"), check, drift("d", "k"), drift("e", "i"), check, set}, {set}},
				{{drift("c", "k"), check, drift("d", "k"), drift("e", "i"), check, set}, {set}},
			},
			opaque: true,
			right:  unfollowed(drifted("a", 0, 1)), wrong: drifted("b", 0, 1),
		},
		"the same, and a check after its use fails as that one did": {
			rooms: [2][]acts{
				{{drift("c", "j"), check, drift("d", "k"), drift("e", "i"), check, set, check}, {set}},
				{{drift("c", "k"), check, drift("d", "k"), drift("e", "i"), check, set, check}, {set}},
			},
			opaque: true,
			right:  unfollowed(drifted("a", 0, 1)), wrong: drifted("b", 0, 1),
		},
		"the same, and the checks after its use fail for such a key": {
			rooms: [2][]acts{
				{{drift("c", "j"), check, drift("d", "k"), drift("e", "i"), set, check, check}, {set}},
				{{drift("c", "k"), check, drift("d", "k"), drift("e", "i"), set, check, check}, {set}},
			},
			opaque: true,
			right:  unfollowed(drifted("a", 0, 1)), wrong: drifted("b", 0, 1),
		},
		"a restore is spoiled, or its source had drifted and shows that only with another drift": {
			style:  sim.Style{From: true},
			rooms:  [2][]acts{{{x, save, drift("d", "i"), y, check}, {spoiled, y}}, {{x, mutated, save, drift("d", "i"), y, check}, {load, y}}},
			opaque: true,
			right:  drifted("", 0, 1), wrong: drifted("b", 1, 2),
		},
		"a check fails for a key that is never used, or for one whose earlier records are lost on both sides": {
			rooms: [2][]acts{
				// Without u3, the set's record would give all that the second room's check hashes.
				{{u1, u3, drift("c", "j"), drift("d", "k"), check, set}, {u1, u3, drift("d", "k"), set}},
				{{u1, u3, drift("d", "k"), check, set}, {u1, u3, drift("d", "k"), set}},
			},
			view:   truth.View{Expired: map[string]history.Pos{"a": 2, "b": 2}},
			opaque: true,
			right:  drifted("a", 0, 3), wrong: drifted("b", 0, 3),
		},
		"a check fails for a key that is never used, or for one that drifts again with one of the next check's two": {
			rooms: [2][]acts{
				{{drift("c", "h"), check, drift("e", "i"), drift("b", "j"), check, drift("d", "k"), drift("g", "j"), w, set, check}, {w, set}},
				{{drift("c", "k"), check, drift("e", "i"), drift("b", "j"), check, drift("d", "k"), drift("g", "j"), w, set, check}, {w, set}},
			},
			opaque: true,
			right:  unfollowed(drifted("a", 0, 1)), wrong: drifted("b", 0, 1),
		},
		"one replica starts wrong, or the two others change its snapshot alike": {
			rooms: [2][]acts{{{open, save, x}, {spoiled, x}, {spoiled, x}}, {{open, x}, {stored, x}, {stored, x}}},
			right: orSharedFault(drifted("a", 0, 1)), wrong: orSharedFault(drifted("a", 1, 2)),
		},
		"one starts wrong or two change its snapshot, in a range that ends early": {
			view:  truth.View{Until: verdict.Bound{Replica: "b", Pos: 2}},
			rooms: [2][]acts{{{open, save, x, y}, {spoiled, x, y}, {spoiled, x, y}}, {{open, x, y}, {stored, x, y}, {stored, x, y}}},
			right: orSharedFault(drifted("a", 0, 1)), wrong: orSharedFault(drifted("a", 1, 2)),
		},
		"an outvoted start takes both readings": {
			rooms: [2][]acts{{{open, save, x}, {spoiled, x}, {spoiled, x}}, {{open, save, x}, {spoiled, saveNext, x}, {loadIt, x}}},
			right: orSharedFault(drifted("a", 0, 1)), wrong: drifted("a", 0, 1),
		},
		"a restore is spoiled, or its source had drifted again on the same key": {
			style: sim.Style{Listed: true, From: true},
			rooms: [2][]acts{{{drift("d", "j"), x, check, save}, {spoiled}}, {{drift("d", "j"), x, check, mutated, save}, {load}}},
			right: drifted("b", 0, 1), wrong: drifted("b", 1, 2),
		},
		"a restore copies a spoiled one and leaves its log behind, or both take that log's drift": {
			rooms: [2][]acts{{{x, save, loadIt}, {spoiled, saveNext}}, {{x, mutated, save, load}, {load}}},
			right: drifted("b", 0, 1), wrong: split(culprit{Kind: report.Misapplied, ID: &x.ID, Replica: "a"}),
		},
		"a spoiled restore goes on from where its log stood, or from before a repeat": {
			rooms: [2][]acts{{{x, xAgain, save, spoiled, y, saveNext}, {loadIt}}, {{x, save, xAgain, spoiled, y, saveNext}, {loadIt}}},
			right: report.Report{Outcome: report.Agree}, wrong: drifted("b", 0, 1),
		},
	} {
		t.Run(name, func(t *testing.T) {
			var texts [2][]byte
			for i, parts := range c.rooms {
				room := sim.Enact(storyOf(parts), c.style)
				judge := truth.NewJudge(room)
				if m := judge.Check(&c.right, c.view); m != nil {
					t.Errorf("room %d: %s", i, (&failure{*m, room, c.view, nil}).String())
				}
				if texts[i] = retainedLines(room, c.view, c.opaque); judge.Check(&c.wrong, c.view) == nil {
					t.Errorf("room %d: the judge accepts %s", i, answer(&c.wrong))
				}
			}
			if !slices.Equal(texts[0], texts[1]) {
				t.Errorf("the records differ:\n%s\n%s", texts[0], texts[1])
			}
		})
	}
}

// Each of these rooms is one step from a pair of twins, and there the records decide.
func TestNearTwinsGetNoAllowance(t *testing.T) {
	type acts = []sim.Act
	var (
		save, load       = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		saveNext, loadIt = sim.Act{Kind: sim.Save, Snapshot: 1}, sim.Act{Kind: sim.Load, Snapshot: 1}
		check            = sim.Act{Kind: sim.Inspect}
		x, y             = write(id("x", 1), "add", "k"), write(id("y", 1), "add", "k")
		setK, setJ, setI = write(id("s", 1), "set", "k"), write(id("t", 1), "set", "j"), write(id("u", 1), "set", "i")
		k1, k2, j, i     = drift("c", "k"), drift("d", "k"), drift("e", "j"), drift("f", "i")
		from             = sim.Style{From: true}
	)
	const noSplit, innocent, healed = "no split, though drift", "an innocent replica for drift", "not healed, though equal again"
	for name, c := range map[string]struct {
		style   sim.Style
		room    []acts
		replica string // whose first record a wrong report names
		class   string
	}{
		"two hashes show the same two drifts":           {from, []acts{{x, j, i, save, y, check}, {load, y}}, "", noSplit},
		"a record gives the drift that is shared":       {from, []acts{{x, j, save, i, y, check, setJ}, {load, y, setJ}}, "b", innocent},
		"a record gives the drift that isn't shared":    {from, []acts{{x, j, save, i, y, check, setI}, {load, y, setI}}, "b", innocent},
		"the source shows its second drift too":         {sim.Style{Listed: true, From: true}, []acts{{k1, x, check, k2, save, setK}, {load, setK}}, "", noSplit},
		"the other replica never had the restore's cut": {sim.Style{}, []acts{{x, j, save, y, saveNext, loadIt, setI}, {load, setI, y}}, "b", noSplit},
		"the last check is clean":                       {from, []acts{{k1, check, k2, i, setK, check, setI, check}, {setK, setI}}, "a", healed},
		"records explain a check after the key's use":   {from, []acts{{k1, check, k2, i, setK, check, setI}, {setK, setI}}, "a", healed},
		"a check lacks just what the first one showed":  {from, []acts{{k1, check, i, check, k2, setK, check}, {setK}}, "a", healed},
		"a check parts two keys' second drifts":         {from, []acts{{k1, check, i, j, check, drift("g", "j"), check, k2, setJ, setK, check}, {setJ, setK}}, "a", healed},
		"two keys drift together after a check decided": {from, []acts{{k1, check, i, j, check, k2, setK, check, drift("v", "k"), drift("g", "j"), setJ, write(id("w", 1), "set", "k")}, {setK, setJ, write(id("w", 1), "set", "k")}}, "a", healed},
		"a record gives one of two drifts under a hash": {from, []acts{{k1, check, i, j, check, setJ, k2, drift("g", "j"), write(id("w", 1), "set", "j"), setK, check}, {setJ, write(id("w", 1), "set", "j"), setK}}, "a", healed},
		"records explain a check before the key's use":  {from, []acts{{k1, check, k2, i, check, setK, setI}, {setK, setI}}, "a", healed},
	} {
		t.Run(name, func(t *testing.T) {
			wrong := drifted(c.replica, 0, 1)
			if m := truth.NewJudge(sim.Enact(storyOf(c.room), c.style)).Check(&wrong, truth.View{}); m == nil || m.Class != c.class {
				t.Errorf("%s: want %q, got %v", answer(&wrong), c.class, m)
			}
			s := specimen{Story: storyOf(c.room), Style: c.style, Ways: []circumstance{oracle, unswept, swept}}
			if failed := s.put(t.Context()); failed != nil {
				t.Error(failed.String())
			}
		})
	}
}

// Both replicas drift alike, on a key that was absent. Its next value then explains a's hash, whatever has expired.
func TestNearTwinsOfALostDrift(t *testing.T) {
	var (
		u, set, k = write(id("u", 1), "add", "i"), write(id("s", 1), "set", "k"), drift("d", "k")
		story     = storyOf([][]sim.Act{{u, k, {Kind: sim.Inspect}, set}, {u, k, set}})
		wrong     = drifted("a", 0, 2)
	)
	const class = "no split, though drift"
	for _, expired := range []map[string]history.Pos{{"b": 1}, {"a": 1, "b": 1}} {
		view := truth.View{Expired: expired}
		if m := truth.NewJudge(sim.Enact(story, sim.Style{})).Check(&wrong, view); m == nil || m.Class != class {
			t.Errorf("%s: want %q, got %v", describeView(view), class, m)
		}
		s := specimen{Story: story, View: view, Ways: []circumstance{oracle, unswept, swept}}
		if failed := s.put(t.Context()); failed != nil {
			t.Error(failed.String())
		}
	}
}

// Replica b stops at a restore that says nothing, and c goes on from there. Only c's restore says that b is out of use.
func TestTwinsOfAnExpiredRestore(t *testing.T) {
	type acts = []sim.Act
	var (
		save, load       = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		saveNext, loadIt = sim.Act{Kind: sim.Save, Snapshot: 1}, sim.Act{Kind: sim.Load, Snapshot: 1}
		x                = write(id("x", 1), "set", "k")
		style            = sim.Style{From: true, Whole: 1}
		continued        = storyOf([]acts{{save, x}, {load, saveNext}, {loadIt, x}, {x}})
		apart            = storyOf([]acts{{save, x}, {load, saveNext}, {load, x}, {x}})
		lost             = truth.View{Expired: map[string]history.Pos{"c": 1}}
		kept             = truth.View{Expired: map[string]history.Pos{"a": 1}}
		report           = report.Report{Outcome: report.Agree, Behind: []report.Behind{{Replica: "b", First: x.ID, Events: 1}}}
	)
	var texts [2][]byte
	for i, story := range []sim.Story{apart, continued} {
		room := sim.Enact(story, style)
		if m := truth.NewJudge(room).Check(&report, lost); m != nil {
			t.Errorf("room %d: %v", i, m)
		}
		texts[i] = retainedLines(room, lost, false)
	}
	if !slices.Equal(texts[0], texts[1]) {
		t.Errorf("the records differ:\n%s\n%s", texts[0], texts[1])
	}
	const class = "behind lists one that isn't in use"
	for _, view := range []truth.View{kept, {Replicas: []string{"a", "b", "c"}}} {
		if m := truth.NewJudge(sim.Enact(continued, style)).Check(&report, view); m == nil || m.Class != class {
			t.Errorf("%s: want %q, got %v", describeView(view), class, m)
		}
		s := specimen{Story: continued, Style: style, View: view, Ways: []circumstance{oracle, unswept, swept}}
		if failed := s.put(t.Context()); failed != nil {
			t.Error(failed.String())
		}
	}
}

func orSharedFault(r report.Report) report.Report {
	r.Culprit.Readings = []report.Reading{report.Reading(report.Drift), report.OrSharedFault}
	return r
}

// The allowance for such a restart is only for a check that it went back over, and that has its state.
func TestAMigrationIsVisibleAgainstAnyOtherAbandonedState(t *testing.T) {
	type acts = []sim.Act
	u1, u2, u3 := write(id("u", 1), "add", "k"), write(id("u", 2), "add", "j"), write(id("u", 3), "add", "i")
	save, saveNext, check := sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Save, Snapshot: 1}, sim.Act{Kind: sim.Inspect}
	migrated := sim.Act{Kind: sim.Load, Payload: u2.Payload, Migrates: true}
	migratedNext, plain := migrated, sim.Act{Kind: sim.Load, Snapshot: 1}
	migratedNext.Snapshot = 1
	for name, c := range map[string]struct {
		style sim.Style
		b     acts
	}{
		"a from says that it went back": {sim.Style{From: true}, acts{u1, u3, saveNext, check, migratedNext}},
		"it went back over an event":    {sim.Style{}, acts{u1, saveNext, u3, check, migratedNext}},
		"it didn't migrate":             {sim.Style{}, acts{u1, u3, saveNext, check, plain}},
	} {
		judge := truth.NewJudge(sim.Enact(storyOf([]acts{{u1, save, migrated}, c.b}), c.style))
		if class := classOf(judge.Check(&report.Report{Outcome: report.Agree}, truth.View{})); class != "agree despite a drift fault" {
			t.Errorf("%s: got %q", name, class)
		}
	}
}
