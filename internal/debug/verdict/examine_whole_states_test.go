package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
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
	Equal(t, "the answer", twoPayloadsWithNoSnapshot().readings(t), "content a:1 [*] [content disputed]")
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

func TestTwoTextsOfALastStateAgreeOnlyIfItsHashIgnoresTheDifference(t *testing.T) {
	for tags, want := range map[string]string{"a set": "agree", "a list": "undecided", "overwritten": "undecided"} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		run(5, "n+1", a, b)
		for replica, order := range map[*actor][]int{a: {1, 2}, b: {2, 1}} {
			delete(replica.records[0]["whole"].(object), "state")
			replica.log("check", "")["whole"] = object{"state": object{"tags": order}}
		}
		p.want(t, want, verdict.Query{Reducer: reducer.Func(tags, func(_ reducer.Event, keys reducer.State) error {
			if tags == "overwritten" {
				keys.Set(history.WholeKey, []byte(`{"tags":[1,2]}`))
			}
			if keys.Set("hash", keys.Get(history.WholeKey)); tags == "a set" {
				keys.Set("hash", []byte(`"1 and 2"`))
			}
			return nil
		})})
	}
}

func TestNoLaterFaultIsNamedOverAnEventThatNoSnapshotPrecedes(t *testing.T) {
	for _, later := range []string{"skip", "drift"} {
		t.Run(later, func(t *testing.T) {
			p, a, b := newPlay()
			a.whole, b.whole = true, true
			run(5, "n+1", a, b)
			first, second, third := a.make("i+1"), a.make("k=1"), a.make("j+1")
			a.apply(b.make("k=2"))
			if b.botch(first, "i+2"); later == "drift" {
				b.secretly("z=1")
				b.apply(second)
			}
			b.apply(third)
			answer := func() string { return gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})) }
			Equal(t, "with the first snapshots", answer(), "misapplied a:1 on b [*]")
			for _, replica := range p.actors {
				delete(replica.records[0]["whole"].(object), "state")
			}
			Equal(t, "without them", answer(), "undecided")
		})
	}
}

func TestAWholeStateWithOnlyACheckIsCompared(t *testing.T) {
	for _, peerChecks := range []bool{false, true} {
		for drift, want := range map[string]string{"": "agree", "k=9": "earlier"} {
			p, a, b := newPlay()
			c := p.cast("c")
			a.whole, b.whole, c.whole = true, true, true
			b.secretly(drift)
			if b.log("check", ""); peerChecks {
				checkAll(a, c)
			} else {
				run(2, "n+1", a, c)
			}
			p.want(t, want)
		}
	}
}
