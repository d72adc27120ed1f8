package verdict_test

import (
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// overwrittenBeforeAMatch has b write k, perhaps wrongly, and overwrite that before it gets a's concurrent event.
func overwrittenBeforeAMatch(done string, snapshots bool) *play {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(1, "n+1", a, b)
	concurrent, first := a.make("j=1"), (&actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}).make("k=1")
	b.botch(first, done)
	second := b.make("k=2")
	b.apply(concurrent)
	a.apply(first, second)
	for _, each := range p.actors {
		if !snapshots {
			delete(each.records[0]["whole"].(object), "state")
		}
		each.log("check", "state")
	}
	run(2, "n+1", a, b)
	return p
}

func TestAWholeStatesEventThatNothingCanVouchForGetsNoAgreement(t *testing.T) {
	overwrittenBeforeAMatch("k=9", true).want(t, "misapplied u:1 on b [*] healed unwitnessed")
	overwrittenBeforeAMatch("k=1", true).want(t, "agree")
	overwrittenBeforeAMatch("k=9", false).want(t, "undecided")
	overwrittenBeforeAMatch("k=1", false).want(t, "agree", verdict.Query{Since: at("a:6")})
}

func TestAWholeStateWithNoSnapshotAgreesWhereEachStepIsShared(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(5, "n+1", a, b)
	for _, each := range p.actors {
		delete(each.records[0]["whole"].(object), "state")
	}
	p.want(t, "agree")
}

// Replica b gets u:1 wrong, and a concurrent write hides that. The reducer asks for a key that no record gives, so it can't replay u:1.
func TestOpenBugAKeyedEventThatNothingCanVouchForGetsNoAgreement(t *testing.T) {
	OpenBug(t, "agree-passes-over-an-event-that-cannot-be-replayed")
	p, a, b := newPlay()
	run(1, "k=1 cold=1", a, b)
	beginCapture(a, b)
	a.log("restore", "hash")
	b.log("restore", "hash")
	concurrent, wrong := a.make("k<9"), (&actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}).make("k<2 asks")
	b.botch(wrong, "k=5")
	b.apply(concurrent)
	a.apply(wrong)
	Equal(t, "by a reducer that keeps to its keys", gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), "misapplied u:1 on b [k] healed unwitnessed")

	asking := reducer.Func("asking", func(event reducer.Event, state reducer.State) error {
		if slices.Contains(words(event), "asks") && state.Get("cold") == nil {
			return reducer.ErrRejected
		}
		return compute(event, state)
	})
	Equal(t, "it agrees", ask(t, p.capture(), verdict.Query{Reducer: asking}).Outcome == report.Agree, false)
}
