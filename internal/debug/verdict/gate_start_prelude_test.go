package verdict_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

func TestNoDistanceHidesHowALogBegan(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after func(a, b *actor)
		want          string
	}{
		"both find a value that neither wrote": {
			before: func(a, b *actor) { a.secretly("x+1"); b.secretly("x+1") },
			after:  func(a, b *actor) { run(1, "x+1", a, b) },
			want:   "earlier",
		},
		"and then give their hashes": {
			before: func(a, b *actor) { a.secretly("x+1"); b.secretly("x+1") },
			after:  func(a, b *actor) { run(1, "x+1", a, b); checkAll(a, b) },
			want:   "agree",
		},
		"such a value puts a skip in doubt": {
			before: func(a, b *actor) { a.secretly("x+1"); b.secretly("x+1"); run(1, "n+1", a, b); a.make("cold=1") },
			after:  func(a, b *actor) { run(1, "x+1", a, b) },
			want:   "earlier; suspect skipped a:1 on b [cold]",
		},
		"an event from before the log is no skip": {
			before: func(a, b *actor) { b.apply(a.make("n+1")); a.make("x+1"); b.secretly("x+1") },
			after:  func(_, b *actor) { b.make("x+1") },
			want:   "earlier; suspect skipped a:2 on b [x]",
		},
		"a first check proves a skip": {
			before: func(a, _ *actor) { a.make("x+1") },
			after:  func(_, b *actor) { b.log("check", "hash") },
			want:   "skipped a:1 on b [x]",
		},
		"nothing proves it": {
			before: func(a, _ *actor) { a.make("x+1") },
			after:  func(_, _ *actor) {},
			want:   "earlier; suspect skipped a:1 on b [x]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, distance := range []int{3, 4200} {
				p, a, b := newPlay()
				c.before(a, b)
				run(distance, "n+1", a, b)
				c.after(a, b)
				synctest.Test(t, func(t *testing.T) { p.wantDoubts(t, c.want) }) // the sweeper may wait out a hole's grace
			}
		})
	}
}

func TestTheSweeperSparesAQueryTheSearchForAnUnwrittenValue(t *testing.T) {
	t.Parallel()
	p, a, b := newPlay()
	a.secretly("stored+1")
	b.secretly("stored+1")
	run(1, "written+1", a, b)
	src, q := p.capture(), verdict.Query{Reducer: p.reducer()}
	sweeper := visit.NewSweeper(src, src, p.reducer())
	grow := func(events int, payload string) {
		past := len(a.records)
		run(events, payload, a, b)
		p.captureMore(src, past)
	}
	for i := range 60 {
		grow(499, "n+1")
		grow(1, fmt.Sprint("k", i, "+1"))
		sweep(t, sweeper)
	}
	for _, payload := range []string{"written+1", "k0+1", "k30+1", "k55+1"} {
		grow(1, payload)
	}
	swept := ask(t, src, q)
	Equal(t, "a key that the logs wrote", doubts(swept), "agree")
	grow(1, "stored+1")
	Equal(t, "one that they didn't", doubts(ask(t, src, q)), "earlier")
	grow(3000, "n+1")
	sweep(t, visit.NewSweeper(src, src, p.reducer()))
	Equal(t, "once another sweeper has stored that", doubts(ask(t, src, q)), "earlier")
	src.DropMarks(room, func(m source.Mark) bool { return strings.HasPrefix(m.Key, "k/") })
	unaided := ask(t, src, q)
	Equal(t, "with the sweeper's index lost", doubts(unaided), "earlier")
	if swept.BytesRead > unaided.BytesRead/3 {
		t.Errorf("it read %d bytes, and %d without the index", swept.BytesRead, unaided.BytesRead)
	}
}
