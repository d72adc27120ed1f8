package verdict_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

func TestOpenBugAClockThatStepsTwiceLeavesAParentItsGrace(t *testing.T) {
	OpenBug(t, "two-clock-steps-turn-a-late-parent-into-a-skip")
	synctest.Test(t, func(t *testing.T) {
		p, a, b := newPlay()
		openEmpty(a, b)
		parent := a.make("k+1")
		run(3, "n+1", a, b)
		for i, ahead := range []time.Duration{0, 0, 15 * time.Second, 30 * time.Second} {
			b.records[i]["time"] = time.Now().Add(ahead)
		}
		src := p.capture()
		src.SetTail(room, "b", source.Live)
		time.AfterFunc(3*time.Second, func() {
			b.apply(parent)
			p.actors = []*actor{b}
			p.captureMore(src, 4)
			src.SetTail(room, "b", source.Live)
		})
		Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
	})
}

func TestOpenBugLoadsThatMigrateCostLessThanTheirSquare(t *testing.T) {
	OpenBug(t, "loads-that-migrate-take-bisect-minutes")
	cost := func(loads int) time.Duration {
		p, host, _ := newPlay()
		p.actors = p.actors[:1]
		openEmpty(host)
		past := []deed{host.make("title=1")}
		for n := range loads {
			guest := p.cast(fmt.Sprint("guest-", n))
			guest.apply(past...)
			beginCapture(guest)
			host.log("check", "state")
			guest.secretly("title=2")
			guest.log("restore", "state")["from"] = object{"replica": "a", "pos": len(host.records), "hash": host.hash()}
			past = append(past, host.make("n+1"), host.make("n+1"))
			guest.apply(past[len(past)-2:]...)
			guest.log("check", "state")
		}
		src, began := p.capture(), time.Now()
		Equal(t, "the outcome", ask(t, src, verdict.Query{Reducer: p.reducer()}).Outcome, verdict.Split)
		return time.Since(began)
	}
	if few, many := cost(25), cost(100); many > 16*few {
		t.Errorf("25 loads take %v, and 100 take %v", few, many)
	}
}
