package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// loadAndUnload has a new replica load what another holds, exchange two events with it, and leave.
func loadAndUnload(p *play, stays *actor) *actor {
	stays.log("check", "hash")
	guest := p.cast(fmt.Sprint("guest", len(p.actors)))
	guest.loads(*stays, len(stays.records))
	run(1, "n+1", guest, stays)
	run(1, "n+1", stays, guest)
	guest.log("check", "hash")
	return guest
}

// Each pair of the replicas that had left was judged on all the events since, and listed as behind by a search of all.
func TestReplicasThatLoadARoomInTurnTakeNoWorkByTheirCube(t *testing.T) {
	const loads, kilobytesEach = 200, 800 // about three times the need
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	for range loads {
		loadAndUnload(p, a)
	}
	last := loadAndUnload(p, a)
	a.botch(last.make("n+1"), "n+2")
	src, before := p.capture(), bytesAllocated()
	report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
	if each := (bytesAllocated() - before) / 1000 / loads; each > kilobytesEach {
		t.Errorf("it took %d kB for each load", each)
	}
	Equal(t, "the answer", gist(report), "misapplied "+last.name+":1 on a [n]")
	Equal(t, "the replicas that are behind", len(report.Behind), loads+1)
	Equal(t, "the first that b lacks", report.Behind[0].First.String(), "kim:2")
}

func TestASweeperThatKeepsUpEndsTheLanesOfReplicasThatHaveLeft(t *testing.T) {
	const loads = 40
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	src := p.capture()
	sweeper, examined := visit.NewSweeper(src, src, p.reducer()), int64(0)
	for range loads {
		captureNews(p, src, func() { loadAndUnload(p, a) })
		src.SetTail(room, "a", source.Live)
		examined += sweep(t, sweeper).Examined
	}
	if examined < loads {
		t.Errorf("it has examined %d events of %d, and the rest wait for replicas that have left", examined, 2*loads+1)
	}
}

// captureNews adds the records that some steps make.
func captureNews(p *play, src *memory.Source, steps func()) {
	for _, a := range p.actors {
		clear(a.records)
	}
	steps()
	p.captureMore(src, 0)
}

// sweptPastAHealedDrift is a room in which only the marks still know of a drift, and a way to go on and sweep.
func sweptPastAHealedDrift(t *testing.T) (*play, *actor, *actor, *memory.Source, func(func())) {
	p, a, b := newPlay()
	run(1, "k=1", a, b)
	a.secretly("k=7")
	run(1, "k=2", a, b)
	run(40, "n+1", a, b)
	src := p.capture()
	sweeper := visit.NewSweeper(src, src, p.reducer())
	step := func(steps func()) {
		captureNews(p, src, steps)
		src.SetTail(room, "a", source.Live)
		src.SetTail(room, "b", source.Live)
		Equal(t, "what the sweeper says of equal replicas", sweep(t, sweeper).Unexplained, "")
	}
	step(func() {})
	src.Expire(room, "a", 32)
	src.Expire(room, "b", 32)
	return p, a, b, src, step
}

func TestEqualReplicasAreNotListedWhenAReturnCostsTheMarks(t *testing.T) {
	for loads, want := range map[int]string{6: "agree", 11: "expired"} {
		p, a, b, src, step := sweptPastAHealedDrift(t)
		var guests []*actor
		var deeds []deed
		add := func(to ...*actor) {
			deeds = append(deeds, a.make("n+1"))
			for _, other := range to {
				other.apply(deeds[len(deeds)-1])
			}
		}
		for range loads {
			step(func() {
				b.log("check", "hash")
				guest := p.cast(fmt.Sprint("guest", len(guests)))
				guest.loads(*b, len(b.records))
				add(b, guest)
				add(b)
				guests = append(guests, guest)
			})
		}
		step(func() { guests[0].apply(deeds[1:]...) })
		Equal(t, fmt.Sprint("the answer after ", loads, " loads"), gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), want)
		step(func() {
			for i := 1; i < loads; i++ {
				guests[i].apply(deeds[2*i+1:]...)
			}
			checkAll(p.actors...)
		})
		Equal(t, "after a check on each at the same events", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
	}
}

func TestEqualReplicasAreNotListedWhenAnEarlyJoinerCostsTheMarks(t *testing.T) {
	for early, want := range map[bool]string{false: "agree", true: "expired"} {
		p, a, b, src, step := sweptPastAHealedDrift(t)
		guest := p.cast("guest")
		steps := []func(){func() { b.log("check", "hash") }, func() { guest.loads(*b, 43) }}
		if early {
			slices.Reverse(steps)
		}
		for _, next := range append(steps, func() { run(1, "n+1", a, b, guest) }) {
			step(next)
		}
		Equal(t, fmt.Sprint("the answer, with the joiner first: ", early), gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), want)
		step(func() { checkAll(a, b, guest) })
		Equal(t, "after a check on each", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
	}
}
