package verdict_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
)

// distant is a live source that takes its time over a head.
type distant struct {
	*world
	head, fresh time.Duration
}

func (d distant) Head(ctx context.Context, room string) (source.Head, error) {
	time.Sleep(d.head)
	return d.world.Head(ctx, room)
}

func (d distant) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	time.Sleep(d.fresh)
	return d.world.Head(ctx, room)
}

func (distant) Follow(context.Context, string, []source.Sequel) (func(), error) {
	return nil, source.ErrNotPlain
}

const skipOnB = "a: p:1 x+1, p:2 x+1, p:3 y+1\nb: p:1 x+1, p:3 y+1"

func TestARoomThatOpensSlowlyIsSwept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("").count(1, 20, only(3))
		Equal(t, "splits", len(Must(w.sweeper(distant{world: w, head: time.Minute}).Sweep(t.Context(), room)).Splits), 1)
	})
}

func TestAHoleAtACloseGetsItsGraceHoweverOldItsRecordsSeem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(skipOnB)
		s := w.sweeper(distant{world: w})
		for _, want := range []int{0, 0, 0, 1} {
			Equal(t, "splits", len(Must(s.Sweep(t.Context(), room)).Splits), want)
			time.Sleep(4 * time.Second)
		}
	})
}

// idling is a cluster that has had its logs' last records since some time.
type idling struct {
	distant
	since time.Time
}

func (s idling) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.distant.Head(ctx, room)
	for i := range head.Logs {
		head.Logs[i].Idle = time.Since(s.since)
	}
	return head, err
}

func TestAHolesGraceRunsFromWhenTheNodesGotIt(t *testing.T) {
	for _, tail := range []source.Tail{source.Live, source.Closed} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(skipOnB)
			w.SetTail(room, "b", tail)
			s := w.sweeper(idling{distant{world: w}, time.Now()})
			for _, want := range []int{0, 0, 1} {
				time.Sleep(4 * time.Second)
				Equal(t, "splits", len(Must(s.Sweep(t.Context(), room)).Splits), want)
			}
		})
	}
}

func TestASkipThatWaitsForASilentRecorderHasADueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(skipOnB)
		w.SetTail(room, "b", source.Silent)
		s := w.sweeper(w)
		for range 3 {
			Must(s.Sweep(t.Context(), room))
			time.Sleep(time.Minute)
		}
		Equal(t, "due in", time.Until(Must(s.Sweep(t.Context(), room)).Due), 10*time.Second)
	})
}

func TestAWaitForARecorderPutsOffNoLaterSkip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, seq := newWorld("a: p:1 x+1, p:2 x+1, p:3 y+1\nb: check, p:1 x+1, p:3 y+1"), 3
		w.SetTail(room, "b", source.Live)
		s := w.sweeper(distant{world: w, fresh: 6 * time.Second})
		for want := 1; want <= 2; want++ {
			for began := time.Now(); len(Must(s.Sweep(t.Context(), room)).Splits) < want; time.Sleep(time.Second) {
				if time.Since(began) > 30*time.Second {
					t.Fatalf("skip %d isn't listed", want)
				}
				seq++
				w.count(seq, seq, only(0))
			}
			w.play("a", fmt.Sprintf("p:%d z+1", seq+1))
			seq += 2
			w.count(seq, seq, only(0))
		}
	})
}

func TestAListedSkipStaysWhenItsLogOpensAgainUnderANewSweeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(skipOnB)
		Equal(t, "splits while it is closed", len(sweep(t, w.sweeper(distant{world: w})).Splits), 1)
		w.count(4, 4, only(0)).SetTail(room, "b", source.Live)
		Equal(t, "splits once it is open", len(Must(w.sweeper(distant{world: w}).Sweep(t.Context(), room)).Splits), 1)
	})
}

// flushing is a source whose recorders send what they hold once they are asked for it.
type flushing struct {
	*world
	flush func()
}

func (f flushing) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	f.flush()
	return f.Head(ctx, room)
}

// Replica b closes with a hole, and goes on as c.
func TestAMovedHoleIsListedOnlyOnItsHeirsWord(t *testing.T) {
	for unsent, want := range map[string]int{"p:2 x+1": 0, "p:4 y+1": 1, "": 1} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(skipOnB)
			hole := `{"room":%q,"replica":"c","pos":1,"restore":{"cut":{"p":3},"except":[["p:2","p:2"]],"state":{"x":1,"y":1},"from":{"replica":"b","pos":2}}}`
			Check(w.Append(room, "c", Must(new(lines.Parser).Parse(fmt.Appendf(nil, hole, room))).Record))
			w.now["c"] = &moment{1, w.now["b"].state, w.now["b"].cut}
			w.SetTail(room, "c", source.Live)
			s := w.sweeper(holdingBack{distant{world: w}, "c", sync.OnceFunc(func() {
				if unsent != "" {
					w.play("c", unsent)
					w.SetTail(room, "c", source.Live)
				}
			})})
			var swept visit.Swept
			for range 6 {
				if swept = Must(s.Sweep(t.Context(), room)); len(swept.Splits) > want {
					t.Fatalf("a skip is listed, while c holds %q", unsent)
				}
				time.Sleep(4 * time.Second)
			}
			Equal(t, "splits, once c has sent "+unsent, len(swept.Splits), want)
		})
	}
}

// holdingBack is a cluster to which one replica's recorder sends only once it is asked.
type holdingBack struct {
	distant
	replica string
	flush   func()
}

func (h holdingBack) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	if slices.Contains(replicas, h.replica) {
		h.flush()
	}
	return h.Head(ctx, room)
}

// Replica b has loaded what a's repeat leaves, or has spoiled a sound snapshot. Only a's recorder can say which.
func TestADriftFromAGuessedSourceIsListedOnlyOnThatOnesWord(t *testing.T) {
	for name, c := range map[string]struct {
		tail   source.Tail
		unsent string
		drifts int
	}{
		"it holds the repeat": {source.Live, "p:1 x+1", 0},
		"it holds nothing":    {source.Live, "", 1},
		"it is silent":        {source.Silent, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld("a: check, p:1 x+1\nb: copy a:2 as x+1")
			w.SetMembers(room, "a", "b")
			w.SetTail(room, "a", c.tail)
			s := w.sweeper(flushing{w, sync.OnceFunc(func() {
				if c.unsent != "" {
					w.play("a", c.unsent)
					w.SetTail(room, "a", c.tail)
				}
			})})
			var swept visit.Swept
			for range 5 {
				if swept = Must(s.Sweep(t.Context(), room)); len(swept.Splits) > c.drifts {
					t.Fatalf("if %s: %+v", name, swept)
				}
				time.Sleep(time.Minute)
			}
			Equal(t, "the splits if "+name, len(swept.Splits), c.drifts)
			Equal(t, "whether it waits if "+name, !swept.Due.IsZero(), c.tail == source.Silent)
			Equal(t, "whether they are said to differ if "+name, swept.Unexplained != "", c.tail == source.Silent)
		})
	}
}

func TestARollbackPastAMendedDriftLeavesNoRoomListedAsHealed(t *testing.T) {
	w := newWorld("a: check, p:1 x+1, check, secretly x+99, p:2 y+1, check\nb: check, p:1 x+1, check, p:2 y+1, check")
	s := w.sweeper(w)
	isOpen := func() bool {
		w.SetTail(room, "a", source.Live)
		w.SetTail(room, "b", source.Live)
		swept := sweep(t, s)
		return swept.Unexplained != "" || slices.ContainsFunc(swept.Splits, func(c *report.Culprit) bool { return c.Healed != report.Healed })
	}
	play := func(replica string, steps ...string) {
		for _, step := range steps {
			w.play(replica, step)
		}
	}
	Equal(t, "open after the drift", isOpen(), true)
	play("a", "secretly x+100", "p:3 y+1", "check")
	play("b", "secretly x+199", "p:3 y+1", "check")
	Equal(t, "open once both have a third value", isOpen(), false)
	play("a", "p:4 y+1", "check")
	play("b", "from b:3", "p:2 y+1", "p:3 y+1", "p:4 y+1", "check")
	Equal(t, "open after the rollback", isOpen(), true)
}
