package verdict_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

func TestWholeStatesThatNeverMatchPastRetentionGetNoAgreement(t *testing.T) {
	for _, c := range []struct {
		work  string
		level bool
		want  string
	}{{"n+7", false, "expired"}, {"n+7", true, "expired"}, {"n+1", false, "expired"}, {"n+1", true, "agree"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			p, a, b := newPlay()
			a.whole, b.whole = true, true
			b.botch(a.make("n+1"), c.work)
			exchange(a, b, 20, func(int) string { return "k+1" }, func(int, deed) bool { return false })
			if !c.level {
				a.records, b.records = a.records[:30], b.records[:30]
			}
			src := p.capture()
			src.Expire(room, "a", 16)
			src.Expire(room, "b", 16)
			Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), c.want)
		})
	}
}

func TestASnapshotPastRetentionLetsWholeStatesBeCompared(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	exchange(a, b, 20, func(int) string { return "k+1" }, func(round int, _ deed) bool {
		if round == 12 {
			a.log("check", "state")
			b.log("check", "state")
		}
		return false
	})
	a.records, b.records = a.records[:36], b.records[:36]
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
}

func TestLateLogsOfWholeStatesAgreeOverNoUnknownReplay(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(5, "n+1", a, b)
	beginCapture(a, b)
	run(2, "n+1", a, b)
	crossing := a.make("n+1")
	b.make("k+1")
	b.apply(crossing)
	p.want(t, "agree")
	for _, replica := range p.actors {
		delete(replica.records[0]["whole"].(object), "state")
	}
	p.want(t, "undecided")
}

func TestOneWholeHashIsHeldAgainstALogThatHasWhollyExpired(t *testing.T) {
	for drift, want := range map[string]string{"": "agree", "n=9": "expired"} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		openEmpty(a, b)
		run(63, "n+1", a, b)
		b.secretly(drift)
		b.log("check", "")
		src := p.capture()
		for _, replica := range []string{"a", "b"} {
			Equal(t, "the last to expire", src.Expire(room, replica, 64), history.Pos(64))
			src.SetTail(room, replica, source.Live)
		}
		Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), want)
	}
}

func TestAnEventThatAllRejectRefusesNoCrossingEnds(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(5, "n+1", a, b)
	rejected := a.make("nothing")
	b.make("k+1")
	b.apply(rejected)
	p.rule = func(event reducer.Event, state reducer.State) error {
		if event.ID == rejected.id {
			return reducer.ErrRejected
		}
		return compute(event, state)
	}
	p.want(t, "agree")
}
