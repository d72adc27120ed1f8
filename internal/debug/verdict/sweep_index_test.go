package verdict_test

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func TestALongRoomIsListedInFullOnlyOnceItsIndexIsStored(t *testing.T) {
	logs, truth, err := sim.Generate(sim.Config{Events: 9000, Replicas: 2, Origins: 3})
	expect.Check(err)
	src := new(memory.Source)
	for i, records := range logs {
		expect.Check(src.Append(room, truth.Replicas[i], records...))
	}
	sweeper := visit.NewSweeper(src, src, kv.Reducer{})
	sweeper.Pace = pace
	indexes := 0
	for expect.Must(sweeper.Sweep(t.Context(), room)).Behind {
		indexes = len(expect.Must(marks.Load(t.Context(), src, room, nil)).Indexes)
	}
	expect.Equal(t, "the indexes before the last visit", indexes, len(logs))
}

func TestAJumpInPositionsIsOneStep(t *testing.T) {
	w := newWorld("").count(1, 200, only(0))
	w.now["b"].pos += 1 << 40
	w.play("b", "from a:200")
	sweeper := w.count(201, 400, only(300)).sweeper(w)
	var swept visit.Swept
	for range 4 {
		swept = expect.Must(sweeper.Sweep(t.Context(), room))
	}
	expect.Equal(t, "behind", swept.Behind, false)
	expect.Equal(t, "splits", len(swept.Splits), 1)
}
