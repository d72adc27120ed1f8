package bench

import (
	"encoding/json"
	"flag"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

var (
	truthSeeds    = flag.Uint64("truth.seeds", 1, "rooms of each shape for TestTruthAgreesWithTheDebugger")
	truthEvents   = flag.Uint64("truth.events", minRoomEvents, "events in each of them")
	truthFeatures = flag.String("truth.with", AllFeatures, "lists of features for TestTruthHoldsWithFeatures, with spaces between them")
)

// asWritten returns a room's truth as its file holds it.
func asWritten(t *testing.T, truth *sim.Truth) *sim.Truth {
	t.Helper()
	written := new(sim.Truth)
	if text, err := json.Marshal(truth); err != nil || json.Unmarshal(text, written) != nil {
		t.Fatal("the truth doesn't survive its file")
	}
	return written
}

// The truth is written when a room goes live, so nothing later may show or heal a split.
func TestTruthHoldsWhileTheRoomIsLive(t *testing.T) {
	for seed := range uint64(6) {
		big := BigRoom{Name: "big", Shape: []string{"faults", "fast", "hot-key"}[seed%3], Events: minRoomEvents, Replicas: 3, Seed: seed, Live: time.Minute}
		config, _ := big.config(time.Unix(1e9, 0))
		room, _ := sim.NewRoom(config)
		var last history.Pos
		note := func(replica int, r *history.Record) error {
			if replica == 0 {
				last = r.Pos
			}
			return nil
		}
		for next, _ := room.Next(); last < minRoomEvents; next, _ = room.Next() {
			_ = room.Advance(next, note)
		}
		written := asWritten(t, room.Truth())
		_ = room.Run(t.Context(), func(int, *history.Record) error { return nil })
		for i, s := range room.Truth().Splits {
			if was := written.Splits[i]; was.Effect != s.Effect || (was.Healed == nil) != (s.Healed == nil) || s.Kind == sim.Drift && !s.Effect {
				t.Errorf("%s, seed %d: written as %+v, and later %+v", big.Shape, seed, was, s)
			}
		}
	}
}

func TestTruthAgreesWithTheDebugger(t *testing.T) {
	t.Parallel()
	for _, shape := range []string{"faults", "fast", "hot-key"} {
		for seed := range *truthSeeds {
			t.Run(fmt.Sprint(shape, seed), func(t *testing.T) {
				t.Parallel()
				config, _ := BigRoom{Name: "big", Shape: shape, Events: *truthEvents, Replicas: 5 - int(seed%3), Seed: seed}.config(time.Unix(1e9, 0))
				logs, truth, _ := sim.Generate(config)
				askAboutRanges(t, truth, logs, kv.Reducer{}, seed, 40)
			})
		}
	}
}

func askAboutRanges(t *testing.T, truth *sim.Truth, logs [][]history.Record, through reducer.Reducer, seed uint64, count int) {
	asker, src := newAsker(asWritten(t, truth), seed), sweptSource(t, truth, logs, through)
	for asked := 0; asked < count; {
		r := asker.drawRange()
		q := asker.phrase(r)
		if q.want.Unsure {
			continue
		}
		asked++
		report, err := verdict.Bisect(t.Context(), src, verdict.Query{Room: truth.Room, Replicas: r.Replicas, Since: boundAt(r.Since), Until: boundAt(r.Until), Reducer: through})
		if err == nil {
			err = q.judge(report)
		}
		if err != nil {
			t.Errorf("%v since %v until %v: %v", r.Replicas, r.Since, r.Until, err)
		}
	}
}

func sweptSource(t *testing.T, truth *sim.Truth, logs [][]history.Record, through reducer.Reducer) source.Source {
	src := new(memory.Source)
	for i, log := range logs {
		if err := src.Append(truth.Room, truth.Replicas[i], log...); err != nil {
			t.Fatal(err)
		}
		src.SetTail(truth.Room, truth.Replicas[i], source.Closed)
	}
	sweeper := visit.NewSweeper(src, src, through)
	for more := true; more; {
		swept, err := sweeper.Sweep(t.Context(), truth.Room)
		if more = swept.Behind; err != nil {
			t.Fatal(err)
		}
	}
	return src
}

func boundAt(p *sim.Point) verdict.Bound {
	if p == nil {
		return verdict.Bound{}
	}
	return verdict.Bound{Replica: p.Replica, Pos: p.Pos}
}
