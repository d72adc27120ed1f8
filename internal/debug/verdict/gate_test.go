package verdict_test

import (
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// doubts is a report's gist, with its suspect and its lead.
func doubts(r *report.Report) string {
	text := gist(r)
	if r.Suspect != nil {
		text += "; suspect " + gist(&report.Report{Culprit: r.Suspect})
	}
	if r.Lead != nil {
		text += "; lead " + gist(&report.Report{Culprit: r.Lead})
	}
	return text
}

// wantDoubts asks in every way that can name a split. The sweeper must not list a suspect.
func (p *play) wantDoubts(t *testing.T, want string) {
	t.Helper()
	src := p.capture()
	check := func(way string, q verdict.Query) {
		t.Helper()
		q.Reducer = p.reducer()
		Equal(t, way, doubts(ask(t, src, q)), want)
	}
	check("unswept", verdict.Query{})
	if strings.Contains(want, "suspect") {
		check("quick", verdict.Query{Quick: true})
	}
	for _, listed := range p.sweep(t, src).Splits {
		if named := gist(&report.Report{Culprit: listed}); strings.Contains(want, "suspect "+named) {
			t.Errorf("the sweeper lists %s", named)
		}
	}
	check("swept", verdict.Query{})
	check("exhaustive", verdict.Query{Exhaustive: true})
	check("by the oracle", verdict.Query{Exhaustive: true, Oracle: true})
}

// page asks about two replicas' last states.
func (p *play) page(a, b *actor) verdict.Query {
	last := func(a *actor) history.Place { return history.Place{Replica: a.name, Pos: history.Pos(len(a.records))} }
	return verdict.Query{Reducer: p.reducer(), States: []history.Place{last(a), last(b)}}
}

// spaceOut dates each log's records, so far apart.
func (p *play) spaceOut(step time.Duration) {
	for _, a := range p.actors {
		for i, line := range a.records {
			line["time"] = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(i) * step)
		}
	}
}

// checkAll has each replica that is given state its hash.
func checkAll(actors ...*actor) {
	for _, a := range actors {
		a.log("check", "hash")
	}
}

// The two replicas get different payloads under one id, after different events. The reducer knows only b's.
func TestARejectedPayloadAloneConvictsNobody(t *testing.T) {
	p, a, b := newPlay()
	run(5, "k+1", a, b)
	own := b.make("k+3")
	odd := a.make("new k+1")
	a.apply(own)
	odd.payload = "k+1"
	b.apply(odd)
	p.rule = func(event reducer.Event, state reducer.State) error {
		if words(event)[0] == "new" {
			return reducer.ErrRejected
		}
		return compute(event, state)
	}
	p.wantDoubts(t, "reducer; suspect misapplied a:1 on a [k] healed unwitnessed")
}

func TestALastingSplitThatRestsOnAGuessLeavesTheCulpritAsALead(t *testing.T) {
	p, a, b := newPlay()
	old := a.makeAs("old", "cold=1")
	a.heads = nil
	run(5, "n+1", a, b)
	b.botch(a.make("k=1"), "k=9")
	run(1, "k=2", a, b)
	a.heads = append(a.heads, old.id.String())
	run(1, "n+1", a, b)
	p.wantDoubts(t, "earlier; suspect skipped old:1 on b [cold]; lead misapplied a:1 on b [k] healed")
}
