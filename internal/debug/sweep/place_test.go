package sweep

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

func (f feed) reaches(since protocol.Cursor) bool {
	return since.Life == f.life || f.storesFeeds && since.Life != 0
}

func (f feed) FeedLife() uint64                       { return f.life }
func (f feed) LastChanged() ([]string, error)         { return nil, nil }
func (f feed) SetMeta(key string, value []byte) error { return f.NoteMeta(key, value) }

func (f feed) Meta(string) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.places[f.node], nil
}

func (f feed) NoteMeta(_ string, value []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.places[f.node] = value
	return nil
}

func (w *world) restartNodes() {
	for i, stop := range w.stop {
		stop()
		w.startNode(i)
	}
}

func TestANewSweeperVisitsOnlyWhatTheLastOnesLeft(t *testing.T) {
	withWorld(t, func(w *world) {
		w.storesFeeds = true
		for _, name := range roomNames(500) {
			w.write(name, 3)
		}
		w.split("listed")
		w.split("unreadable")
		w.change("unreadable", func(r *counters) { r.events, r.failure = 0, source.ErrUnavailable })
		_, crashOne := w.startSweeper()
		_, crashOther := w.startSweeper()
		time.Sleep(2 * forgetAfter)
		crashOne()
		crashOther()
		w.mu.Lock()
		w.rooms["unreadable"].events, w.rooms["unreadable"].failure = 1, nil // which is in no feed
		w.mu.Unlock()
		w.split("new")
		w.restartNodes()

		next, _ := w.startSweeper()
		time.Sleep(3 * time.Second)
		w.wantSplits("listed", "unreadable", "new")
		Equal(t, "starting", next.Status().Starting, false)
		for _, name := range roomNames(500) {
			Equal(t, "visits to an idle room", w.room(name).visits[next], 0)
		}
	})
}

func TestASweeperThatDiesAmongItsArrearsLeavesThemToTheNext(t *testing.T) {
	for _, lasts := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 6 * time.Second} {
		withWorld(t, func(w *world) {
			w.storesFeeds, w.cores = true, make(chan struct{}, 1)
			for _, name := range roomNames(6000) {
				w.write(name, 3)
			}
			_, crash := w.startSweeper()
			time.Sleep(lasts)
			crash()
			w.startSweeper()
			time.Sleep(promise)
			for _, name := range roomNames(6000) {
				Equal(t, "events swept", w.room(name).swept, uint64(3))
			}
		})
	}
}

func TestANewSplitDoesNotWaitForTheArrears(t *testing.T) {
	withWorld(t, func(w *world) {
		w.cores = make(chan struct{}, 1) // a thousand visits a second
		for _, name := range roomNames(20_000) {
			w.write(name, 3)
		}
		s, _ := w.startSweeper()
		time.Sleep(6 * time.Second)
		w.split("new")
		time.Sleep(4 * time.Second)
		w.wantSplits("new")
		if status := s.Status(); !status.Starting || status.Waiting > 3000 {
			t.Errorf("want a sweeper that is starting, and has taken in few rooms: %+v", status)
		}
	})
}

func TestARoomThatWasTakenInButNotSweptIsLeftToTheNextSweeper(t *testing.T) {
	withWorld(t, func(w *world) {
		w.storesFeeds, w.down = true, true
		w.split("r")
		_, crash := w.startSweeper()
		time.Sleep(5 * time.Second)
		crash()
		w.mu.Lock()
		w.down = false
		w.mu.Unlock()
		w.startSweeper()
		time.Sleep(5 * time.Second)
		w.wantSplits("r")
	})
}

func TestAnOverloadedSweeperStillWorksOffItsArrears(t *testing.T) {
	withWorld(t, func(w *world) {
		w.delay = 4 * time.Second
		live := roomNames(5000)
		w.startSweeper()
		w.chatter(live, 20*time.Second)
		for _, stop := range w.stop {
			stop()
		}
		w.split("missed")
		w.restartNodes()
		for waited := time.Duration(0); w.room("missed").swept == 0; waited += 10 * time.Second {
			if waited > 5*time.Minute {
				t.Fatal("a room that changed while no feed was read has had no visit")
			}
			w.chatter(live, 10*time.Second)
		}
	})
}
