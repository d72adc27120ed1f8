package verdict_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// Where no log can decide, the report says what it assumed.

func linesOf(p *play) string {
	var records [][]object
	for _, a := range p.actors {
		records = append(records, a.records)
	}
	return string(Must(json.Marshal(records)))
}

// sweepList is compute, but "sweep" deletes the card if that is in list 1.
func sweepList(event reducer.Event, state reducer.State) error {
	if words(event)[0] != "sweep" {
		return compute(event, state)
	}
	if state.Set("list", nil); string(state.Get("card")) == "1" {
		state.Set("card", nil)
	}
	return nil
}

// Limit: A cascade may have stopped short, or a drift may have diverted it. The report names the event, and says both. What to do:
// log a `check` that lists the state.
func TestACascadeThatMayHaveBeenDivertedSaysWhatIsAssumed(t *testing.T) {
	var twins []string
	for _, drifts := range []bool{false, true} {
		p, a, b := newPlay()
		p.rule = sweepList
		run(1, "list=1 card=1", a, b)
		if d := a.make("sweep"); drifts {
			b.secretly("card=2")
			b.apply(d)
		} else {
			b.apply(d)
			b.secretly("card=1") // the cascade stopped short
		}
		for _, side := range []string{"before", "after"} { // an index finds a list's cards, so only those are listed
			delete(b.records[1][side].(object), "card")
		}
		twins = append(twins, linesOf(p))
		c := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit
		Equal(t, "the culprit", fmt.Sprint(c.Kind, c.Evidence.Values[0].Key, c.Evidence.Values[0].Assumed), fmt.Sprint(report.Misapplied, "card", true))
		for _, c := range []*report.Culprit{c, p.sweep(t, p.capture()).Splits[0]} {
			Equal(t, "its readings", fmt.Sprintln(c.Replica, c.Readings, c.Assumed), "b [misapplied drift] true\n")
		}
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

// Either c has the bug and so has the reducer, or a and b have it. The reducer and the records are the same.
//
// Limit: If the reducer sides with a minority, the event is right and either side may be at fault. The report says both. What to
// do: ask with the build that you trust.
func TestAMinorityThatTheReducerSidesWithIsInTheReport(t *testing.T) {
	var twins []string
	for _, right := range []string{"k+-7", "k+0"} {
		p, a, b := newPlay()
		c := p.cast("c")
		run(5, "k+1", a, b, c)
		d := deed{id: history.ID{Origin: "kim", Seq: 6}, payload: "negative"}
		p.rule = func(event reducer.Event, state reducer.State) error {
			return compute(reducer.Event{Payload: bytes.ReplaceAll(event.Payload, []byte("negative"), []byte(right))}, state)
		}
		a.botch(d, "k+-7")
		b.botch(d, "k+-7")
		c.botch(d, "k+0")
		twins = append(twins, linesOf(p))
		given := reducer.Func("given", compute)
		Equal(t, "the answer", answer(ask(t, p.capture(), verdict.Query{Reducer: given})), "misapplied kim:6 on a [k] at [a:6 b:6 c:6] a+b/kv{k:-2} c/kv{k:5}")
		src := p.capture()
		for _, c := range []*report.Culprit{ask(t, src, verdict.Query{Reducer: given}).Culprit, sweep(t, visit.NewSweeper(src, src, given)).Splits[0]} {
			Equal(t, "its readings", fmt.Sprint(c.Readings), "[misapplied reducer]")
		}
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

func TestAReportSaysThatItRestsOnAnotherReducersMarks(t *testing.T) {
	p, a, b := newPlay()
	run(40, "n+1", a, b)
	src := p.capture()
	p.sweep(t, src)
	for name, want := range map[string]bool{p.reducer().Name(): false, "other": true} {
		notes := ask(t, src, verdict.Query{Reducer: reducer.Func(name, compute)}).Notes
		Equal(t, "a note for "+name, strings.Contains(strings.Join(notes, ""), "--exhaustive"), want)
	}
}

// Either the replicas run the sweeper's reducer and nothing went wrong, or they run the query's and b got an event wrong.
// The records are the same, and neither reducer is known to be their build's. So the marks of one say nothing under the other.
func TestTwoReducersLeaveTwoPastsOfOneRoom(t *testing.T) {
	var twins []string
	for _, faulty := range []bool{false, true} {
		p, a, b := newPlay()
		if faulty {
			p.rule = overwritesWithOne
		}
		run(40, "n+1", a, b)
		low, high := a.make("k<1"), b.make("k<2")
		if a.apply(high); faulty {
			b.botch(low, "k+0")
		} else {
			b.apply(low)
		}
		run(40, "n+1", a, b)
		twins = append(twins, linesOf(p))
		Equal(t, "under the replicas' own reducer, it agrees", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome == report.Agree, !faulty)

		src, q := p.capture(), verdict.Query{Reducer: reducer.Func("overwrites", overwritesWithOne)}
		sweep(t, visit.NewSweeper(src, src, reducer.Func("keeps the greatest", compute)))
		Equal(t, "swept", gist(ask(t, src, q)), "misapplied a:1 on b [k] healed unwitnessed")
		Equal(t, "the replicas end equal", a.hash(), b.hash())
		q.Exhaustive = true
		Equal(t, "exhaustive", gist(ask(t, src, q)), "misapplied a:1 on b [k] healed unwitnessed")
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

// Only a key that the wrong record itself leaves out was assumed.
func TestAStrayWriteIsNotExcusedByTheOtherSidesDrift(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	b.botch(a.make("n+1"), "n+1 k=7")
	run(3, "n+1", a, b)
	a.secretly("k=5")
	run(1, "k=1", a, b)
	p.want(t, "misapplied a:1 on b [k] healed")
}

// Replica c stopped before the others' retention begins. Either all is well but for a split that healed, or a and b got c's
// one event wrong alike, and have differed from c at every match. So to say that all has healed would be wrong in one past.
func TestAReplicaThatStoppedBeforeRetentionLeavesTwoPasts(t *testing.T) {
	var twins []string
	for _, work := range []string{"k=1", "k=9"} {
		p, a, b := newPlay()
		first := p.cast("c").make("k=1")
		a.botch(first, work)
		b.botch(first, work)
		run(15, "k=2", a, b)
		run(3, "n+1", a, b)
		b.botch(a.make("j=1"), "j=7")
		run(3, "j=2", a, b)
		src := p.capture()
		Equal(t, "with all retained, it has healed", ask(t, src, verdict.Query{Reducer: p.reducer()}).Culprit.Healed, report.HealedIf(work == "k=1"))
		for _, peer := range []*actor{a, b} {
			peer.records = peer.records[src.Expire(room, peer.name, 16):]
		}
		twins = append(twins, linesOf(p)+a.hash()+b.hash())
		Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "expired")
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

func TestALaterCheckRulesOutTheDriftOfAnAssumedKey(t *testing.T) {
	p, a, b := newPlay()
	p.rule = sweepList
	run(1, "list=1 card=1", a, b)
	b.apply(a.make("sweep"))
	b.secretly("card=1") // the cascade stopped short
	for _, side := range []string{"before", "after"} {
		delete(b.records[1][side].(object), "card")
	}
	b.log("check", "state")
	for _, c := range []*report.Culprit{ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit, p.sweep(t, p.capture()).Splits[0]} {
		Equal(t, "the culprit", fmt.Sprintln(c.Kind, c.Replica, c.Readings, c.Assumed), "misapplied b [] false\n")
	}
}

// Replica b loads wrongly, or loads faithfully after a run in which it repeated an event.
func TestABadLoadThatNoPositionFollowsOnMayBeAnUnheardRun(t *testing.T) {
	for named, want := range map[bool]string{false: "[drift unheard_run]", true: "[]"} {
		p, a, b := newPlay()
		run(3, "n+1", a, b)
		b.restores(b, "n+1", "state", named)
		a.log("check", "state") // or b may have copied its drift
		Equal(t, "with positions by number", p.readings(t), "drift on b [n] between [3 4] []")
		report := Must(verdict.Bisect(t.Context(), resumed{p.capture()}, verdict.Query{Room: room, Reducer: p.reducer()}))
		Equal(t, "the readings", fmt.Sprint(report.Culprit.Readings), want)
	}
}

// resumed has a run with automatic positions begin at each restore.
type resumed struct{ *memory.Source }

func (s resumed) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i, log := range head.Logs {
		head.Logs[i].Resumes = log.Restores
	}
	return head, err
}

func (s resumed) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}
