package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestLoadsThatMigrateCostNoMoreThanTheirSquare(t *testing.T) {
	cost := func(loads int) float64 {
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
		src, q := p.capture(), verdict.Query{Reducer: p.reducer()}
		var got string
		allocations := testing.AllocsPerRun(1, func() { got = answer(ask(t, src, q)) })
		Equal(t, "a drift", strings.HasPrefix(got, "drift on guest-0 [title]"), true)
		if q.Oracle = loads < 30; q.Oracle {
			Equal(t, "the answer", got, answer(ask(t, src, q)))
		}
		return allocations
	}
	if few, many := cost(25), cost(100); many > 16*few {
		t.Errorf("25 loads take %v allocations, and 100 take %v", few, many)
	}
}

func TestAnUntilReadsNoOldHolesAgain(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	for range 40 {
		a.makeAs("u", "ping")
		run(800, "n+1", a, b)
	}
	src := p.capture()
	q := verdict.Query{Reducer: p.reducer(), Until: at("b:31990")}
	unswept := ask(t, src, q).BytesRead
	p.sweep(t, src)
	if swept := ask(t, src, q).BytesRead; swept > unswept/4 {
		t.Errorf("it reads %d bytes, and %d with no marks", swept, unswept)
	}
}
