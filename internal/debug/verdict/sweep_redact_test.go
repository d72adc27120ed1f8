package verdict_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/format/squeeze"
	"example.com/splitpoint/internal/lab/memory"
)

// ageing is a live room that is swept at each step.
type ageing struct {
	*testing.T
	p       *play
	a, b    *actor
	src     *memory.Source
	sweeper *visit.Sweeper
}

func newAgeing(t *testing.T, begin func(a, b *actor)) *ageing {
	r := &ageing{T: t}
	r.p, r.a, r.b = newPlay()
	begin(r.a, r.b)
	r.src = r.p.capture()
	r.restartSweeper()
	r.step(func() {})
	return r
}

func (r *ageing) restartSweeper() {
	r.sweeper = visit.NewSweeper(r.src, r.src, r.p.reducer())
	r.sweeper.Pace = 8
}

func (r *ageing) capture(steps func()) {
	captureNews(r.p, r.src, steps)
	r.src.SetTail(room, "a", source.Live)
	r.src.SetTail(room, "b", source.Live)
}

func (r *ageing) step(steps func()) {
	r.capture(steps)
	sweep(r.T, r.sweeper)
}

// outlive goes on until all the records so far have expired, and leaves several snapshots.
func (r *ageing) outlive() {
	for range 15 {
		r.step(func() { run(10, "n+1", r.a, r.b) })
	}
	for _, a := range r.p.actors {
		r.src.Expire(room, a.name, history.Pos(len(a.records)-100))
	}
	r.step(func() { run(1, "n+1", r.a, r.b) })
}

func (r *ageing) marks() (all []source.Mark) {
	r.src.DropMarks(room, func(m source.Mark) bool {
		if len(m.Value) > 0 {
			all = append(all, m)
		}
		return false
	})
	return all
}

// holders lists the marks that hold some text.
func (r *ageing) holders(text string) (keys []string) {
	for _, m := range r.marks() {
		if bytes.Contains(Must(squeeze.Expand(nil, m.Value[1:], 1<<30)), []byte(text)) {
			keys = append(keys, m.Key)
		}
	}
	return keys
}

func (r *ageing) answer(q verdict.Query) string {
	q.Reducer = r.p.reducer()
	return gist(ask(r.T, r.src, q))
}

// unseenDrift lasts, and leaves the running hashes equal. Once it has expired, only the marks prevent a false agreement.
func unseenDrift(a, b *actor) {
	run(1, "secret=5", a, b)
	a.secretly("secret=7")
	run(1, "secret<1", a, b)
}

func TestMarksKeepWhatExpiredRecordsShowedAndNotTheirContent(t *testing.T) {
	t.Parallel()
	botch := func(a, b *actor, key string) {
		d := a.makeAs("kim", "%s=1", key)
		b.botch(d, key+"=2")
	}
	for name, c := range map[string]struct {
		begin func(a, b *actor)
		want  string
	}{
		"a split that lasts": {func(a, b *actor) { botch(a, b, "secret") }, "expired"},
		"a drift that lasts": {unseenDrift, "expired"},
		"a drift that healed": {func(a, b *actor) {
			unseenDrift(a, b)
			run(1, "secret=2", a, b)
		}, "agree"},
		"pages of splits that healed": {func(a, b *actor) {
			for i := range 300 {
				botch(a, b, fmt.Sprint("secret", i))
				run(1, fmt.Sprint("secret", i, "=3"), a, b)
			}
		}, "agree"},
		"a repeat": {func(a, b *actor) {
			d := a.makeAs("kim", "secret+1")
			b.apply(d, d)
		}, "expired"},
		"an order": {func(a, b *actor) {
			x, y := a.make("secret=1"), b.make("secret=2")
			a.apply(y)
			b.apply(x)
		}, "expired"},
		"a fault that all share": {func(a, b *actor) {
			d := deed{id: history.ID{Origin: "joe", Seq: 1}, payload: "secret=1"}
			a.botch(d, "secret=2")
			b.botch(d, "secret=2")
		}, "agree"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newAgeing(t, c.begin)
			Equal(t, "some mark holds it at first", len(r.holders("secret")) > 0, true)
			for range 2 {
				r.outlive()
				Equal(t, "marks that hold it", strings.Join(r.holders("secret"), " "), "")
				Equal(t, "the answer", r.answer(verdict.Query{}), c.want)
				until := source.Bound{Replica: "a", Pos: history.Pos(len(r.a.records) - 40)}
				Equal(t, "the answer from a snapshot", r.answer(verdict.Query{Until: until}), c.want)
				r.restartSweeper()
			}
		})
	}
}

func TestAVeiledKeyIsKnownAgainWhenARecordNamesIt(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newAgeing(t, unseenDrift)
		for _, next := range []struct{ payload, want string }{{"secret<1", "expired"}, {"secret=2", "agree"}} {
			r.outlive()
			Equal(t, "marks that hold it", len(r.holders("secret")), 0)
			if restarts {
				r.restartSweeper()
			}
			r.capture(func() {
				run(1, next.payload, r.a, r.b)
				run(20, "n+1", r.a, r.b)
			})
			since := verdict.Query{Since: source.Bound{Replica: "a", Pos: history.Pos(len(r.a.records) - 5)}}
			Equal(t, "unswept after "+next.payload, r.answer(since) == "agree", next.want == "agree")
			r.step(func() {})
			Equal(t, "swept after "+next.payload, r.answer(since) == "agree", next.want == "agree")
			r.outlive()
			Equal(t, "long after "+next.payload, r.answer(verdict.Query{}), next.want)
		}
	}
}

func TestTheMarksOfAWhollyExpiredRoomMayLast(t *testing.T) {
	r := newAgeing(t, func(a, b *actor) {
		unseenDrift(a, b)
		run(50, "secret2+1", a, b)
		run(3, "secret3+1", a) // which wait for a match
	})
	for _, a := range r.p.actors {
		r.src.SetTail(room, a.name, source.Closed)
		r.src.Expire(room, a.name, history.Pos(len(a.records)))
	}
	sweep(t, r.sweeper)
	Equal(t, "marks that hold it", strings.Join(r.holders("secret"), " "), "")
	Equal(t, "the first mark", r.marks()[0].Key, "head")
	for _, m := range r.marks() {
		Equal(t, m.Key+" may last", m.Value[0]&source.Lasting != 0, true)
	}
}
