package verdict_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

func TestAClosedLogWithNoRetainedEventNeedsNoMatch(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	run(16, "n+1", b, a, c)
	a.log("check", "state")
	run(20, "n+1", b, c)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 32)
	src.Expire(room, "c", 32)
	Equal(t, "the room", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
	Equal(t, "if it is named", gist(ask(t, src, verdict.Query{Reducer: p.reducer(), Replicas: []string{"a", "b", "c"}})), "expired")
}

func TestAClosedLogThatHasExpiredIsNotListedAsBehind(t *testing.T) {
	p, a, b := newPlay()
	run(15, "n+1", a, b)
	b.log("check", "state")
	run(20, "n+1", a)
	src := p.capture()
	Equal(t, "what has expired", int(src.Expire(room, "b", 16)), 16)
	Equal(t, "replicas that are behind", len(p.sweep(t, src).Lagging), 0)
}

func TestASplitThatHasExpiredWholeIsSettledByRestores(t *testing.T) {
	p, a, b := newPlay()
	b.botch(a.make("k+1"), "k+2")
	run(15, "n+1", a, b)
	b.restores(a, "", "state", false)
	a.log("restore", "state")
	run(1, "n+1", a, b)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
}

func TestAClosedReplicaStillCountsOnceItHasExpired(t *testing.T) {
	for _, c := range []struct {
		fault, then   string
		unswept, want string
	}{
		{"", "", "agree without c", "agree without c"},
		{"c", "", "agree without c", "expired without c"},
		{"c", "only its check is left", "agree without c", "expired without c"},
		{"c", "the marks are made anew", "agree without c", "expired without c"},
		{"c", "it opens and records nothing", "agree without c", "expired without c"},
		{"c", "it opens and repeats its check", "agree without c", "expired without c"},
		{"c", "it resyncs", "agree without c", "agree without c"},
		{"c", "the lists drop it", "agree", "agree"},
		{"a and b", "", "agree without c", "expired without c"},
		{"a", "a resyncs", "agree without c", "agree without c"},
	} {
		t.Run(c.fault+"/"+c.then, func(t *testing.T) {
			p, a, b := newPlay()
			closer := p.cast("c")
			event := p.cast("author").make("cold+1")
			p.actors = p.actors[:3]
			for _, replica := range p.actors {
				if slices.Contains(strings.Fields(c.fault), replica.name) {
					replica.botch(event, "cold+5")
				} else {
					replica.apply(event)
				}
			}
			run(14, "n+1", a, b, closer)
			if c.then == "it resyncs" {
				closer.loads(*a, 15)
			}
			closer.log("check", "state")
			if run(5, "n+1", a, b); c.then == "a resyncs" {
				a.loads(*b, 20)
			}
			run(40, "n+1", a, b)
			src := &memory.Source{Interval: 1}
			p.captureMore(src, 0)
			p.sweep(t, src)
			spans := Must(src.Read(t.Context(), room, []source.Range{{Replica: "c", From: 16, To: 16}}))
			lastOfC := spans[0].Records[16-spans[0].First()]
			lastOfC.Pos++
			for _, through := range []history.Pos{8, 40} {
				src.Expire(room, "a", through)
				src.Expire(room, "b", through)
				if c.then == "only its check is left" {
					through = min(through, 15)
				}
				src.Expire(room, "c", through)
				p.sweep(t, src)
			}
			switch c.then {
			case "the lists drop it":
				src.SetMembers(room, "a", "b")
			case "it opens and records nothing", "it opens and repeats its check":
				src.SetTail(room, "c", source.Live)
				if c.then == "it opens and repeats its check" {
					Check(src.Append(room, "c", lastOfC))
				}
				p.sweep(t, src)
				src.SetTail(room, "c", source.Closed)
				src.Expire(room, "c", 40)
				p.sweep(t, src)
			case "the marks are made anew":
				mark := Must(src.Mark(t.Context(), room, "head", 0))
				mark.Value[0]-- // as of the release before
				Check(src.PutMarks(t.Context(), room, []source.Mark{mark}))
				p.sweep(t, src)
			}
			answer := func(q verdict.Query) string {
				q.Reducer = p.reducer()
				r := ask(t, src, q)
				if r.Narrowed == nil {
					return gist(r)
				}
				return fmt.Sprint(gist(r), " without ", r.Narrowed.LeftOut[0].Replica)
			}
			Equal(t, "the room", answer(verdict.Query{}), c.want)
			Equal(t, "with no short cut", answer(verdict.Query{Exhaustive: true}), c.want)
			src.DropMarks(room, func(source.Mark) bool { return true })
			Equal(t, "with no marks", answer(verdict.Query{}), c.unswept)
		})
	}
}

func TestOpenBugAFaultyReplicaThatExpiredUnsweptIsNoAgreement(t *testing.T) {
	OpenBug(t, "closed-faulty-replica-expires-into-agree")
	p, a, b := newPlay()
	closer := p.cast("c")
	event := a.make("cold+1")
	b.apply(event)
	closer.botch(event, "cold+5")
	run(60, "n+1", a, b)
	src := p.capture()
	for _, replica := range p.actors {
		src.Expire(room, replica.name, 32)
	}
	Equal(t, "the room", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "expired")
}

func TestAClosedReplicaStaysApartIfANodeBringsBackItsLog(t *testing.T) {
	floors := [][2]history.Pos{{}, {8, 8}, {64, 64}, {64, 0}, {64, 64}} // the others' and its own
	for _, skips := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, a, b := newPlay()
			closer := p.cast("c")
			event := a.make("cold+1")
			if b.apply(event); !skips {
				closer.botch(event, "cold+5")
			}
			run(26, "n+1", a, b, closer)
			run(50, "n+1", a, b)
			var src *memory.Source
			var kept []source.Mark
			for _, floor := range floors {
				src = &memory.Source{Interval: 1}
				p.captureMore(src, 0)
				src.Expire(room, "a", floor[0])
				src.Expire(room, "b", floor[0])
				src.Expire(room, "c", floor[1])
				Check(src.PutMarks(t.Context(), room, kept))
				p.sweep(t, src)
				kept = nil
				src.DropMarks(room, func(m source.Mark) bool { kept = append(kept, m); return false })
			}
			Equal(t, "the room", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "expired")
		})
	}
}
