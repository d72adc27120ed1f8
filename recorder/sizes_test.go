package recorder_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/recorder"
)

// Each way through the recorder meets records on both sides of each size at which it changes its ways.
func TestRecordsOfAnySizeAreWrittenComparedAndDropped(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				random, sizes := rand.New(rand.NewPCG(seed, 0)), map[int]int{}
				rec := w.startFor(pump.Live, recorder.Options{})
				give := func(from, to int) *recorder.Log {
					log := w.open(rec, "r")
					for n := from; n <= to; n++ {
						if sizes[n] == 0 {
							sizes[n] = []int{100, 100_000, 900_000}[random.IntN(3)]
						}
						e := padded(n, sizes[n])
						e.Pos = history.Pos(n)
						if w.must(log.Append(e)); random.IntN(4) == 0 {
							time.Sleep(time.Second)
						}
					}
					return log
				}
				w.must(give(1, 5).Close())
				w.must(give(11, 15).Close())
				give(2, 18)
				log := give(14, 18)
				w.must(errors.Join(rec.Flush(w.soon()), log.Append(changed(18))))
				give(19, 22)
				w.must(log.Restore(&recorder.State{Pos: 23}))
				give(24, 26)
				if err := rec.Close(w.soon()); !errors.Is(err, recorder.ErrConflict) {
					w.Errorf("got %v", err)
				}
				w.expect("r", "1-18 23-26 closed")
			})
		})
	}
}
