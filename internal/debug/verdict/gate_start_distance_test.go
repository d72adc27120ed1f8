package verdict_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// Each room has one record that puts its split in doubt. It lies near the rest, or thousands of events away.
func TestNoDistanceHidesADoubt(t *testing.T) {
	t.Parallel()
	for name, room := range map[string]func(p *play, a, b *actor, distance int) (want string){
		"a value that neither wrote puts a drift from the empty state in doubt": func(_ *play, a, b *actor, distance int) string {
			a.secretly("x+1")
			b.secretly("x+1 k+5")
			run(1, "n+1", a, b)
			run(1, "k+1", a, b)
			run(distance, "n+1", a, b)
			run(1, "x+1", a, b)
			return "earlier; suspect drift on b [k] between [0 2]"
		},
		"a late log finds a lacked ancestor's key absent": func(_ *play, a, b *actor, distance int) string {
			b.apply(a.make("x+1"))
			a.make("k+1")
			beginCapture(b)
			run(1, "x+1", a, b)
			run(60, "n+1", a, b)
			b.botch(a.makeAs("kim", "y+1"), "y+2")
			run(distance, "n+1", a, b)
			b.make("k+1")
			return "earlier; lead misapplied kim:62 on b [y]"
		},
		"a redelivery is the first to find a value": func(_ *play, a, b *actor, distance int) string {
			parent, child := a.make("k+1"), a.make("k+2")
			b.apply(parent, child)
			beginCapture(b)
			run(distance, "n+1", a, b)
			b.botch(parent, "k+0")
			b.botch(child, "k+0")
			return fmt.Sprintf("earlier; suspect drift on b [k] between [0 %d] healed", distance+1)
		},
		"the event that left a value comes again long afterwards": func(p *play, a, b *actor, distance int) string {
			first := b.make("k<5")
			beginCapture(b)
			run(1, "n+1", a, b)
			run(1, "k+1", a, b)
			run(distance, "n+1", a, b)
			a.apply(first)
			b.apply(first)
			p.spaceOut(time.Second)
			return "earlier; suspect drift on b [k] between [0 2]"
		},
		"an event that the other side gets later would make the two equal before a skip": func(_ *play, a, b *actor, distance int) string {
			b.apply(a.makeAs("v", "k+5"))
			parent, child := a.make("k+2"), a.make("k+1")
			undoing := b.makeAs("u", "k+-1")
			b.apply(child)
			beginCapture(b)
			a.records = a.records[1:]
			b.apply(parent)
			run(1, "k+1", a, b)
			run(distance, "n+1", a, b)
			a.apply(undoing)
			return "earlier; suspect skipped a:2 on b [k] healing unknown"
		},
		"those who outvote a replica show a drift": func(p *play, a, b *actor, distance int) string {
			c := p.cast("c")
			run(1, "k+1", a, b, c)
			run(distance, "n+1", a, b, c)
			a.own("old")
			b.own("old")
			c.own("old")
			a.secretly("k+5")
			b.secretly("k+5")
			run(1, "n+1", a, b, c)
			a.own("new")
			b.own("new")
			c.own("old")
			run(distance, "n+1", a, b, c)
			run(1, "k+1", a, b)
			return fmt.Sprintf("undecided; suspect drift on c [] between [%d %d]", distance+1, distance+2)
		},
	} {
		for _, distance := range []int{3, 4200} {
			t.Run(fmt.Sprint(name, "/", distance), func(t *testing.T) {
				p, a, b := newPlay()
				p.wantDoubts(t, room(p, a, b, distance))
			})
		}
	}
}

func TestASweptRoomThatBeganEmptyIsNotReadWholeForSignsOfALateStart(t *testing.T) {
	t.Parallel()
	for want, fault := range map[string]func(a, b *actor){
		"skipped a:1 on b [cold]":                              func(a, _ *actor) { a.make("cold=1") },
		"earlier; suspect drift on b [cold] between [0 15001]": func(a, b *actor) { b.secretly("cold=1"); run(1, "cold+1", a, b) },
	} {
		p, a, b := newPlay()
		run(15000, "n+1", a, b)
		fault(a, b)
		run(30000, "n+1", a, b)
		p.spaceOut(time.Second)
		src := p.capture()
		unswept := ask(t, src, verdict.Query{Reducer: p.reducer()})
		p.sweep(t, src)
		swept := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "answer", doubts(swept), want)
		if swept.BytesRead > unswept.BytesRead/2 {
			t.Errorf("for %s it read %d bytes, and %d unswept", want, swept.BytesRead, unswept.BytesRead)
		}
	}
}
