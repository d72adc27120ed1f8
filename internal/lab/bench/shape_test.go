package bench

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
)

func truthOf(t *testing.T, shape string, events uint64) *sim.Truth {
	t.Helper()
	config, err := BigRoom{Name: "big", Shape: shape, Events: events, Replicas: 3, Seed: 1}.config(time.Unix(1e9, 0))
	if err != nil {
		t.Fatal(err)
	}
	room, err := sim.NewRoom(config)
	if err != nil {
		t.Fatal(err)
	}
	if err := room.Run(context.Background(), func(int, *history.Record) error { return nil }); err != nil {
		t.Fatal(err)
	}
	return room.Truth()
}

func TestEveryShapeButHealthySplits(t *testing.T) {
	for _, shape := range Shapes() {
		split := len(truthOf(t, shape, minRoomEvents).Expect(sim.Range{}).Earliest) > 0
		if split != (shape != "healthy") {
			t.Errorf("%s: split is %v", shape, split)
		}
	}
}

func TestQuestionsAreNewAndCoverEveryKindAndGroup(t *testing.T) {
	asker := newAsker(truthOf(t, "faults", 200_000), 1)
	asked, seen := map[string]bool{}, map[string]bool{}
	for _, q := range append(asker.ask(200), asker.ask(200)...) {
		asked[strings.Join(q.args, " ")], seen[q.group()] = true, true
		for _, s := range q.want.Earliest {
			seen[string(s.Kind)+map[bool]string{true: " lasting", false: " healed"}[slices.Contains(q.want.Lasting, s)]] = true
		}
	}
	if len(asked) != 400 {
		t.Errorf("got %d different questions, want 400", len(asked))
	}
	want := []string{groupSplit, groupAgree, groupAgreeOpen, groupEarlier, "duplicate lasting"}
	for _, kind := range []string{"misapplied", "order", "content", "skipped", "drift"} {
		want = append(want, kind+" healed", kind+" lasting")
	}
	for _, name := range want {
		if !seen[name] {
			t.Errorf("no question is about %s", name)
		}
	}
}

func TestJudge(t *testing.T) {
	id, other := history.ID{Origin: "a", Seq: 4}, history.ID{Origin: "a", Seq: 5}
	planted := []*sim.Split{{Kind: sim.Misapplied, ID: &id, Replica: "c"}}
	split := question{want: sim.Expected{Earliest: planted, Lasting: planted}}
	naming := func(c report.Culprit) report.Report { return report.Report{Outcome: report.Split, Culprit: &c} }
	culprit := report.Culprit{Kind: report.Misapplied, ID: &id, Replica: "c"}
	refusal := func(r source.Reason) report.Report { return report.Report{Outcome: report.Refused, Reason: r} }
	for name, c := range map[string]struct {
		question
		report report.Report
		right  bool
	}{
		"the culprit":        {split, naming(culprit), true},
		"another event":      {split, naming(report.Culprit{Kind: report.Misapplied, ID: &other, Replica: "c"}), false},
		"another replica":    {split, naming(report.Culprit{Kind: report.Misapplied, ID: &id, Replica: "b"}), false},
		"another kind":       {split, naming(report.Culprit{Kind: report.Skipped, ID: &id, Replica: "c"}), false},
		"wrongly healed":     {split, naming(report.Culprit{Kind: report.Misapplied, ID: &id, Replica: "c", Healed: report.Healed}), false},
		"a missed split":     {split, report.Report{Outcome: report.Agree}, false},
		"a false culprit":    {question{}, naming(culprit), false},
		"a needless refusal": {question{}, refusal(source.Unflushed), false},
		"agreement":          {question{}, report.Report{Outcome: report.Agree}, true},
		"earlier":            {question{want: sim.Expected{Earlier: true}}, refusal(source.Earlier), true},
		"another reason":     {question{want: sim.Expected{Earlier: true}}, refusal(source.Gap), false},
	} {
		if err := c.judge(&c.report); (err == nil) != c.right {
			t.Errorf("%s: judged %v", name, err)
		}
	}
}
