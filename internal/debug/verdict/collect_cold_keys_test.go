package verdict_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestAColdKeysDriftPastRetentionIsNamedAfterEqualHashes(t *testing.T) {
	t.Parallel()
	drift := func(p *play) { p.actors[0].secretly("cold=9") }
	check := func(p *play) { checkAll(p.actors...) }
	checkOn := func(i int) func(*play) { return func(p *play) { checkAll(p.actors[i]) } }
	event := func(payload string) func(*play) {
		return func(p *play) { run(1, payload, p.actors[0], p.actors[1:]...) }
	}
	use, work := event("cold+1"), event("n+1")
	type steps = []func(*play)
	for name, c := range map[string]struct {
		replicas int
		steps    steps
		want     string
	}{
		"two against one":       {3, steps{check, drift, use}, "drift on a [cold] between [42 43] [drift shared_fault]"},
		"one against one":       {2, steps{check, drift, use}, "drift [cold] between [42 43] []"},
		"its next check":        {2, steps{check, drift, use, checkOn(0)}, "drift on a [cold] between [42 43] []"},
		"the other's check":     {2, steps{check, drift, use, checkOn(1)}, "drift on a [cold] between [42 43] []"},
		"a check on each":       {3, steps{check, drift, use, check}, "drift on a [cold] between [42 43] []"},
		"checks at other cuts":  {2, steps{checkOn(0), work, checkOn(1), work, drift, use}, "drift [cold] between [43 45] []"},
		"it is overwritten":     {3, steps{check, drift, event("cold=2"), check}, "drift on a [cold] between [42 43] healed []"},
		"no hash came before":   {3, steps{drift, use}, "expired"},
		"it preceded the check": {3, steps{drift, check, use}, "expired"},
	} {
		for _, swept := range []string{"never", "before the expiry", "after it"} {
			p, _, _ := newPlay()
			if c.replicas == 3 {
				p.cast("c")
			}
			event("cold=1")(p)
			run(40, "n+1", p.actors[0], p.actors[1:]...)
			for _, step := range c.steps {
				step(p)
			}
			src := p.capture()
			if swept == "before the expiry" {
				p.sweep(t, src)
			}
			for _, each := range p.actors {
				src.Expire(room, each.name, 16)
			}
			if swept == "after it" {
				Equal(t, name+": it is listed", len(p.sweep(t, src).Splits) > 0, c.want != "expired")
			}
			for _, exhaustive := range []bool{false, true} {
				report := ask(t, src, verdict.Query{Reducer: p.reducer(), Exhaustive: exhaustive})
				got := gist(report)
				if report.Culprit != nil {
					got += fmt.Sprint(" ", report.Culprit.Readings)
				}
				Equal(t, name+", swept "+swept, got, c.want)
			}
		}
	}
}

// The overwritten drift leaves its trace in the running hashes, and only marks or a check tell that from an older difference.
func TestAColdDriftThatHealedUncheckedIsALead(t *testing.T) {
	p, a, b := newPlay()
	run(1, "cold=1", a, b)
	run(40, "n+1", a, b)
	checkAll(a, b)
	a.secretly("cold=9")
	run(1, "cold=2", a, b)
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	Equal(t, "the answer", doubts(ask(t, src, verdict.Query{Reducer: p.reducer()})), "expired; lead drift [cold] between [42 43] healed")
}

// Either replica may have drifted, so the damage may have left with the one that did.
func TestAColdDriftThatConvictsNobodyNeedsBothSidesToLast(t *testing.T) {
	for _, members := range [][]string{{"a"}, {"b"}, {"a", "b"}} {
		p, a, b := newPlay()
		run(1, "cold=1", a, b)
		run(40, "n+1", a, b)
		checkAll(a, b)
		a.secretly("cold=9")
		run(1, "cold+1", a, b)
		src := p.capture()
		src.SetMembers(room, members...)
		src.Expire(room, "a", 16)
		src.Expire(room, "b", 16)
		r := ask(t, src, verdict.Query{Reducer: p.reducer(), Replicas: []string{"a", "b"}})
		Equal(t, fmt.Sprint("it lasts among ", members), r.Culprit.Healed == report.Unhealed, len(members) == 2)
	}
}

// Replicas check, restart and lag at random, and one drifts on a key whose last write expires.
func TestAColdDriftPastRetentionNamesNoSoundReplica(t *testing.T) {
	t.Parallel()
	const rooms = 150
	named := 0
	for seed := range uint64(rooms) {
		p, drifter := newColdRoom(rand.New(rand.NewPCG(seed, 0)))
		splits := map[string]bool{}
		for _, sweptFirst := range []bool{false, true} {
			src := p.capture()
			src.SetMembers(room, namesOf(p.actors)...)
			if sweptFirst {
				p.sweep(t, src)
			}
			for _, each := range p.actors {
				src.Expire(room, each.name, 16)
			}
			r := ask(t, src, verdict.Query{Reducer: p.reducer()})
			what := fmt.Sprint("seed ", seed, " gives ", doubts(r))
			for _, c := range splitsIn(r) {
				Equal(t, what+", which is real", c.Kind == report.Drift && cmp.Or(c.Replica, drifter.name) == drifter.name, true)
			}
			if r.Outcome == report.Refused {
				continue
			}
			differ := slices.ContainsFunc(p.actors, func(a *actor) bool { return a.hash() != drifter.hash() })
			mayLast := slices.ContainsFunc(splitsIn(r), func(c *report.Culprit) bool { return c.Healed != report.Healed })
			lasts := slices.ContainsFunc(splitsIn(r), func(c *report.Culprit) bool { return c.Healed == report.Unhealed })
			Equal(t, what+", which fits the ends", differ && mayLast || !differ && !lasts, true)
			splits[gist(r)] = true
		}
		Equal(t, fmt.Sprint("seed ", seed, " has one answer in ", splits), len(splits) <= 1, true)
		named += len(splits)
	}
	Equal(t, fmt.Sprint(named, " answers are most"), named > rooms/2, true)
}

func newColdRoom(r *rand.Rand) (p *play, drifter *actor) {
	p, _, _ = newPlay()
	for i := range r.IntN(3) {
		p.cast(string(rune('c' + i)))
	}
	run(1, "cold=1", p.actors[0], p.actors[1:]...)
	run(20, "n+1", p.actors[0], p.actors[1:]...)
	waiting, events := map[*actor][]deed{}, 0
	deliver := func(a *actor) {
		a.apply(waiting[a]...)
		waiting[a] = nil
	}
	send := func(payload string) {
		events++
		for _, a := range p.actors {
			waiting[a] = append(waiting[a], deed{id: history.ID{Origin: "u", Seq: uint64(events)}, payload: payload})
		}
	}
	work := func() {
		for range r.IntN(30) {
			switch a := p.actors[r.IntN(len(p.actors))]; r.IntN(8) {
			case 0:
				a.restores(a, "", "hash", true)
			case 1:
				send("n+1")
			case 2, 3, 4:
				deliver(a)
			default:
				checkAll(a)
			}
		}
	}
	work()
	drifter = p.actors[r.IntN(len(p.actors))]
	drifter.secretly("cold=9")
	send([]string{"cold+1", "cold=2"}[r.IntN(2)])
	if r.IntN(3) > 0 {
		deliver(drifter)
	}
	work()
	for _, a := range p.actors {
		deliver(a)
	}
	return p, drifter
}

// Limit: A drift of a key whose last write has expired is refused as `expired`, unless checks show that the replicas had one state
// before it. What to do: log a `check` on each replica.
func TestAColdDriftThatNoHashPrecedesHasTheRecordsOfAnExpiredOne(t *testing.T) {
	var twins []string
	for _, eventsBefore := range []int{1, 39} {
		p, a, b := newPlay()
		run(1, "cold=1", a, b)
		run(eventsBefore, "n+1", a, b)
		a.secretly("cold=9")
		run(40-eventsBefore, "n+1", a, b)
		run(1, "cold+1", a, b)
		src := p.capture()
		src.Expire(room, "a", 16)
		src.Expire(room, "b", 16)
		twins = append(twins, retainedIn(t, src))
		refused := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", gist(refused), "expired")
		Equal(t, "its words", refused.Detail, `replicas "a" and "b" aren't known to be equal where the range begins, on key "cold"`)
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

// No earlier record gives the key, so the pass can't take the event's find out of what the check's hash shows.
// The logs end at any cuts, with events in flight, and replica c has never logged a check.
func TestACheckThatShowsAColdDriftAgainIsNoSecondSplit(t *testing.T) {
	t.Parallel()
	for _, resyncs := range []bool{true, false} {
		for delivered := range 1 << 6 {
			p, a, b := newPlay()
			c := p.cast("c")
			run(1, "cold=1", a, b, c)
			beginCapture(a, b, c)
			for _, each := range p.actors {
				each.log("restore", "hash")
			}
			b.secretly("cold=9")
			run(1, "cold+1", a, b, c)
			a.log("check", "hash")
			b.log("check", "hash")
			want := "drift on b [cold] between [1 2]"
			if resyncs {
				b.restores(a, "", "hash", true)
				want += " healed"
			}
			run(1, "cold+1", a, b, c)
			inFlight := []deed{a.make("x=1"), b.make("y=1"), c.make("z=1")}
			for i := range 6 {
				if maker := i / 2; delivered>>i&1 == 1 {
					p.actors[(maker+1+i%2)%3].apply(inFlight[maker])
				}
			}
			got := gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}))
			Equal(t, fmt.Sprintf("resync %v, deliveries %06b", resyncs, delivered), got, want)
		}
	}
}
