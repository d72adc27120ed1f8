package verdict_test

import (
	"maps"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

func TestAResyncFromTheDriftedReplicaBringsNoAgreement(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	run(1, "k+1", a, b)
	b.secretly("k=77")
	run(2, "n+1", a, b)
	snapshot := *b
	snapshot.state, snapshot.cut = maps.Clone(b.state), maps.Clone(b.cut)
	since := b.makeAs("kim", "n+1")
	a.apply(since)
	a.log("check", "state")
	a.restores(&snapshot, "", "state", true)
	a.apply(since)
	run(1, "k+1", a, b)
	a.log("check", "state")
	b.log("check", "state")
	p.want(t, "undecided")
	run(2100, "n+1", a, b) // out of the backstop's reach
	p.want(t, "undecided")
}

func TestAMergeOfEventsThatCancelNamesNoSkip(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.make("k+5"))
	own, merged, later := b.make("n+1"), []deed{a.make("k+1"), a.make("k+-1")}, a.make("v+1")
	a.apply(own)
	b.apply(merged...)
	b.records = b.records[:2]
	b.log("restore", "state")
	b.apply(later, a.make("k+1"))
	p.want(t, "undecided")
}

func TestAPageNamesNoLoaderOfASnapshotThatClaimsASkip(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	run(1, "k+1", a, b, c)
	run(1, "k+1", a, c)
	b.cut["kim"] = 2
	b.log("check", "state")
	c.restores(b, "", "state", false)
	run(1, "n+1", a, b, c)
	run(1, "k+1", a, b, c)
	report := ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), States: []history.Place{a.end(), c.end()}})
	Equal(t, "the replica of "+gist(report), report.Culprit.Replica, "")
}

func TestAResyncOfALateLogBringsNoAgreementOverItsRepeat(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.makeAs("left", "n+1"))
	run(1, "n+1", a, b)
	beginCapture(a, b)
	a.log("restore", "state")
	run(3, "n+1", a, b)
	twice := a.makeAs("kim", "k+1")
	b.apply(twice, twice)
	run(3, "k+1", a, b)
	a.log("check", "state")
	b.restores(a, "", "state", true)
	run(2100, "n+1", a, b) // out of the backstop's reach
	p.want(t, "earlier")
}

func TestAResyncFromBeforeASkipBringsNoAgreement(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	skipped, child := a.make("k+1"), a.make("n+1")
	b.apply(child)
	b.log("check", "state")
	last := a.make("n+1")
	b.apply(last)
	b.state, b.cut = reducer.Map{}, map[string]uint64{}
	b.log("restore", "state")["from"] = object{"replica": "a", "pos": 1}
	b.apply(skipped, child, last)
	for i, line := range b.records {
		line["time"] = time.Unix(int64(600*(i+1)), 0)
	}
	p.want(t, "undecided")
	run(2100, "n+1", a, b) // out of the backstop's reach
	p.want(t, "undecided")
}

// The hole lasts six steps before b's move, and six after it. Its cuts own up to that, so no hash contradicts another.
func TestAHoleIsTimedAlongItsLineageForEveryQuestion(t *testing.T) {
	for _, next := range []string{"", "b", "b2"} {
		for step, want := range map[time.Duration]string{time.Second: "undecided", time.Second / 2: "agree"} {
			p, a, b := newPlay()
			openEmpty(a, b)
			stored, hole := a.frozen(), [][]string{{"kim:1", "kim:1"}}
			events := []deed{a.makeAs("kim", "k+1")}
			goOn := func() {
				for range 6 {
					events = append(events, a.makeAs("kim", "n+1"))
					b.apply(events[len(events)-1])
				}
			}
			goOn()
			early := p.page(a, b)
			if next != "" {
				b.log("check", "state")["except"] = hole
				former := b.frozen()
				if next != b.name {
					b = p.cast(next)
				}
				b.loads(former, len(former.records))["except"] = hole
			}
			goOn()
			late := p.page(a, b)
			b.loads(stored, 1)
			b.apply(events...)
			p.spaceOut(step)
			for _, q := range []verdict.Query{{}, early, late, {Until: at("b:4")}} {
				p.want(t, want, q)
			}
		}
	}
}

// Replica a has a hole for one step, and then resyncs twice from b, which joined long before.
func TestAHoleIsNotTimedAlongALineageThatLeftBeforeIt(t *testing.T) {
	for reopensFor, want := range map[int]string{0: "agree", 15: "undecided"} {
		p, a, b := newPlay()
		openEmpty(a)
		a.makeAs("kim", "n+1")
		b.loads(a.frozen(), len(a.records))
		for range 15 {
			b.apply(a.makeAs("kim", "n+1"))
		}
		stored := b.frozen()
		events := []deed{b.makeAs("kim", "k+1"), b.makeAs("kim", "n+1")}
		a.apply(events[1])
		a.loads(stored, len(stored.records))
		for i := range reopensFor {
			a.apply(events[i+1])
			events = append(events, b.makeAs("kim", "n+1"))
		}
		a.loads(stored, len(stored.records))
		a.apply(events...)
		p.spaceOut(time.Second)
		p.want(t, want)
	}
}

func TestOwnHashesAreComparedOnceASkipHasExpired(t *testing.T) {
	p, a, b := newPlay()
	a.make("k=1")
	b.apply(a.make("k=2"))
	for _, unrecorded := range []string{"", "drifted"} {
		run(40, "n+1", a, b)
		a.own("h")
		b.own("h%s", unrecorded)
	}
	run(2100, "n+1", a, b) // out of the backstop's reach
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "drift [] between [41 81]")
}
