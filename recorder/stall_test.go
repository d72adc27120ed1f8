package recorder_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/wait"
	"example.com/splitpoint/internal/wire"
	"example.com/splitpoint/recorder"
)

// On the fake clock a wait is the recorder's own doing: a node answers in 1 ms.
func TestAFaultyNodeAddsAtMost100msToAnyWait(t *testing.T) {
	for _, nodes := range []int{3, 12, 50} {
		for _, copies := range []int{2, 3} {
			for _, f := range []fault{down, paused} {
				inWorld(t, nodes, func(w *world) {
					w.m.Copies = copies
					rec := w.start(recorder.Options{})
					w.longestWait(rec, "warm-up", 0)
					usual := w.longestWait(rec, "healthy", 0)
					w.set(f, w.Map().Nodes[0])
					if longest := w.longestWait(rec, "faulty", 0); longest > usual+100*time.Millisecond {
						w.Errorf("%d nodes, %d copies, fault %d: a wait of %v, and usually %v", nodes, copies, f, longest, usual)
					}
				})
			}
		}
	}
}

func TestWithOneNodeDownAHiccupOfAnotherIsNotWaitedOut(t *testing.T) {
	for _, f := range []fault{down, paused} {
		inWorld(t, 8, func(w *world) {
			rec, nodes := w.start(recorder.Options{}), w.Map().Nodes
			w.longestWait(rec, "room", 0)
			usual := w.longestWait(rec, "room", 4)
			w.set(f, nodes[0])
			time.AfterFunc(300*time.Millisecond, func() { w.set(paused, nodes[1]) })
			time.AfterFunc(1100*time.Millisecond, func() { w.set(healthy, nodes[1]) })
			if longest := w.longestWait(rec, "room", 8); longest > usual+100*time.Millisecond {
				w.Errorf("fault %d: a wait of %v, and usually %v", f, longest, usual)
			}
		})
	}
}

// More copies can't help where every node is slow.
func TestAHiccupOfAllNodesMakesNoMoreCopies(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		rec := w.start(recorder.Options{})
		w.longestWait(rec, "room", 0)
		w.set(paused, w.Map().Nodes...)
		time.AfterFunc(800*time.Millisecond, func() { w.set(healthy, w.Map().Nodes...) })
		w.longestWait(rec, "room", 4)
		w.mu.Lock()
		defer w.mu.Unlock()
		for id, log := range w.logs {
			if holders := log.records[5].holders; len(holders) > 3 {
				w.Errorf("%s went to %v", id.Room, holders)
			}
		}
	})
}

// queueing takes one node's packs one at a time, at half the pace at which they come.
type queueing struct {
	*model
	turn                  chan struct{}
	queued, worst, spells atomic.Int64
}

func (q *queueing) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if node == "n1" && method == protocol.Append {
		queued := q.queued.Add(1)
		if q.worst.Store(max(q.worst.Load(), queued)); queued == 1 {
			q.spells.Add(1)
		}
		q.turn <- struct{}{}
		_ = wait.For(ctx, 150*time.Millisecond)
		<-q.turn
		q.queued.Add(-1)
	}
	return q.model.Call(ctx, node, method, body)
}

func TestTheSlowestNodeIsSparedUntilItIsNeeded(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		nodes := &queueing{model: w.model, turn: make(chan struct{}, 1)}
		rec, err := recorder.Open(recorder.Options{Destination: nodes, Spool: w.spool})
		w.must(err)
		defer crash(rec)
		for round := range 20 {
			if longest := w.longestWait(rec, "room", 4*round); longest > 100*time.Millisecond {
				w.Errorf("a wait of %v", longest)
			}
		}
		if worst := nodes.worst.Load(); worst > 40 {
			w.Errorf("%d packs waited at the slow node", worst)
		}
		if spells := nodes.spells.Load(); spells > 3 {
			w.Errorf("it got packs in %d spells, with a hole between each two", spells)
		}
		w.set(down, w.Map().Nodes[1])
		if longest := w.longestWait(rec, "room", 80); longest > 10*time.Second {
			w.Errorf("a wait of %v, once the slow node was needed", longest)
		}
	})
}

// longestWait writes a record every 5 ms for two seconds: the four after a position, in 100 logs.
func (w *world) longestWait(rec *recorder.Recorder, prefix string, after int) (longest time.Duration) {
	type pending struct {
		log  *recorder.Log
		pos  int
		sent time.Time
	}
	var waiting []pending
	for n := 0; n < 400 || len(waiting) > 0; n++ {
		if room, pos := fmt.Sprint(prefix, n%100), after+1+n/100; n < 400 {
			waiting = append(waiting, pending{w.write(rec, room, pos, pos), pos, time.Now()})
		}
		time.Sleep(5 * time.Millisecond)
		waiting = slices.DeleteFunc(waiting, func(p pending) bool {
			longest = max(longest, time.Since(p.sent))
			return int(p.log.Saved()) >= p.pos || longest > time.Minute
		})
	}
	return longest
}
