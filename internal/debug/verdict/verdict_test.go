package verdict_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// kinds has the plainest room of each kind.
var kinds = map[report.Kind]struct{ script, want string }{
	report.Misapplied: {`
		a: p:1 x+1, p:2 x+1, p:3 y+1
		b: p:1 x+1, p:2 x+1 as x+5, p:3 y+1`,
		"misapplied p:2 on b [x] at [a:2 b:2] a/kv{x:2} b/kv{x:6}"},
	report.Disputed: {`
		a: p:1 x=1, p:2 x+1 build v1, p:3 y=1
		b: p:1 x=1, p:2 x+1 build v2, p:3 y=1`,
		"disputed p:2 [x] at [a:2 b:2] a/v1{x:2} b/v2{x:3}"},
	report.Order: {`
		a: p:1 x=1, q:1 x=2, p:2 y+1
		b: q:1 x=2, p:1 x=1, p:2 y+1`,
		"order p:1 with q:1 [x] at [a:1 b:2]"},
	report.Content: {`
		a: p:1 x+1, p:2 x+1, p:3 y+1
		b: p:1 x+1, p:2 x+3, p:3 y+1`,
		"content p:2 [x] at [a:2 b:2]"},
	report.Duplicate: {`
		a: p:1 x+1, p:2 y+1
		b: p:1 x+1, p:2 y+1, p:1 x+1`,
		"duplicate p:1 on b [x] at [a:1 b:3]"},
	report.Skipped: {`
		a: p:1 x+1, p:2 x+1, p:3 y+1
		b: p:1 x+1, p:3 y+1`,
		"skipped p:2 on b [x] at [a:2]"},
	report.Drift: {`
		a: p:1 x+1, p:2 y+1, p:3 x+1
		b: p:1 x+1, p:2 y+1, secretly x=7, p:3 x+1`,
		"drift on b [x] between [1 3]"},
}

// wantAnswer asks with no marks, then with the sweeper's, and then ignoring those.
func wantAnswer(t *testing.T, w *world, q verdict.Query, want string) {
	t.Helper()
	Equal(t, "unswept", answer(ask(t, w, q)), want)
	sweep(t, w.sweeper(w))
	Equal(t, "swept", answer(ask(t, w, q)), want)
	q.Exhaustive = true
	Equal(t, "exhaustive", answer(ask(t, w, q)), want)
}

func TestEachKind(t *testing.T) {
	for kind, c := range kinds {
		t.Run(string(kind), func(t *testing.T) { wantAnswer(t, newWorld(c.script), verdict.Query{}, c.want) })
	}
}

func TestAnswers(t *testing.T) {
	const twoIncidents = `
		a: p:1 x+1, p:2 x=0, p:3 y+1, p:4 z+1
		b: p:1 x+1 as x+2, p:2 x=0, p:3 y+1 as y+2, p:4 z+1
		c: p:1 x+1, p:2 x=0, p:3 y+1, p:4 z+1 lost in capture, p:5 z+1`
	page := func(a, b history.Pos) verdict.Query {
		return verdict.Query{States: []history.Place{{Replica: "a", Pos: a}, {Replica: "b", Pos: b}}}
	}
	for _, c := range []struct {
		name, script, want string
		query              verdict.Query
	}{
		{name: "no split: events that commute, a harmless repeat, a skip with no effect", script: `
			a: p:1 x+1, q:1 x+2, p:2 y=1, p:3 y=1, p:4 z+1, q:2 z+1
			b: q:1 x+2, p:1 x+1, p:2 y=1, p:2 y=1, p:4 z+1, q:2 z+1`,
			want: "agree"},
		{name: "no split: wrong alike", script: `
			a: p:1 x+1 as x+2, p:2 x+1
			b: p:1 x+1 as x+2, p:2 x+1`,
			want: "agree"},
		{name: "behind", script: `
			a: p:1 x+1, p:2 x+1, p:3 x+1
			b: p:1 x+1`,
			want: "agree; b lacks 2 from p:2"},
		{name: "the reducer sides with a minority", script: `
			a: p:1 x+1
			b: p:1 x+1 as x+2
			c: p:1 x+1 as x+2`,
			want: "misapplied p:1 on b [x] at [a:1 b:1 c:1] a/kv{x:1} b+c/kv{x:2}"},
		{name: "the reducer gives neither outcome", script: `
			a: p:1 x+1 as x+2
			b: p:1 x+1 as x+3`,
			want: "disputed p:1 [x] at [a:1 b:1] a/kv{x:2} b/kv{x:3}"},
		{name: "only the reducer shows it", script: `
			a: p:1 x+1, q:1 x=5
			b: q:1 x=5, p:1 x+1 as x+0`,
			want: "misapplied p:1 on b [x] at [a:1 b:2] b/kv{x:5} healed unwitnessed"},

		{name: "a fault is named where it arose", script: `
			a: p:1 x+1, p:2 y+1
			b: p:1 x+1 as x+2, check
			c: from b:2, p:2 y+1`,
			query: verdict.Query{Replicas: []string{"a", "c"}},
			want:  "misapplied p:1 on b [x] at [a:1 b:1] a/kv{x:1} b/kv{x:2}"},
		{name: "a restore finds its source, and keeps its skip", script: `
			a: p:1 x+1, p:2 y+1, p:3 y+1
			b: p:2 y+1, copy b:1, p:3 y+1`,
			want: "skipped p:1 on b [x] at [a:1]"},
		{name: "a resync heals", script: `
			a: p:1 x+1, check, p:2 x+1
			b: p:1 x+1 as x+2, from a:2, p:2 x+1`,
			want: "misapplied p:1 on b [x] at [a:1 b:1] a/kv{x:1} b/kv{x:2} healed"},
		{name: "a snapshot of a run that has yet to arrive is nobody's drift", script: `
			a: p:1 x+1, p:2 y+1
			b: copy a:1 as x=9 in-run x, p:2 y+1`,
			want: "earlier"},
		{name: "and does no harm if it is sound", script: `
			a: p:1 x+1, p:2 y+1
			b: copy a:1 in-run x, p:2 y+1`,
			want: "agree"},
		{name: "a spoiled snapshot", script: `
			a: p:1 x+1, check, p:2 y+1
			b: from a:2 as x=9, p:2 y+1`,
			want: "drift on b [x] between [0 1]"},

		{name: "a cascade reaches a key on one side only", script: `
			a: p:1 x=1, q:1 x?y, q:2 y=3
			b: q:1 x?y, q:2 y=3, p:1 x=1`,
			want: "agree"},
		{name: "a cascade that depends on the order", script: `
			a: p:1 y=1, p:2 x=1, q:1 x?y
			b: p:1 y=1, q:1 x?y, p:2 x=1`,
			want: "order p:2 with q:1 [y] at [a:2 b:3]"},
		{name: "a cascade that stops short", script: `
			a: p:1 y=1, p:2 x=1, p:3 x?y
			b: p:1 y=1, p:2 x=1, p:3 x?y as x+0`,
			want: "misapplied p:3 on b [y] at [a:3 b:3] a/kv{y:null} b/kv{y:1}"},

		{name: "own hashes alone differ", script: `
			a: p:1 x+1 own h1, p:2 x+1 own h2
			b: p:1 x+1 own h1, p:2 x+1 own other`,
			want: "drift [] between [1 2]"},
		{name: "no event in common", script: `
			a: p:1 x+1
			b: q:1 x+1`,
			want: "disjoint"},

		{name: "healed, and then one that lasts", script: twoIncidents, query: verdict.Query{Replicas: []string{"a", "b"}},
			want: "misapplied p:1 on b [x] at [a:1 b:1] a/kv{x:1} b/kv{x:2} healed; lasting misapplied p:3 on b [y] at [a:3 b:3] a/kv{y:1} b/kv{y:2}"},
		{name: "a refusal has a lead", script: twoIncidents,
			want: "gap c:4-4; lead misapplied p:1 on b [x] at [a:1 b:1 c:1] a+c/kv{x:1} b/kv{x:2} healed"},
		{name: "a page ends at its states, and no other replica refuses it", script: twoIncidents, query: page(1, 1),
			want: "misapplied p:1 on b [x] at [a:1 b:1] a/kv{x:1} b/kv{x:2}"},
		{name: "a page of a replica that is behind", script: kinds[report.Content].script, query: page(3, 1),
			want: "agree; b lacks 2 from p:2"},
	} {
		t.Run(c.name, func(t *testing.T) { wantAnswer(t, newWorld(c.script), c.query, c.want) })
	}
}

func TestRangesAndRefusals(t *testing.T) {
	const split = "misapplied p:100 on b [k] at [a:100 b:100] a/kv{k:20} b/kv{k:21}"
	lose := func(replica string, from, to history.Pos, reason source.Reason) func(*world) {
		return func(w *world) { w.Lose(room, source.Range{Replica: replica, From: from, To: to}, reason) }
	}
	tail := func(tail source.Tail) func(*world) { return func(w *world) { w.SetTail(room, "a", tail) } }
	expire := func(a, b history.Pos) func(*world) {
		return func(w *world) { w.Expire(room, "a", a); w.Expire(room, "b", b) }
	}
	for _, c := range []struct {
		name, want string
		query      verdict.Query
		befall     func(*world) // after the sweep
	}{
		{"until the culprit", split, verdict.Query{Until: at("a:100")}, nil},
		{"until just before", "agree", verdict.Query{Until: at("b:99")}, nil},
		{"since the culprit", split, verdict.Query{Since: at("a:100")}, nil},
		{"since just after", "earlier", verdict.Query{Since: at("b:101")}, nil},
		{"lost records", "gap a:120-130; lead " + split, verdict.Query{}, lose("a", 120, 130, source.Gap)},
		{"lost after until", split, verdict.Query{Until: at("b:119")}, lose("a", 120, 130, source.Gap)},
		{"damaged records", "chain b:145-160; lead " + split, verdict.Query{}, lose("b", 145, 160, source.Chain)},
		{"unreachable records", "unavailable b:199-200", verdict.Query{}, lose("b", 199, 200, source.Unavailable)},
		{"a replica never captured", "gap c:1-0", verdict.Query{}, func(w *world) { w.SetMembers(room, "a", "b", "c") }},
		{"a silent recorder", "unflushed a:201-0; lead " + split, verdict.Query{}, tail(source.Silent)},
		{"silent after until", split, verdict.Query{Until: at("b:200")}, tail(source.Silent)},
		{"an unreachable tail", "unavailable a:201-0", verdict.Query{}, tail(source.Unreachable)},
		{"a live recorder", split, verdict.Query{}, tail(source.Live)},
		{"until past the flush", "unflushed a:201-210; lead " + split, verdict.Query{Until: at("a:210")}, tail(source.Live)},
		{"retention before the split", split, verdict.Query{}, expire(32, 64)},
		{"retention after the split", "expired a:1-128 b:1-112", verdict.Query{}, expire(128, 112)},
		{"another product's reducer", "reducer; lead disputed p:100 [k] at [a:100 b:100] a/kv{k:20} b/kv{k:21}", verdict.Query{Reducer: mistaking("+", "=")}, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			for _, how := range []string{"unswept", "swept"} {
				w := newWorld("").count(1, 200, only(100))
				if how == "swept" {
					sweep(t, w.sweeper(w))
				}
				if c.befall != nil {
					c.befall(w)
				}
				Equal(t, how, answer(ask(t, w, c.query)), c.want)
			}
		})
	}
}

// expiring moves retention on just before one of a query's reads.
type expiring struct {
	*world
	readsLeft atomic.Int64
}

func (e *expiring) tick() {
	if e.readsLeft.Add(-1) == 0 {
		e.Expire(room, "a", 96)
		e.Expire(room, "b", 112)
	}
}

func (e *expiring) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	e.tick()
	return e.world.Read(ctx, room, ranges)
}

func (e *expiring) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	e.tick()
	return e.world.Checkpoint(ctx, room, replica, pos)
}

func TestAQueryThatExpiryOvertakesGivesItsAnswer(t *testing.T) {
	t.Parallel()
	for wrong, want := range map[int]string{0: "agree", 150: "misapplied p:150 on b [k] at [a:150 b:150] a/kv{k:30} b/kv{k:31}"} {
		for _, swept := range []bool{false, true} {
			for read, reached := int64(1), true; reached; read++ {
				src := &expiring{world: newWorld("").count(1, 200, only(wrong))}
				src.Expire(room, "a", 32)
				if src.Expire(room, "b", 16); swept {
					sweep(t, src.sweeper(src.world))
				}
				src.readsLeft.Store(read)
				Equal(t, fmt.Sprint("the answer with expiry at read ", read, ", swept ", swept), answer(ask(t, src, verdict.Query{})), want)
				reached = src.readsLeft.Load() <= 0
			}
		}
	}
}
