package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// No snapshot follows b's drift, so replay never reaches b's state again. Its second fault comes from a state that a never held.
func TestASecondFaultIsNamedFromTheOtherSidesWholeState(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(5, "k+1", a, b)
	b.secretly("k+7")
	run(5, "k=1", a, b)
	run(5, "n+1", a, b)
	fromA, fromB := a.make("i+1"), b.make("j+1")
	a.apply(fromB)
	b.botch(fromA, "i+2")
	run(5, "n+1", a, b)
	p.want(t, "drift on b [*] between [5 6] healed; lasting misapplied a:1 on b [*]")
}

func twoPayloadsWithNoSnapshot() *play {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(5, "n+1", a, b)
	twin := a.make("k=1")
	twin.payload = "k=2"
	b.apply(twin)
	for _, replica := range p.actors {
		delete(replica.records[0]["whole"].(object), "state")
	}
	return p
}

func TestTheEventOfTwoPayloadsWithNoSnapshotIsNamed(t *testing.T) {
	if r := ask(t, twoPayloadsWithNoSnapshot().capture(), verdict.Query{Reducer: twoPayloadsWithNoSnapshot().reducer()}); r.Outcome != verdict.Split {
		OpenBug(t, "two-payloads-with-no-snapshot-are-refused")
		t.Errorf("got %s, want a split at a:1 with both readings", doubts(r))
	}
}

func TestTwoPayloadsOnAWholeStateWithNoSnapshotAreRefused(t *testing.T) {
	p := twoPayloadsWithNoSnapshot()
	p.want(t, "undecided")
	Equal(t, "the doubts", doubts(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), "undecided; suspect content a:1 [*]")
}

func TestAnEventThatNoSnapshotPrecedesMayBeTheEarlierSplit(t *testing.T) {
	for snapshots, want := range []string{"undecided", "misapplied a:2 on b [*]", "misapplied a:2 on b [*]"} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		run(5, "n+1", a, b)
		parent, child, other := a.make("i+1"), a.make("j+1"), b.make("k+1")
		a.apply(other)
		b.apply(parent)
		b.log("check", "")
		b.botch(child, "j+2")
		for _, replica := range p.actors[:2-snapshots] {
			delete(replica.records[0]["whole"].(object), "state")
		}
		p.want(t, want)
	}
}

func TestALastStateWithNoHashIsHeldToItsEvents(t *testing.T) {
	for drift, want := range map[string]string{"": "agree", "n=99": "undecided"} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		run(5, "n+1", a, b)
		b.secretly(drift)
		delete(b.log("check", "")["whole"].(object), "hash")
		p.want(t, want)
	}
}

func TestALastRestoreWithNoHashIsHeldToItsSource(t *testing.T) {
	for drift, want := range map[string]string{"": "agree", "n=99": "undecided"} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		run(5, "n+1", a, b)
		b.secretly(drift)
		delete(b.log("restore", "")["whole"].(object), "hash")
		p.want(t, want)
	}
}

func TestLastStatesWithNoHashAndNoEarlierSnapshotAreHeldToEachOther(t *testing.T) {
	for drift, want := range map[string]string{"": "agree", "n=99": "undecided"} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		run(5, "n+1", a, b)
		b.secretly(drift)
		for _, replica := range p.actors {
			delete(replica.records[0]["whole"].(object), "state")
			delete(replica.log("check", "")["whole"].(object), "hash")
		}
		p.want(t, want)
	}
}
