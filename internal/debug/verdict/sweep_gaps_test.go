package verdict_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// exchange has three live replicas apply x:N and y:N for each N, b in the other order. The records of a are lost where lost picks.
func (w *world) exchange(from, to int, lost func(n int) bool) {
	for n := from; n <= to; n++ {
		for i, replica := range []string{"a", "b", "c"} {
			for j := range 2 {
				step := fmt.Sprintf("%c:%d %c+1", "xy"[(i+j)%2], n, 'k'+(n+(i+j)%2)%5)
				if replica == "a" && lost(n) {
					step += " lost in capture"
				}
				w.play(replica, step)
			}
			w.SetTail(room, replica, source.Live)
		}
	}
}

func TestARoomsStateStaysSmallAfterAGap(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(int) bool{
		"one gap":    func(n int) bool { return n > 100 && n <= 150 },
		"a long gap": func(n int) bool { return n > 100 && n <= 400 },
		"five gaps":  func(n int) bool { return n > 100 && n <= 150 && n%10 < 5 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld("")
			s := visit.NewSweeper(w, w, calculator) // at the usual pace
			s.MemoryBytes = 2 << 20                 // which fails a room once 2,048 of its records wait
			for n := 0; n < 2000; n += 50 {
				w.exchange(n+1, n+50, lost)
				if _, err := s.Sweep(t.Context(), room); err != nil {
					t.Fatalf("after %d events: %v", 2*(n+50), err)
				}
			}
			w.play("a", "x:2001 z+1")
			w.play("b", "x:2001 z+1 as z+2")
			w.play("c", "x:2001 z+1")
			splits := sweep(t, s).Splits
			Equal(t, "splits", len(splits), 1)
			Equal(t, "the split", splits[0].ID.String(), "x:2001")
		})
	}
}

// Each visit is one round, at whose end no lane has more to read.
func TestShortVisitsLetGoOfAReplicaThatStopped(t *testing.T) {
	for _, tail := range []source.Tail{source.Closed, source.Silent} {
		w := newWorld("c: p:1 l+1")
		w.SetTail(room, "c", tail)
		s := w.sweeper(w)
		s.Pace, s.MemoryBytes = 64, 4<<20
		for n := 0; n < 3000; n += 16 {
			w.count(n+1, n+16, only(0))
			if _, err := s.Sweep(t.Context(), room); err != nil {
				t.Fatalf("%d events after a tail of kind %d: %v", n, tail, err)
			}
		}
	}
}

func TestAQuietRoomSoonWaitsNoMoreForAReplicaThatStoppedAndStillJudgesItsReturn(t *testing.T) {
	for _, tail := range []source.Tail{source.Closed, source.Silent} {
		w := newWorld("a: p:1 l+1\nb: p:1 l+1\nc: p:1 l+1")
		w.SetTail(room, "c", tail)
		s := visit.NewSweeper(w, w, calculator) // at the usual pace
		s.MemoryBytes = 256 << 10               // which fails a room once 256 of its records wait
		for n := 2; n < 400; n++ {
			w.play("a", fmt.Sprintf("p:%d l+1", n))
			w.play("b", fmt.Sprintf("p:%d l+1", n))
			w.SetTail(room, "a", source.Live)
			w.SetTail(room, "b", source.Live)
			if n%20 == 0 {
				Equal(t, "splits", len(Must(s.Sweep(t.Context(), room)).Splits), 0)
			}
		}
		w.play("c", "p:2 l+1 as l+2")
		s.MemoryBytes = 0 // since all its later events wait again
		splits := Must(s.Sweep(t.Context(), room)).Splits
		Equal(t, "splits", len(splits), 1)
		Equal(t, "the split", splits[0].ID.String()+" on "+splits[0].Replica, "p:2 on c")
	}
}
