package verdict_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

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
