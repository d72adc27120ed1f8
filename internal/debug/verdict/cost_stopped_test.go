package verdict_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

func TestReplicasThatGoOnMatchWithoutALifeThatWasReplaced(t *testing.T) {
	w := newWorld("c: p:1 l+1").count(1, 2, only(0))
	w.play("c", "from a:2")
	s := visit.NewSweeper(w, w, calculator) // at the usual pace
	s.MemoryBytes = 4 << 20                 // which fails a room once 4,096 of its records wait
	for n := 3; n <= 3000; n++ {
		for _, replica := range []string{"a", "b", "c"} {
			w.play(replica, fmt.Sprintf("p:%d k+1", n))
			w.SetTail(room, replica, source.Live)
		}
		if n%50 != 0 {
			continue
		} else if _, err := s.Sweep(t.Context(), room); err != nil {
			t.Fatalf("after %d events: %v", n, err)
		}
	}
}
