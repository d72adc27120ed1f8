package verdict_test

import (
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// driftInFlight has b drift, and each replica check with an event of its own that the other has yet to get.
func driftInFlight(form string, whole bool) (p *play, deliver func()) {
	p, a, b := newPlay()
	a.whole, b.whole = whole, whole
	openEmpty(a, b)
	run(1, "title=7", a, b)
	run(3, "n+1", a, b)
	fromA, fromB := a.make("n+1"), b.make("n+1")
	b.secretly("title=8")
	a.log("check", form)
	b.log("check", form)
	return p, func() { a.apply(fromB); b.apply(fromA) }
}

func TestNoAgreementOverACheckThatFollowsAnEventInFlight(t *testing.T) {
	for _, c := range []struct {
		form  string
		whole bool
	}{{"state", false}, {"hash", false}, {"hash", true}} {
		synctest.Test(t, func(t *testing.T) {
			p, deliver := driftInFlight(c.form, c.whole)
			p.want(t, "undecided")

			src, sent := p.capture(), len(p.actors[0].records)
			src.SetTail(room, "a", source.Live)
			src.SetTail(room, "b", source.Live)
			deliver()
			time.AfterFunc(300*time.Millisecond, func() { p.captureMore(src, sent) })
			r := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
			if named := r.Culprit; named == nil || named.Kind != report.Drift || named.Replica != "b" {
				t.Errorf("%v: %s", c, gist(r))
			}
		})
	}
}

func TestChecksInFlightAgreeOnlyIfAllShowOneChange(t *testing.T) {
	for drifters, want := range map[int]string{2: "undecided", 3: "agree"} {
		p, a, b := newPlay()
		c := p.cast("c")
		openEmpty(a, b, c)
		run(1, "title=7", a, b, c)
		for i, replica := range p.actors {
			if replica.make("n+1"); i < drifters {
				replica.secretly("title=8")
			}
			replica.log("check", "state")
		}
		p.want(t, want)
	}
}

func TestAHealthyStoredRoomAgreesOverChecksInFlight(t *testing.T) {
	for _, form := range []string{"state", "hash"} {
		p, a, b := newPlay()
		a.secretly("w=5 x=5 y=5")
		b.secretly("w=5 x=5 y=5")
		run(3, "w+1", a, b)
		a.make("x+1")
		b.make("y+1")
		a.log("check", form)
		b.log("check", form)
		p.want(t, "agree")
	}
}

func TestNoAgreementOverACheckedReloadThatIsSpoiled(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	run(1, "title=7", a, b)
	a.make("n+1")
	b.make("n+1")
	b.secretly("title=8")
	b.log("restore", "state")
	checkAll(a, b)
	p.want(t, "undecided")
}

func TestTwoLostKeysAreNotOneChange(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	run(1, "x=1 y=1", a, b)
	for key, replica := range map[string]*actor{"x": a, "y": b} {
		replica.make("n+1")
		delete(replica.state, key)
		replica.log("check", "state")
	}
	p.want(t, "undecided")
}

func TestNoAgreementOverFirstChecksThatShowTwoStoredStates(t *testing.T) {
	for _, form := range []string{"state", "hash"} {
		for _, drift := range []string{"price=99", "x=6", "new=1"} {
			p, a, b := newPlay()
			a.secretly("w=5 x=5 y=5 price=10")
			b.secretly("w=5 x=5 y=5 price=10")
			run(3, "w+1", a, b)
			b.secretly(drift)
			a.make("x+1")
			b.make("y+1")
			a.log("check", form)
			b.log("check", form)
			p.want(t, "undecided")
		}
	}
}

func TestAHealthyStoredRoomAgreesOverSeveralEventsInFlight(t *testing.T) {
	for _, form := range []string{"state", "hash"} {
		p, a, b := newPlay()
		a.secretly("w=5 x=5 y=5 z=5")
		b.secretly("w=5 x=5 y=5 z=5")
		run(1, "w+1", a, b)
		run(2, "z+1", a, b)
		a.make("x+1")
		a.make("x+1")
		b.make("y+1 new=1")
		a.log("check", form)
		b.log("check", form)
		b.make("y+1")
		p.want(t, "agree")
	}
}
