package verdict_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// sealedAfter says that b's run was sealed at a position, and a later one follows.
type sealedAfter struct {
	*memory.Source
	seals []history.Pos
}

func (s sealedAfter) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	head.Logs[1].Seals = s.seals
	return head, err
}

func (s sealedAfter) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

// holeBeforeASeal has b go on without a:1 for some time by its own clock, through position 7.
func holeBeforeASeal(lasted time.Duration) (p *play, a, b *actor) {
	p, a, b = newPlay()
	run(5, "k+1", a, b)
	a.make("k+1")
	b.apply(a.make("j+1"), a.make("j+1"))
	logged := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	b.records[5]["time"], b.records[6]["time"] = logged, logged.Add(lasted)
	return p, a, b
}

func failOver(a, b *actor) { b.loads(*a, len(a.records)) }

func listsTheHole(swept visit.Swept) bool {
	return slices.ContainsFunc(swept.Splits, func(c *report.Culprit) bool { return c.ID != nil && c.ID.String() == "a:1" })
}

func TestAYoungHoleAtASealIsUndecidedAfterAFailover(t *testing.T) {
	const named, doubted = "skipped a:1 on b [k]", "undecided; suspect skipped a:1 on b [k]"
	for name, c := range map[string]struct {
		then     func(a, b *actor)
		lasted   time.Duration
		steadily bool // in more than one step
		unsealed bool
		query    verdict.Query
		want     string
	}{
		"a failover":         {then: failOver, want: doubted + " healed"},
		"until the seal":     {then: failOver, query: verdict.Query{Until: at("b:7")}, want: doubted},
		"until the hole":     {then: failOver, query: verdict.Query{Until: at("b:6")}, want: doubted},
		"quickly until then": {then: failOver, query: verdict.Query{Until: at("b:7"), Quick: true}, want: doubted},
		"since before it":    {then: failOver, query: verdict.Query{Since: at("a:3")}, want: doubted + " healed"},
		"a later skip":       {then: func(a, b *actor) { failOver(a, b); a.make("k+1") }, want: doubted + " healed"},
		"the hole had aged":  {then: failOver, lasted: time.Minute, steadily: true, want: named + " healed"},
		"its clock stepped":  {then: failOver, lasted: time.Minute, want: doubted + " healed"},
		"not sealed":         {then: failOver, unsealed: true, want: named + " healed"},
		"its own later snapshot": {then: func(a, b *actor) {
			b.apply(a.make("j+1"))
			b.records = b.records[:7]
			b.log("restore", "state")
		}, want: named + " healing unknown"},
		"its own later snapshot, which says so": {then: func(a, b *actor) {
			b.log("restore", "state")["from"] = object{"replica": "b", "pos": 7}
		}, want: named},
	} {
		t.Run(name, func(t *testing.T) {
			p, a, b := holeBeforeASeal(time.Second + c.lasted)
			if c.steadily {
				p, a, b = newPlay()
				run(1, "k+1", a, b)
				a.make("k+1")
				for range 6 {
					b.apply(a.make("j+1"))
				}
				p.spaceOut(c.lasted / 5)
			}
			c.then(a, b)
			run(5, "n+1", a, b)
			src := sealedAfter{p.capture(), []history.Pos{7}}
			if c.query.Reducer = p.reducer(); c.unsealed {
				src.seals = nil
			}
			r := ask(t, src, c.query)
			Equal(t, "unswept", doubts(r), c.want)
			Equal(t, "it is listed", listsTheHole(sweep(t, visit.NewSweeper(src, src, p.reducer()))), r.Outcome == report.Split)
			Equal(t, "swept", doubts(ask(t, src, c.query)), c.want)
			c.query.Exhaustive = true
			Equal(t, "exhaustive", doubts(ask(t, src, c.query)), c.want)
		})
	}
}

// The log is idle, so only a sweeper can say how old the hole was at the seal. After the failover b skips another event, for good.
func TestASweepersWordOnAHoleCountsOnlyIfItWasGivenBeforeTheSeal(t *testing.T) {
	for idle, want := range map[time.Duration]string{
		time.Minute: "skipped a:1 on b [k] healed; lasting skipped a:4 on b [m]",
		time.Second: "undecided; suspect skipped a:1 on b [k] healed",
	} {
		synctest.Test(t, func(t *testing.T) {
			p, a, b := holeBeforeASeal(0)
			src := &sealedAfter{Source: p.capture()}
			sweeper := visit.NewSweeper(src, src, p.reducer())
			watch := func(tail source.Tail, rest time.Duration) (swept visit.Swept) {
				src.SetTail(room, "b", tail)
				for range 3 {
					swept = Must(sweeper.Sweep(t.Context(), room))
					time.Sleep(rest)
				}
				return swept
			}
			watch(source.Live, idle)
			watch(source.Sealed, time.Minute)
			failOver(a, b)
			a.make("m+1")
			run(5, "n+1", a, b)
			a.records[7], src.seals = nil, []history.Pos{7}
			p.captureMore(src.Source, 7)
			for _, tail := range []source.Tail{source.Live, source.Closed} {
				Equal(t, "it is listed", listsTheHole(watch(tail, time.Minute)), idle == time.Minute)
				Equal(t, "the answer", doubts(Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))), want)
			}
		})
	}
}

func TestQuickNamesNoYoungHoleAtTheEndOfASealedLog(t *testing.T) {
	p, _, _ := holeBeforeASeal(time.Second)
	src := p.capture()
	src.SetTail(room, "b", source.Sealed)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer(), Quick: true})), "gap")
}

func TestAnHeirsFastClockAgesNoHoleAtItsSeal(t *testing.T) {
	p, _, b := holeBeforeASeal(time.Second)
	heir := p.cast("b2")
	heir.loads(*b, len(b.records))
	heir.records[0]["time"] = time.Date(2026, 1, 1, 1, 0, 0, 0, time.UTC)
	src := p.capture()
	src.SetTail(room, "b2", source.Sealed)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "gap")
}
