package verdict_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// register is a room of two replicas that overwrite one key, in the same order.
type register struct {
	memory.Source
	t      *testing.T
	events int
	values map[string][]byte
}

func newRegister(t *testing.T) *register { return &register{t: t, values: map[string][]byte{}} }

// put appends events, of which b misapplies those that wrong picks.
func (r *register) put(events int, wrong func(n int) bool) {
	logs := map[string][]history.Record{}
	for range events {
		r.events++
		for _, replica := range []string{"a", "b"} {
			n, value := r.events, r.events
			if replica == "b" && wrong != nil && wrong(n) {
				value = -n
			}
			change := history.Change{Key: "k", Before: r.values[replica], After: fmt.Appendf(nil, `{"id":"a:%d","ts":1,"value":%d}`, n, value)}
			r.values[replica], logs[replica] = change.After, append(logs[replica], history.Record{
				ID: history.ID{Origin: "a", Seq: uint64(n)}, Payload: fmt.Appendf(nil, `{"key":"k","op":"put","ts":1,"value":%d}`, n), Changes: []history.Change{change},
			})
		}
	}
	for replica, log := range logs {
		if err := r.Append(room, replica, log...); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *register) sweep(s *verdict.Sweeper) verdict.Swept {
	for {
		swept, err := s.Sweep(r.t.Context(), room)
		if err != nil {
			r.t.Fatal(err)
		}
		if !swept.Behind {
			return swept
		}
	}
}

func (r *register) ask(with reducer.Reducer) *verdict.Report {
	report, err := verdict.Bisect(r.t.Context(), r, verdict.Query{Room: room, Reducer: with})
	if err != nil {
		r.t.Fatal(err)
	}
	return report
}

func (r *register) countMarks(prefix string) (count int) {
	r.DropMarks(room, func(m source.Mark) bool {
		if strings.HasPrefix(m.Key, prefix) && len(m.Value) > 0 {
			count++
		}
		return false
	})
	return count
}

func TestSkimmedWorkIsSavedInTimeAndASplitListedAtOnce(t *testing.T) {
	r := newRegister(t)
	sweeper := verdict.NewSweeper(r, r, kv.Reducer{})
	r.put(10, nil)
	r.sweep(sweeper)
	for range 21 {
		r.put(100, nil)
		if swept := r.sweep(sweeper); !swept.Skimmed || swept.Examined != 100 {
			t.Fatalf("a healthy visit: %+v", swept)
		}
		if report := r.ask(kv.Reducer{}); report.Outcome != verdict.Agree || report.Examined >= 512 {
			t.Fatalf("%s, after examining %d events", report.Outcome, report.Examined)
		}
	}
	if swept := r.sweep(sweeper); swept.Again || r.ask(kv.Reducer{}).Examined != 0 {
		t.Errorf("a quiet room's work is still unsaved: %+v", swept)
	}
	last := r.events + 5
	r.put(5, func(n int) bool { return n == last })
	if split := r.sweep(sweeper).Split; split == nil || split.ID.Seq != uint64(last) {
		t.Errorf("listed %+v, want event %d", split, last)
	}
}

func TestWorkBeforeRetentionIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kept = 299_000
		r := newRegister(t)
		sweeper := verdict.NewSweeper(r, r, kv.Reducer{})
		r.put(300_000, func(n int) bool { return n <= 2048 && n%4 == 0 || n == kept })
		r.sweep(sweeper)
		if pages, buckets := r.countMarks("f/"), r.countMarks("w/"); pages != 3 || buckets != 2 {
			t.Fatalf("%d pages and %d buckets before retention", pages, buckets)
		}
		r.Expire(room, "a", 280_000)
		r.Expire(room, "b", 280_000)
		r.sweep(sweeper)
		time.Sleep(2 * time.Minute)
		if split := r.sweep(sweeper).Split; split == nil || split.ID.Seq != kept {
			t.Errorf("listed %+v, want event %d", split, kept)
		}
		if pages, buckets := r.countMarks("f/"), r.countMarks("w/"); pages != 1 || buckets != 1 {
			t.Errorf("%d pages and %d buckets are left, want one of each", pages, buckets)
		}
		if report := r.ask(kv.Reducer{}); report.Culprit == nil || report.Culprit.ID.Seq != kept || report.Examined > 0 {
			t.Errorf("%s, after examining %d events", gist(report), report.Examined)
		}
	})
}

type (
	embedding struct{ kv.Reducer }
	versioned struct {
		kv.Reducer
		version string
	}
)

func (v versioned) Version() string { return v.version }

func TestWorkIsReusedOnlyByTheSameReducer(t *testing.T) {
	byBuild := func(r reducer.Reducer) reducer.Reducer {
		return reducer.ByBuild{Default: kv.Reducer{}, Builds: map[string]reducer.Reducer{"b": r}}
	}
	reducers := []reducer.Reducer{kv.Reducer{}, embedding{}, versioned{version: "1"}, versioned{version: "2"}, byBuild(versioned{version: "1"}), byBuild(versioned{version: "2"})}
	for i, sweeping := range reducers {
		r := newRegister(t)
		r.put(10, nil)
		r.sweep(verdict.NewSweeper(r, r, sweeping))
		for j, asking := range reducers {
			if reused := r.ask(asking).Examined == 0; reused != (i == j) {
				t.Errorf("swept with %#v and asked with %#v: reused is %v", sweeping, asking, reused)
			}
		}
	}
}

// stalling is a source whose recorders look alive, but never flush again.
type stalling struct{ *register }

func (s stalling) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	s.SetTail(room, "b", source.Silent)
	return s.register.FreshHead(ctx, room, replicas)
}

func TestAKnownSplitIsNoAnswerToAnUnflushedUntil(t *testing.T) {
	r := newRegister(t)
	r.put(100, func(n int) bool { return n == 5 })
	r.sweep(verdict.NewSweeper(r, r, kv.Reducer{}))
	if err := r.Append(room, "a", history.Record{ID: history.ID{Origin: "a", Seq: 101}, Payload: []byte(`{"op":"batch","ops":[]}`)}); err != nil {
		t.Fatal(err)
	}
	r.SetTail(room, "b", source.Live)
	report, err := verdict.Bisect(t.Context(), stalling{r}, verdict.Query{Room: room, Reducer: kv.Reducer{}, Until: verdict.Bound{Replica: "a", Pos: 101}})
	if err != nil || report.Reason != source.Unflushed {
		t.Fatalf("got %+v, %v", report, err)
	}
}

// unreachedMarks fails the reads of the marks with a prefix, so many times.
type unreachedMarks struct {
	source.Source
	prefix   string
	failures atomic.Int64
}

func (s *unreachedMarks) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	if strings.HasPrefix(key, s.prefix) && s.failures.Add(-1) >= 0 {
		return source.Mark{}, source.ErrUnavailable
	}
	return s.Source.Mark(ctx, room, key, atLeast)
}

func TestMarksThatAreOutOfReachAreNotTakenForLost(t *testing.T) {
	for _, prefix := range []string{"head", "f/"} {
		r := newRegister(t)
		r.put(5000, func(n int) bool { return n == 5000 })
		r.sweep(verdict.NewSweeper(r, r, kv.Reducer{}))
		r.put(10, nil)
		src := &unreachedMarks{Source: r, prefix: prefix}
		src.failures.Store(1000)
		if report, err := verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: kv.Reducer{}}); err != nil || report.Outcome != verdict.Split {
			t.Fatalf("a query without %q: %+v, %v", prefix, report, err)
		}
		sweeper := verdict.NewSweeper(src, r, kv.Reducer{})
		if swept, err := sweeper.Sweep(t.Context(), room); err == nil {
			t.Fatalf("without %q it went on, and examined %d events", prefix, swept.Examined)
		}
		src.failures.Store(0)
		if swept := r.sweep(sweeper); swept.Examined > 100 || swept.Split == nil {
			t.Errorf("once %q was back: %+v", prefix, swept)
		}
	}
}
