package verdict_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// trickle captures the logs a few records at a time, with a visit after each step.
// It returns the last visit, and how many events were skimmed.
func (t *trial) trickle(ctx context.Context, src *memory.Source, window uint64) (last verdict.Swept, skimmed int64, err error) {
	sweeper, sent := verdict.NewSweeper(src, src, kv.Reducer{}), map[string]int{}
	sweeper.Window = window
	var handovers [][]byte
	rounds := 10 + t.IntN(30)
	for round := 1; round <= rounds; round++ {
		for _, replica := range t.replicas() {
			log := t.logs[replica]
			end, tail := len(log), source.Closed
			if round < rounds {
				end, tail = max(sent[replica], 1, len(log)*round/rounds-t.IntN(3)), source.Live
			}
			if err := src.Append(room, replica, log[sent[replica]:end]...); err != nil {
				return last, 0, err
			}
			sent[replica] = end
			src.SetTail(room, replica, tail)
		}
		// Another sweeper takes over, from a handover that may be out of date.
		if len(handovers) > 0 && round%4 == 0 {
			sweeper = verdict.NewSweeper(src, src, kv.Reducer{})
			sweeper.Window = window
			sweeper.TakeOver(room, handovers[round/4%len(handovers)])
		}
		for more := true; more; more = last.Behind || last.Again && round == rounds {
			if last, err = sweeper.Sweep(ctx, room); err != nil {
				return last, 0, fmt.Errorf("sweep: %w", err)
			}
			if last.Skimmed {
				skimmed += last.Examined
			}
			if last.Handover != nil {
				handovers = append(handovers, last.Handover)
			}
		}
	}
	return last, skimmed, nil
}

// Skimming must pass over no split, and must leave marks that any query can go on from.
func TestSkimmingAgainstOracle(t *testing.T) {
	var skims atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d events skimmed", skims.Load()); skims.Load() == 0 {
			t.Error("no visit took the short way")
		}
	})
	eachRoom(t, scenarios, func(tr *trial, s scenario) error {
		return tr.examine(t.Context(), func(ctx context.Context, tr *trial, s setup) (*verdict.Report, error) {
			if s.Sweeping != following && s.Sweeping != behind || s.Exhaustive || s.Quick || s.Expired != nil {
				return bisect(ctx, tr, s)
			}
			src := &memory.Source{Interval: s.Interval, SpanSize: s.SpanSize}
			last, skimmed, err := tr.trickle(ctx, src, s.Window)
			if skims.Add(skimmed); err != nil {
				return nil, err
			}
			report, err := verdict.Bisect(ctx, src, verdict.Query{Room: room, Replicas: s.Replicas, Since: s.Since, Until: s.Until, Reducer: kv.Reducer{}, Window: s.Window})
			if err != nil || last.Split != nil {
				return report, err
			}
			// The sweeper answers for the whole room. Up to a bound, replicas that end up wrong alike may differ.
			whole, err := verdict.Bisect(ctx, src, verdict.Query{Room: room, Reducer: kv.Reducer{}, Window: s.Window, Exhaustive: true})
			plain := func(r *verdict.Report) bool { return r.Outcome == verdict.Split && !mayBeFaint(r) }
			if err == nil && (plain(whole) || s.Until.IsZero() && plain(report)) {
				err = errors.New("the sweeper lists no split")
			}
			return report, err
		}, s.want)
	})
}

// A room this busy has no untangled boundary, and its backlog takes several readings.
func TestABusyRoomIsSkimmedAndItsMergeBugFound(t *testing.T) {
	for _, puts := range []float64{0, 1} {
		logs, truth, _ := sim.Generate(sim.Config{Room: room, Events: 3 * source.MaxSequel, Rate: 5000, Keys: 3, Batches: 0.1, Puts: puts})
		src := new(memory.Source)
		sweeper := verdict.NewSweeper(src, src, kv.Reducer{})
		var last verdict.Swept
		for sent, step := 0, 2*source.MaxSequel; sent < len(logs[0]); sent, step = sent+step, source.MaxSequel/8 {
			for i, replica := range truth.Replicas {
				Check(src.Append(room, replica, logs[i][sent:sent+step]...))
				src.SetTail(room, replica, source.Live)
			}
			for more := true; more && last.Split == nil; more = last.Behind {
				if last = Must(sweeper.Sweep(t.Context(), room)); puts == 0 && !last.Skimmed {
					t.Fatalf("a full visit after %d events", sent)
				}
			}
		}
		if found := last.Split != nil; found != (puts > 0) {
			t.Errorf("with %v of puts, the sweeper lists %+v", puts, last.Split)
		}
		for until := history.Pos(1000); puts == 0 && until < 3*source.MaxSequel; until += 3001 {
			report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: kv.Reducer{}, Until: verdict.Bound{Replica: "b", Pos: until}}))
			if report.Outcome != verdict.Agree || report.Examined > 3*2048 {
				t.Errorf("until %d: %s, after examining %d events", until, gist(report), report.Examined)
			}
		}
	}
}

// failingWriter refuses the n-th write.
type failingWriter struct {
	source.MarkWriter
	n int
}

func (w *failingWriter) PutMarks(ctx context.Context, room string, marks []source.Mark) error {
	if w.n--; w.n == 0 {
		return source.ErrUnavailable
	}
	return w.MarkWriter.PutMarks(ctx, room, marks)
}

func TestAHealedSplitIsListedThoughTheVisitThatFoundItFailed(t *testing.T) {
	r := newRegister(t)
	r.put(100, func(n int) bool { return n == 50 })
	sweeper := verdict.NewSweeper(r, &failingWriter{r, 2}, kv.Reducer{})
	if _, err := sweeper.Sweep(t.Context(), room); err == nil {
		t.Fatal("the listing was not the second write")
	}
	if split := r.sweep(sweeper).Split; split == nil || split.ID.Seq != 50 {
		t.Errorf("listed %+v", split)
	}
}

// At this distance between cuts, the partition's window is stowed.
func TestASplitInsideALongPartitionIsListed(t *testing.T) {
	for _, kind := range []sim.Kind{sim.Misapplied, sim.Skipped, sim.Duplicate} {
		logs, truth, _ := sim.Generate(sim.Config{
			Room: room, Events: 12_000, Rate: 100, Keys: 500,
			Partitions: []sim.Partition{{Event: 1000, Lasts: 90 * time.Second, Side: []int{2}}},
			Faults:     []sim.Fault{{Kind: kind, Event: 5000, Replicas: []int{2}, Add: true}},
		})
		src := new(memory.Source)
		for i, replica := range truth.Replicas {
			Check(src.Append(room, replica, logs[i]...))
			src.SetTail(room, replica, source.Closed)
		}
		sweeper, last := verdict.NewSweeper(src, src, kv.Reducer{}), verdict.Swept{Behind: true}
		for sweeper.Window = 64; last.Behind; {
			last = Must(sweeper.Sweep(t.Context(), room))
		}
		whole := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: kv.Reducer{}, Exhaustive: true}))
		if last.Split == nil || *last.Split.ID != *truth.Splits[0].ID || !maps.Equal(last.Split.Positions, whole.Culprit.Positions) {
			t.Errorf("%s: listed %+v, want %s", kind, last.Split, gist(whole))
		}
	}
}

func TestAPartitionTooLongForALightVisitGetsAHeavyOne(t *testing.T) {
	const apart = 20_000
	add := func(origin string, seq, count int) history.Record {
		r := history.Record{ID: history.ID{Origin: origin, Seq: uint64(seq)}, Payload: fmt.Appendf(nil, `{"key":%q,"n":1,"op":"add"}`, origin)}
		if r.Changes = []history.Change{{Key: origin, After: fmt.Appendf(nil, `{"count":%d}`, count)}}; seq > 1 {
			r.Changes[0].Before = fmt.Appendf(nil, `{"count":%d}`, seq-1)
		}
		return r
	}
	src := new(memory.Source)
	sweeper := verdict.NewSweeper(src, src, kv.Reducer{})
	Check(errors.Join(src.Append(room, "a", add("a", 1, 1)), src.Append(room, "b", add("a", 1, 1))))
	Must(sweeper.Sweep(t.Context(), room))
	for seq := 1; seq <= apart; seq++ { // a never gets these, so the backlog that the two share is one event
		Check(src.Append(room, "b", add("b", seq, seq)))
	}
	Check(errors.Join(src.Append(room, "a", add("a", 2, 2)), src.Append(room, "b", add("a", 2, 7))))
	if split := Must(sweeper.Sweep(t.Context(), room)).Split; split == nil || split.ID.Seq != 2 {
		t.Errorf("listed %+v", split)
	}
}

func TestALongBacklogIsNotLeftToOneCore(t *testing.T) {
	r := newRegister(t)
	sweeper := verdict.NewSweeper(r, r, kv.Reducer{})
	r.put(10, nil)
	r.sweep(sweeper)
	r.put(20*source.MaxSequel, nil)
	for swept := (verdict.Swept{Skimmed: true, Behind: true}); swept.Skimmed; swept = Must(sweeper.Sweep(t.Context(), room)) {
		if !swept.Behind {
			t.Fatal("it was all skimmed")
		}
	}
}

// Where a visit ends is not recorded as a boundary, and yet the partition's window may start there.
func TestARangeThatEndsInsideAPartitionShowsItsSplitWhereverVisitsEnded(t *testing.T) {
	logs, truth, _ := sim.Generate(sim.Config{
		Room: room, Events: 42_000, Rate: 100, Keys: 500,
		Partitions: []sim.Partition{{Event: 1400, Lasts: 300 * time.Second, Side: []int{2}}},
		Faults:     []sim.Fault{{Kind: sim.Misapplied, Event: 5000, Replicas: []int{2}, Key: "planted"}},
	})
	planted := truth.Splits[0]
	for _, ends := range [][]int{{}, {1100, 1300}, {1100, 1400, 2000}} {
		src, sent := new(memory.Source), 0
		sweeper := verdict.NewSweeper(src, src, kv.Reducer{})
		for _, end := range append(ends, math.MaxInt) {
			for i, replica := range truth.Replicas {
				Check(src.Append(room, replica, logs[i][sent:min(end, len(logs[i]))]...))
				src.SetTail(room, replica, source.Live)
			}
			for sent = end; Must(sweeper.Sweep(t.Context(), room)).Behind; {
			}
		}
		until := verdict.Bound{Replica: "c", Pos: planted.Positions[2] + 100}
		report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: kv.Reducer{}, Until: until}))
		if report.Outcome != verdict.Split || *report.Culprit.ID != *planted.ID || report.Culprit.Healed || report.Replayed > 2000 {
			t.Errorf("after visits that ended at %v: %s, with %d replays", ends, gist(report), report.Replayed)
		}
	}
}
