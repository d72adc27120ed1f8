package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

// checkWithOwnHash logs a check, with an own hash of the recorded state and of some more.
func (a *actor) checkWithOwnHash(unrecorded string) {
	a.log("check", "state")
	a.own("%s%s", a.hash(), unrecorded)
}

func TestALateLogDoesNotAgreeOverUnequalOwnHashes(t *testing.T) {
	for unrecorded, want := range map[string]string{"": "agree", "drifted": "drift [] between [3 6]"} {
		p, a, b := newPlay()
		run(3, "n+1", a, b)
		beginCapture(b)
		for _, onB := range []string{"", unrecorded} {
			run(2, "n+1", a, b)
			a.checkWithOwnHash("")
			b.checkWithOwnHash(onB)
		}
		run(2100, "n+1", a, b) // out of the backstop's reach
		a.make("x+1")
		b.make("y+1")
		p.want(t, want)
	}
}

func TestTwoMovesWithNoEventBetweenKeepNoSplitUnhealed(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	b.botch(a.make("k=1"), "k=2")
	for _, name := range []string{"c", "d"} {
		heir := p.cast(name)
		heir.restores(b, "", "state", false)
		b = heir
	}
	run(1, "k=3", a, b)
	r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
	Equal(t, "the culprit", *r.Culprit.ID, history.ID{Origin: "a", Seq: 1})
	Equal(t, "it lasts", r.Culprit.Healed == report.Unhealed, false)
}

func TestALateLogWhoseOwnHashWasNeverEqualIsRefused(t *testing.T) {
	p, a, b := newPlay()
	run(3, "n+1", a, b)
	beginCapture(b)
	run(2, "n+1", a, b)
	a.checkWithOwnHash("")
	b.checkWithOwnHash("drifted")
	run(2100, "n+1", a, b)
	a.make("x+1")
	p.want(t, "earlier")
}

func TestLateLogsThatBeganWithAnEventInFlightAgree(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.makeAs("u", "n+1"))
	inFlight := b.make("k+1")
	beginCapture(a)
	beginCapture(b)
	b.apply(a.makeAs("u", "n+1"))
	a.own("%s", a.hash())
	b.own("%s", b.hash())
	a.apply(inFlight)
	a.checkWithOwnHash("")
	b.checkWithOwnHash("")
	p.want(t, "agree")
}
