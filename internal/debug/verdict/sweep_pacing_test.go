package verdict_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// stalling takes 8 seconds over the call that brings its count to zero, or over every call.
type stalling struct {
	reducer.Reducer
	left   *atomic.Int64
	always bool
}

func (s stalling) Apply(event reducer.Event, keys []history.Change) error {
	if s.left.Add(-1) == 0 || s.always {
		time.Sleep(8 * time.Second)
	}
	return s.Reducer.Apply(event, keys)
}

func TestOneSlowAnswerOfTheReducerDoesNotDelayTheNextSplit(t *testing.T) {
	for call, stalled := int64(1), true; stalled; call++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld("a: p:1 x+1, p:2 x+1 as x+7\nb: p:1 x+1, p:2 x+1")
			left := new(atomic.Int64)
			left.Store(call)
			s := visit.NewSweeper(w, w, stalling{calculator, left, false})
			Equal(t, "splits at first", len(sweep(t, s).Splits), 1)
			stalled = left.Swap(0) <= 0
			w.play("a", "p:3 y+1")
			w.play("b", "p:3 y+1 as y+7")
			for seq, began := 4, time.Now(); len(Must(s.Sweep(t.Context(), room)).Splits) < 2; seq++ {
				if time.Since(began) > 15*time.Second {
					t.Fatalf("after a stall in call %d, the second split isn't listed", call)
				}
				time.Sleep(time.Second)
				for _, replica := range []string{"a", "b"} {
					w.play(replica, fmt.Sprintf("p:%d z+1", seq))
				}
			}
		})
	}
}

func TestARoomWhoseListingsAreAllSlowRestsBetweenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("a: p:1 x+1, p:2 x+1\nb: p:2 x+1")
		s := visit.NewSweeper(w, w, stalling{calculator, new(atomic.Int64), true})
		slow := 0
		for seq := 3; seq < 200; seq++ {
			for _, replica := range []string{"a", "b"} {
				w.play(replica, fmt.Sprintf("p:%d x+1", seq))
			}
			time.Sleep(time.Second)
			began := time.Now()
			if Must(s.Sweep(t.Context(), room)); time.Since(began) > 0 {
				slow++
			}
		}
		if slow != 1 {
			t.Errorf("%d visits called the reducer", slow)
		}
	})
}

func TestSlowListingsDoNotPutOffASkipByMinutes(t *testing.T) {
	for name, c := range map[string]struct {
		first, then string
		tail        source.Tail
	}{
		"in a closed log":                    {"a: p:1 x+1, p:2 y+1\nb: check, p:2 y+1, check", "", source.Closed},
		"in a live log, after another split": {"a: p:1 x+1, p:2 x+1, p:3 y+1, p:4 z+1\nb: check, p:1 x+1, p:2 x+1 as x+7", "p:4 z+1", source.Live},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, want := newWorld(c.first), 1
			w.SetTail(room, "b", c.tail)
			s := visit.NewSweeper(w, w, stalling{calculator, new(atomic.Int64), true})
			Must(s.Sweep(t.Context(), room))
			if c.then != "" {
				w.play("b", c.then)
				want++
			}
			for rested := 0; len(Must(s.Sweep(t.Context(), room)).Splits) < want; rested++ {
				if rested > 25 {
					t.Errorf("%s: the skip isn't listed after %d s of rest", name, rested)
					return
				}
				time.Sleep(time.Second)
			}
		})
	}
}

// The loaders' source is contested, so no visit can follow the logs, and the drift is only a suspect, so nothing is listed.
func TestTheSweeperComesToRestInASmallRoomThatItCannotFollow(t *testing.T) {
	d := newDeployment(25, false, false)
	src := d.source()
	s := visit.NewSweeper(src, src, d.reducer())
	var last visit.Swept
	for range 3 {
		last = Must(s.Sweep(t.Context(), room))
	}
	Equal(t, "listed splits", len(last.Splits), 0)
	Equal(t, "another visit is due", last.Again || last.Behind, false)
}
