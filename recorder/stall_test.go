package recorder_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/send/hook"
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

func TestInALargeClusterOnlyALongStallOfTwoHomesSpills(t *testing.T) {
	for stall, spills := range map[time.Duration]bool{800 * time.Millisecond: false, time.Minute: true} {
		inWorld(t, 12, func(w *world) {
			w.recorders = 1000
			rec, nodes := w.start(recorder.Options{}), w.Map().Nodes
			w.longestWait(rec, "room", 0)
			w.set(paused, nodes[:2]...)
			defer time.AfterFunc(stall, func() { w.set(healthy, nodes[:2]...) }).Stop()
			if longest := w.longestWait(rec, "room", 4); longest > 3*time.Second {
				w.Errorf("a stall of %v made a wait of %v", stall, longest)
			}
			if strays := w.strays(); (strays > 0) != spills {
				w.Errorf("a stall of %v sent %d records to spares", stall, strays)
			}
			w.set(healthy, nodes...)
		})
	}
}

// strays counts the copies of records that were sent to others than their homes.
func (w *world) strays() (n int) {
	m := w.Map()
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, log := range w.logs {
		for _, record := range log.records {
			for holder := range record.holders {
				if !m.IsHome(cluster.PartitionOf(id.Room), holder) {
					n++
				}
			}
		}
	}
	return n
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
		rec, err := hook.Open(nodes, recorder.Options{Spool: w.spool})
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

// counting counts the packs, and the records in them, that the nodes are sent.
type counting struct {
	*model
	slow                       atomic.Bool
	packs, records, longestRun atomic.Int64
}

func (c *counting) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method == protocol.Append {
		if c.slow.Load() {
			_ = wait.For(ctx, 1600*time.Millisecond)
		}
		runs, _ := new(pack.Decoder).Decode(body) // the model complains of a bad one
		c.packs.Add(1)
		for _, run := range runs {
			c.records.Add(int64(len(run.Contents)))
			c.longestRun.Store(max(c.longestRun.Load(), int64(len(run.Contents))))
		}
	}
	return c.model.Call(ctx, node, method, body)
}

func (w *world) startCounting() (*recorder.Recorder, *counting) {
	nodes := &counting{model: w.model}
	rec, err := hook.Open(nodes, recorder.Options{Spool: w.spool})
	w.must(err)
	return rec, nodes
}

// pour writes a record every 5 ms, in 1,000 logs in turn, until all are saved.
func (w *world) pour(rec *recorder.Recorder, from, to int) {
	for n := from; n < to; n++ {
		w.write(rec, fmt.Sprint("room", n%1000), 1+n/1000, 1+n/1000)
		time.Sleep(5 * time.Millisecond)
	}
	w.must(rec.Flush(context.Background()))
}

func TestAnOutageLeavesFewPacksAndNoCopiesOnSpares(t *testing.T) {
	for _, f := range []fault{down, paused} {
		inWorld(t, 5, func(w *world) {
			rec, nodes := w.startCounting()
			defer crash(rec)
			w.pour(rec, 0, 1000)
			packs := nodes.packs.Load()
			w.set(f, w.Map().Nodes...)
			for i, node := range w.Map().Nodes { // they come back one by one
				time.AfterFunc(12*time.Second+time.Duration(i)*300*time.Millisecond, func() { w.set(healthy, node) })
			}
			w.pour(rec, 1000, 3600)
			if packs = nodes.packs.Load() - packs; f == paused && packs > 200 {
				w.Errorf("%d packs were sent", packs)
			}
			if strays := w.strays(); strays > 20 { // the first few leave before any spare is known to be as badly off
				w.Errorf("fault %d: spares got %d records", f, strays)
			}
		})
	}
}

// A busy node takes a pack from each recorder in turn, so each small one would cost a whole turn.
func TestRoundsWaitForEarlierOnesAndNoLonger(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec, nodes := w.startCounting()
		defer crash(rec)
		w.pour(rec, 0, 1000)
		before, began := nodes.packs.Load(), time.Now()
		w.set(paused, w.Map().Nodes...)
		time.AfterFunc(10*time.Second, func() {
			if packs := nodes.packs.Load() - before; packs > 5*3 { // three rounds, and two more after 4 s each
				w.Errorf("%d packs were sent to three paused nodes", packs)
			}
			w.set(healthy, w.Map().Nodes...)
		})
		var last *recorder.Log
		for n := 1000; n < 3000; n++ {
			last = w.write(rec, fmt.Sprint("room", n%1000), 1+n/1000, 1+n/1000)
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(300 * time.Millisecond)
		if last.Saved() != 3 {
			w.Errorf("%v after the pause began, position %d is saved", time.Since(began), last.Saved())
		}
	})
}

// copiesSent pours some records, and returns how many copies of each the nodes got.
func (w *world) copiesSent(rec *recorder.Recorder, nodes *counting, from, to int) float64 {
	before := nodes.records.Load()
	w.pour(rec, from, to)
	return float64(nodes.records.Load()-before) / float64(to-from)
}

func TestABacklogGoesToTwoHomesAndLaterRecordsToThree(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec, nodes := w.startCounting()
		defer crash(rec)
		w.pour(rec, 0, 1000)
		w.set(paused, w.Map().Nodes...)
		time.AfterFunc(20*time.Second, func() { w.set(healthy, w.Map().Nodes...) })
		// The first record of each log is on its way to three homes already.
		if got := w.copiesSent(rec, nodes, 1000, 5000); got > 2.3 {
			w.Errorf("%.2f copies of the backlog were sent", got)
		}
		w.pour(rec, 5000, 6000)
		if got := w.copiesSent(rec, nodes, 6000, 7000); got != 3 {
			w.Errorf("%.2f copies were sent once it was calm again", got)
		}
	})
}

func TestANodeGetsNoPacksWhileItSaysThatItRefusesThem(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.set(refusing, w.Map().Nodes[0])
		rec, nodes := w.startCounting()
		defer crash(rec)
		w.pour(rec, 0, 1000)
		before := nodes.records.Load()
		w.pour(rec, 1000, 2000)
		if sent := nodes.records.Load() - before; sent != 2*1000 {
			w.Errorf("%d copies of 1,000 records were sent", sent)
		}
		w.set(healthy, w.Map().Nodes[0])
		time.Sleep(time.Second)
		w.pour(rec, 2000, 3000)
		if sent := nodes.records.Load() - before; sent != 5*1000 {
			w.Errorf("%d copies were sent in all, with the node back for the second 1,000 records", sent)
		}
	})
}

func TestManyRecordersSendLessOften(t *testing.T) {
	for recorders, interval := range map[int]time.Duration{400: 75 * time.Millisecond, 1000: 315 * time.Millisecond, 1 << 30: time.Second} {
		inWorld(t, 3, func(w *world) {
			w.recorders = recorders
			rec, nodes := w.startCounting()
			defer crash(rec)
			w.pour(rec, 0, 1000)
			before := nodes.packs.Load()
			w.pour(rec, 1000, 3000)
			if rounds, want := (nodes.packs.Load()-before)/3, int64(10*time.Second/interval); rounds < want*9/10 || rounds > want+2 {
				w.Errorf("one of %d recorders made %d rounds in 10 s, want %d", recorders, rounds, want)
			}
		})
	}
}

func TestABacklogIsSoonSavedAndGoesInSlicesOnlyInAnOverload(t *testing.T) {
	const logs, perSecond, outage = 20, 50, 12
	for _, overload := range []int{0, 20} {
		inWorld(t, 3, func(w *world) {
			rec, nodes := w.startCounting()
			defer crash(rec)
			began := time.Duration(1+overload) * time.Second
			time.AfterFunc(time.Second, func() { nodes.slow.Store(overload > 0) })
			time.AfterFunc(began, func() { w.set(paused, w.Map().Nodes...) })
			time.AfterFunc(began+outage*time.Second, func() { nodes.slow.Store(false); w.set(healthy, w.Map().Nodes...) })
			for pos := 1; pos <= (1+overload+outage+2)*perSecond; pos++ {
				for room := range logs {
					w.write(rec, fmt.Sprint("room", room), pos, pos)
				}
				time.Sleep(time.Second / perSecond)
			}
			if longest := nodes.longestRun.Load(); (longest <= 2*perSecond) != (overload > 0) {
				w.Errorf("after %d s of overload a run had %d records, of %d a second", overload, longest, perSecond)
			}
			for room := range logs {
				if saved := w.open(rec, fmt.Sprint("room", room)).Saved(); int(saved) < (1+overload+outage+1)*perSecond {
					w.Errorf("two seconds after the outage, log %d is saved up to %d", room, saved)
				}
			}
		})
	}
}

func TestARushThatIsNeededAgainLastsLongerAndWaitsForNoDeadNode(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec, nodes := w.startCounting()
		defer crash(rec)
		w.pour(rec, 0, 1000)
		for _, from := range []int{1000, 3000} {
			w.set(paused, w.Map().Nodes...)
			time.AfterFunc(2*time.Second, func() { w.set(healthy, w.Map().Nodes...) })
			w.pour(rec, from, from+2000)
		}
		if got := w.copiesSent(rec, nodes, 5000, 6000); got != 2 {
			w.Errorf("%.2f copies were sent 8 s after a relapse", got)
		}
		w.set(down, w.Map().Nodes[0])
		if longest := w.longestWait(rec, "room", 6); longest > 200*time.Millisecond {
			w.Errorf("a wait of %v", longest)
		}
		w.set(healthy, w.Map().Nodes[0])
		time.Sleep(time.Minute)
		w.pour(rec, 10_000, 11_000)
		if got := w.copiesSent(rec, nodes, 11_000, 12_000); got != 3 {
			w.Errorf("%.2f copies were sent once it was calm again", got)
		}
	})
}
