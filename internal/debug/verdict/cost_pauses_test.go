package verdict_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// datedRuns is a cluster's view of logs that have a record each second, and a run from each restore on.
type datedRuns struct{ *memory.Source }

func (datedRuns) CallRoll(context.Context, string) error { return nil }

func (s datedRuns) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i, l := range head.Logs {
		given := func(pos history.Pos) time.Time { return l.Time.Add(-time.Duration(l.End-pos) * time.Second) }
		l.Resumes, l.Given = l.Restores, l.Time
		for run, first := range l.Restores {
			last := append(l.Restores[:len(l.Restores):len(l.Restores)], l.End+1)[run+1] - 1
			l.Spans = append(l.Spans, source.Span{First: first, Last: last, Period: source.Period{From: given(first), Through: given(last)}})
		}
		head.Logs[i] = l
	}
	return head, err
}

func (s datedRuns) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

func TestASinceByPositionReadsNoOldPause(t *testing.T) {
	synctest.Test(t, testASinceByPositionReadsNoOldPause)
}

// A report counts a read ahead only if that was made before the answer. So this waits for all, and counts at the source.
func testASinceByPositionReadsNoOldPause(t *testing.T) {
	read := func(restarts int) int64 {
		p, a, b := newPlay()
		openEmpty(a, b)
		for range restarts {
			for _, replica := range []*actor{a, b} {
				replica.log("check", "state")
				replica.loads(*replica, len(replica.records))
			}
			run(100, "n+1", a, b)
		}
		p.spaceOut(time.Second)
		src := p.capture()
		p.sweep(t, src)
		synctest.Wait()
		before := src.BytesRead()
		r := ask(t, datedRuns{src}, verdict.Query{Reducer: p.reducer(), Since: verdict.Bound{Replica: "a", Pos: history.Pos(len(a.records) - 10)}})
		Equal(t, "the answer", gist(r), "agree")
		synctest.Wait()
		return src.BytesRead() - before
	}
	if few, many := read(30), read(120); 2*many > 3*few {
		t.Errorf("four times the restarts took %d bytes, up from %d", many, few)
	}
}

// After its gap, b loads an old snapshot of a run that no node knows. No end makes a range from there an answer.
func TestALeadSeeksNoEndForARangeWhoseStartIsRefused(t *testing.T) {
	w := newWorld("a: p:1 x+1\nb: p:1 x+1").count(2, 20, only(0))
	w.play("b", "p:21 x+1 lost in capture")
	w.play("b", "copy a:1 in-run x")
	for n := 2; n <= 20; n++ {
		w.play("b", fmt.Sprintf("p:%d %c+1", n, 'k'+n%5))
	}
	passes := 0
	q := verdict.Query{Until: at("b:41"), Progress: func(done, _ int64) {
		if done == 0 {
			passes++
		}
	}}
	Equal(t, "the answer", answer(ask(t, resumed{w.Source}, q)), "gap b:21-21")
	if passes > 4 {
		t.Errorf("it took %d passes", passes)
	}
}
