package truth_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

func id(origin string, seq uint64) *history.ID { return &history.ID{Origin: origin, Seq: seq} }

// write is an event that adds to a key, or sets or puts it. It is applied at the second of its number.
func write(event *history.ID, op, key string) sim.Act {
	payload := fmt.Sprintf(`{"key":%q,"op":%q,"ts":%d,"value":%q}`, key, op, event.Seq, event)
	if op == "add" {
		payload = fmt.Sprintf(`{"key":%q,"n":1,"op":"add"}`, key)
	}
	return sim.Act{ID: *event, Payload: []byte(payload), Time: int64(event.Seq) * 1e9}
}

func ignored(a sim.Act) sim.Act {
	a.Slip = sim.Ignored
	return a
}

func twoReplicas(style sim.Style, a, b []sim.Act) *sim.Reality {
	return sim.Enact(sim.Story{{Replica: "a", Acts: a}, {Replica: "b", Acts: b}}, style)
}

func TestWrongReportsAreCaught(t *testing.T) {
	type (
		acts     = []sim.Act
		culprit  = report.Culprit
		reported = report.Report
	)
	var (
		u1, u2, u3 = write(id("u", 1), "set", "title"), write(id("u", 2), "set", "title"), write(id("u", 3), "add", "likes")
		p, q       = write(id("p", 1), "put", "k"), write(id("q", 1), "put", "k")
		x, y       = write(id("x", 1), "add", "k"), write(id("y", 1), "add", "k")
		save, load = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		drift      = sim.Act{Kind: sim.Mutate, Payload: x.Payload}

		healthy  = twoReplicas(sim.Style{}, acts{x, y}, acts{y, x})
		twice    = twoReplicas(sim.Style{}, acts{u1, u2, u3}, acts{ignored(u1), u2, ignored(u3)})
		alike    = twoReplicas(sim.Style{}, acts{ignored(x), y}, acts{ignored(x), y})
		crossed  = twoReplicas(sim.Style{}, acts{p, q}, acts{q, p})
		resynced = twoReplicas(sim.Style{From: true}, acts{ignored(x), load, y}, acts{x, save, y})
		stuck    = twoReplicas(sim.Style{From: true}, acts{y, save, ignored(x), load, ignored(x), load}, acts{y, x})
		skipping = twoReplicas(sim.Style{}, acts{u1, u2, save, load, u3}, acts{u1, u3})
		copied   = sim.Story{{Replica: "a", Acts: acts{x, drift, save, y}}, {Replica: "b", Acts: acts{load, y}}, {Replica: "c", Acts: acts{x, y}}}
		stopped  = sim.Story{{Replica: "a", Acts: acts{u1, u2}}, {Replica: "b", Acts: acts{ignored(u1), u2}}, {Replica: "c", Acts: acts{u1}}}
		lagging  = twoReplicas(sim.Style{}, acts{u1, u2, u3}, acts{u1})
		apart    = twoReplicas(sim.Style{}, acts{x}, acts{y})

		agree = reported{Outcome: report.Agree}
		first = culprit{Kind: report.Misapplied, ID: &u1.ID, Replica: "b", Keys: []string{"title"}, Healed: report.Healed, Witnessed: true}
		last  = culprit{Kind: report.Misapplied, ID: &u3.ID, Replica: "b", Keys: []string{"likes"}, Witnessed: true}
		onA   = culprit{Kind: report.Misapplied, ID: &x.ID, Replica: "a", Keys: []string{"k"}, Witnessed: true}
		onB   = culprit{Kind: report.Drift, Replica: "b", Keys: []string{"k"}, Between: &[2]history.Pos{0, 1}}
		gap   = truth.View{Gaps: []source.Range{{Replica: "a", From: 1, To: 1}}}
		to    = history.Pos(1)
	)
	but := func(c culprit, change func(*culprit)) culprit {
		change(&c)
		return c
	}
	split := func(c ...culprit) reported {
		r := reported{Outcome: report.Split, Culprit: &c[0]}
		if len(c) > 1 {
			r.Lasting = &c[1]
		}
		return r
	}
	behind := func(first history.ID, events uint64) reported {
		return reported{Outcome: report.Agree, Behind: []report.Behind{{Replica: "b", First: first, Events: events, Since: time.Unix(int64(first.Seq), 0)}}}
	}
	page := func(a, b history.Pos) truth.View {
		return truth.View{States: []history.Place{{Replica: "a", Pos: a}, {Replica: "b", Pos: b}}}
	}
	flip := func(c *culprit) { c.Healed = report.HealedIf(c.Healed == report.Unhealed) }
	doubt := func(c *culprit) { c.Healed = report.HealingUnknown }
	behindAfter := func(c culprit, failed *report.Failure) reported {
		r := split(c)
		r.Behind = []report.Behind{{Replica: "a", First: x.ID, Events: 1, Since: time.Unix(1, 0), Failed: failed}}
		return r
	}
	for i, c := range []struct {
		room   *sim.Reality
		report reported
		view   truth.View
		class  string // none if the report is right
	}{
		{room: healthy, report: agree},
		{room: healthy, report: split(onA), class: "a false misapplied"},
		{room: healthy, report: split(culprit{Kind: report.Order, ID: &x.ID, With: &y.ID}), class: "an order that no match shows"},
		{room: healthy, report: reported{Outcome: report.Refused, Reason: source.Gap}, class: "a needless refusal as gap"},
		{room: healthy, report: reported{Outcome: report.Refused, Reason: source.Expired}, view: truth.View{Expired: map[string]history.Pos{"a": 1}}, class: "a needless refusal as expired"},
		{room: healthy, report: agree, view: gap, class: "a verdict over a gap"},
		{room: healthy, report: reported{Outcome: report.Refused, Reason: source.Gap}, view: gap, class: "a refusal with other ranges"},
		{room: healthy, report: reported{Outcome: report.Refused, Reason: source.Gap, Missing: []report.Missing{{Replica: "a", From: 1, To: &to}}}, view: gap},
		{room: twice, report: split(first, last)},
		{room: twice, report: agree, class: "agree despite a misapplied fault"},
		{room: twice, report: agree, view: truth.View{Expired: map[string]history.Pos{"a": 3, "b": 3}}, class: "agree, though they end unequal"},
		{room: twice, report: split(last), class: "not the earliest, after a misapplied fault"},
		{room: twice, report: split(first), class: "no lasting split is named"},
		{room: twice, report: split(but(first, flip)), class: "not healed, though equal again"},
		{room: twice, report: split(but(first, func(c *culprit) { c.Replica = "a" }), last), class: "an innocent replica for misapplied"},
		{room: twice, report: split(but(first, func(c *culprit) { c.Kind = report.Duplicate }), last), class: "a false duplicate"},
		{room: twice, report: split(but(first, func(c *culprit) { c.Keys = last.Keys }), last), class: "wrong keys for misapplied"},
		{room: twice, report: split(but(first, func(c *culprit) { c.Positions = map[string]history.Pos{"a": 2} }), last), class: "a wrong position"},
		{room: twice, report: split(but(first, func(c *culprit) { c.Witnessed = false }), last), class: "not witnessed, though the records show it"},
		{room: sim.Enact(stopped, sim.Style{}), report: reported{Outcome: report.Split, Culprit: &first, Behind: []report.Behind{{Replica: "c", First: u2.ID, Events: 1, Since: time.Unix(2, 0)}}}},
		{room: alike, report: agree},
		{room: alike, report: split(onA), class: "no split, though misapplied"},
		{room: crossed, report: split(culprit{Kind: report.Order, ID: &p.ID, With: &q.ID})},
		{room: crossed, report: agree, class: "agree despite an unequal match"},
		{room: crossed, report: split(culprit{Kind: report.Order, ID: &p.ID, With: &q.ID, Healed: report.Healed}), class: "all healed, though they end unequal"},
		{room: resynced, report: split(but(onA, flip))},
		{room: resynced, report: split(onA), class: "not healed, though equal again"},
		{room: stuck, report: behindAfter(but(onA, flip), nil), class: "healed, though failed again"},
		{room: stuck, report: behindAfter(but(onA, doubt), &report.Failure{ID: x.ID, Positions: []history.Pos{2, 4}})},
		{room: stuck, report: behindAfter(but(onA, doubt), &report.Failure{ID: y.ID, Positions: []history.Pos{1}}), class: "behind tells of a false failure"},
		{room: skipping, report: split(culprit{Kind: report.Skipped, ID: &u2.ID, Replica: "b"})},
		{room: skipping, report: split(culprit{Kind: report.Skipped, ID: &u2.ID, Replica: "b", Healed: report.Healed}), class: "healed, though never equal again"},
		{room: skipping, report: agree, class: "agree despite a skipped fault"},
		{room: sim.Enact(copied, sim.Style{From: true}), report: split(onB), class: "an innocent replica for drift"},
		{room: sim.Enact(copied, sim.Style{From: true}), report: split(but(onB, func(c *culprit) { c.Replica = "" }))}, // no log can tell
		{room: sim.Enact(copied, sim.Style{From: true, Checked: true}), report: split(onB), class: "an innocent replica for drift"},
		{room: lagging, report: behind(u2.ID, 2)},
		{room: lagging, report: agree, class: "behind leaves one out"},
		{room: lagging, report: behind(u2.ID, 1), class: "behind miscounts"},
		{room: lagging, report: behind(u3.ID, 2), class: "behind has another first"},
		{room: twice, report: split(first), view: page(2, 2)},
		{room: twice, report: split(first, last), view: page(2, 2), class: "malformed"},
		{room: twice, report: split(first), view: page(1, 1), class: "healed, though never equal again"},
		{room: healthy, report: agree, view: page(2, 1), class: "behind leaves one out"},
		{room: apart, report: reported{Outcome: report.Refused, Reason: "disjoint"}},
		{room: apart, report: agree, class: "agree though disjoint"},
	} {
		var got truth.Mistake
		if m := truth.NewJudge(c.room).Check(&c.report, c.view); m != nil {
			got = *m
		}
		if got.Class != c.class {
			t.Errorf("case %d: %s\nwant %q, got %s", i, answer(&c.report), c.class, (&failure{got, c.room, c.view, nil}).String())
		}
	}
}

// Each allowance for what no log can decide is proved by two rooms with the same records. The
// report is right for the first, so it must pass for the second, and the one next to it must not.
func TestAllowancesAreForRoomsWithTheSameRecords(t *testing.T) {
	type acts = []sim.Act
	var (
		x, y, z             = write(id("x", 1), "add", "k"), write(id("y", 1), "add", "k"), write(id("z", 1), "add", "j")
		save, load          = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
		saveAgain, loadThat = sim.Act{Kind: sim.Save, Snapshot: 1}, sim.Act{Kind: sim.Load, Snapshot: 1}
		drift, spoiled      = sim.Act{Kind: sim.Mutate, Payload: z.Payload}, sim.Act{Kind: sim.Load, Payload: z.Payload}
		z2                  = write(id("z", 2), "add", "j")
		idle                = sim.Act{ID: *id("i", 1), Payload: []byte(`{"key":"j","n":0,"op":"add"}`)}
	)
	drifted := func(replica string, from, to history.Pos) report.Report {
		return report.Report{Outcome: report.Split, Culprit: &report.Culprit{Kind: report.Drift, Replica: replica, Between: &[2]history.Pos{from, to}}}
	}
	agree := report.Report{Outcome: report.Agree}
	repeated := report.Report{Outcome: report.Split, Culprit: &report.Culprit{Kind: report.Duplicate, ID: &x.ID, Replica: "a", Keys: []string{history.WholeKey}}}
	for name, c := range map[string]struct {
		style        sim.Style
		rooms        [2][2]acts
		view         truth.View
		right, wrong report.Report
	}{
		"a whole state is spoiled on the way, or just after": {
			style: sim.Style{Whole: 9, From: true}, rooms: [2][2]acts{{{load, drift, y}, {x, save, y}}, {{spoiled, y}, {x, save, y}}},
			right: drifted("a", 1, 2), wrong: drifted("a", 2, 3),
		},
		"a whole state with no source is spoiled on the way, or just after": {
			style: sim.Style{Whole: 9}, rooms: [2][2]acts{{{spoiled, y}, {x, save, y}}, {{load, drift, y}, {x, save, y}}},
			right: drifted("", 1, 2), wrong: drifted("b", 1, 2),
		},
		"a blank copy is taken after a repeat, or before": {
			style: sim.Style{Whole: 9}, rooms: [2][2]acts{{{load}, {x, x, save}}, {{load}, {x, save, x}}},
			right: agree, wrong: repeated,
		},
		"a spoiled state is copied, either way": {
			rooms: [2][2]acts{{{x, save, spoiled, saveAgain}, {x, loadThat}}, {{x, loadThat}, {x, save, spoiled, saveAgain}}},
			right: drifted("a", 1, 2), wrong: agree,
		},
		"both drift where records have expired, or only one": {
			rooms: [2][2]acts{{{z, z2, drift, idle, x}, {z, z2, idle, drift, x}}, {{z, z2, drift, idle, x}, {z, z2, idle, x}}},
			view:  truth.View{Expired: map[string]history.Pos{"a": 2, "b": 3}},
			right: agree, wrong: drifted("b", 3, 4),
		},
	} {
		t.Run(name, func(t *testing.T) {
			var texts [2]string
			var judge *truth.Judge
			for i, parts := range c.rooms {
				room := twoReplicas(c.style, parts[0], parts[1])
				texts[i], judge = string(historyLines(room, c.view)), truth.NewJudge(room)
				if m := judge.Check(&c.right, c.view); m != nil {
					t.Error((&failure{*m, room, c.view, nil}).String())
				}
			}
			if texts[0] != texts[1] {
				t.Errorf("the records differ:\n%s\n%s", texts[0], texts[1])
			}
			if judge.Check(&c.wrong, c.view) == nil {
				t.Errorf("the judge accepts %s", answer(&c.wrong))
			}
		})
	}
}

// The judge knows nothing of a scenario's name, so each checks the other.
func TestScenariosDoWhatTheirNamesSay(t *testing.T) {
	all := newTally(t)
	for _, s := range scenarios {
		if s.want == anything {
			continue
		}
		all.eachSeed(t, s.testName(), func(seed uint64) *failure {
			room := newTrial(s, seed).anyStyle()
			if !room.enact() {
				return noRoom
			}
			m := room.judge.Check(&report.Report{Outcome: report.Agree}, truth.View{})
			if splits := m != nil && !strings.HasPrefix(m.Class, "behind") && !strings.HasSuffix(m.Class, "disjoint"); splits != (s.want == aSplit) {
				return fail(room.room, truth.View{}, "the scenario belies its name", "on agree the judge says: %v", m)
			}
			return nil
		})
	}
}
