package sweep

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

// promise is the time within which a split must be listed.
const promise = 30 * time.Second

func TestSweepersShareRoomsAndTakeOver(t *testing.T) {
	withWorld(t, func(w *world) {
		first, _ := w.startSweeper()
		second, crash := w.startSweeper()
		time.Sleep(5 * time.Second)
		rooms := roomNames(5000) // enough for the slowest pace
		w.chatter(rooms, time.Minute)
		shares := map[*Sweeper]int{}
		for _, name := range rooms {
			visits := w.room(name).visits
			if len(visits) != 1 || visits[first]+visits[second] > 6 {
				t.Fatalf("%s had the visits %v", name, visits)
			}
			for s := range visits {
				shares[s]++
			}
		}
		if min(shares[first], shares[second]) < len(rooms)*2/5 {
			t.Fatalf("shares of %d and %d", shares[first], shares[second])
		}

		// Visits don't come in waves.
		for range 10 {
			before := first.Status().Visits
			w.chatter(rooms, 2*time.Second)
			if visits := first.Status().Visits - before; visits > uint64(shares[first])/5 {
				t.Fatalf("%d visits in two seconds", visits)
			}
		}

		// The worst case: the sweeper and a node go just before the last visits are due.
		for _, name := range rooms[:500] {
			w.split(name)
		}
		const beforeCrash = maxPace - 2*time.Second
		w.chatter(rooms[500:], beforeCrash)
		crash()
		w.stop[0]()
		w.chatter(rooms[500:], promise-beforeCrash)
		w.wantSplits(rooms[:500]...)
	})
}

func TestATakeoverOnSlowNodesLeavesAMargin(t *testing.T) {
	withWorld(t, func(w *world) {
		w.delay = 300 * time.Millisecond // as many visits wait at once as with 60,000 rooms and 40 ms
		w.startSweeper()
		_, crash := w.startSweeper()
		rooms := roomNames(8000)
		w.chatter(rooms, 40*time.Second)
		for _, name := range rooms[:500] {
			w.split(name)
		}
		w.chatter(rooms[500:], maxPace-time.Second)
		crash()
		w.stop[0]()
		w.chatter(rooms[500:], 8*time.Second)
		w.wantSplits(rooms[:500]...)
	})
}

func TestBusyRoomKeepsItsPaceBesideBacklogsAndBadReducers(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		rooms := roomNames(4500)
		hang := make(chan struct{})
		defer close(hang)
		for _, name := range rooms[:50] {
			w.write(name, 1e9)
		}
		for _, name := range rooms[50:100] {
			w.change(name, func(r *counters) { r.trouble = func() { <-hang } })
		}
		w.change(rooms[100], func(r *counters) { r.trouble = func() { panic("bug") } })
		w.split(rooms[101])
		for tick := range 600 {
			if tick%20 == 0 {
				for _, name := range rooms {
					w.write(name, 1)
				}
			}
			w.write("busy", 3*60) // three pairs of replicas
			time.Sleep(100 * time.Millisecond)
			if r := w.room("busy"); tick > 300 && r.events-r.swept > 6*3*60 {
				t.Fatalf("at 600 events a second, %d are unswept", r.events-r.swept)
			}
		}
		w.wantSplits(rooms[101])
		if status := s.Status(); status.Failing != 51 || status.Lag < 50*time.Second {
			t.Fatalf("the status hides the trouble: %+v", status)
		}
	})
}

func TestRoomsThatGrowBusyDoNotWaitForTheirQuietTurns(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		rooms := roomNames(4500)
		busy := append([]string{"new 1", "new 2", "new 3"}, rooms[:5]...)
		for tick := range 350 {
			for i := tick % 50; i < len(rooms); i += 50 {
				w.write(rooms[i], 1)
			}
			for i := 0; tick >= 300 && i < len(busy); i++ {
				w.write(busy[i], 3*60)
			}
			time.Sleep(100 * time.Millisecond)
		}
		for _, name := range busy {
			if r := w.room(name); r.events-r.swept > 25*3*60 {
				t.Errorf("after five busy seconds, room %q has %d of %d events unswept", name, r.events-r.swept, r.events)
			}
		}
	})
}

func TestWithItsCoresFullItKeepsTailsShortInEventsAndListsInTime(t *testing.T) {
	withWorld(t, func(w *world) {
		w.cores = make(chan struct{}, 2)
		w.startSweeper()
		rooms := roomNames(4500)
		busy := rooms[:100] // with the others, they would take 2.1 cores at their own paces
		for tick := range 600 {
			for i := tick % 50; i < len(rooms); i += 50 {
				w.write(rooms[i], 1)
			}
			for _, name := range busy {
				w.write(name, 190)
			}
			if w.write("busiest", 1000); tick == 300 {
				w.split(rooms[4000])
			}
			time.Sleep(100 * time.Millisecond)
			for _, name := range []string{"busiest", busy[tick%len(busy)]} {
				if r := w.room(name); tick > 400 && r.events-r.swept > 10_000 {
					t.Fatalf("%s has %d events unswept", name, r.events-r.swept)
				}
			}
		}
		w.wantSplits(rooms[4000])
	})
}

func TestAmongManyRoomsOneIsVisitedWhenItsMissingEventIsDue(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		rooms := roomNames(4000)
		w.chatter(rooms, maxPace+5*time.Second)
		due := time.Now().Add(maxPace + 2*time.Second)
		w.change(rooms[0], func(r *counters) { r.found.Again, r.found.Due = true, due })
		visits := func() (n int) {
			w.change(rooms[0], func(r *counters) { n = r.visits[s] })
			return n
		}
		w.chatter(rooms, maxPace+time.Second)
		before := visits()
		w.chatter(rooms, 4*time.Second)
		if n := visits() - before; n < 2 {
			t.Errorf("%d visits in the 3 s since it was due", n)
		}
	})
}

func TestOneNodesRestartSetsOffNoRushOfVisitsButTwoDo(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		rooms := roomNames(10_000)
		w.chatter(rooms, 2*time.Second)
		restart := func(nodes ...int) (visits uint64) {
			time.Sleep(2 * forgetAfter)
			before := s.Status().Visits
			for _, i := range nodes {
				w.stop[i]()
				w.startNode(i)
			}
			time.Sleep(maxPace + 2*time.Second)
			return s.Status().Visits - before
		}
		if visits, status := restart(0), s.Status(); visits == 0 || visits > 6000 || status.Lag > 0 {
			t.Errorf("%d visits after one node's restart, and %+v", visits, status)
		}
		if visits := restart(1, 2); visits < uint64(len(rooms)) {
			t.Errorf("%d visits after two nodes' restart", visits)
		}
	})
}

func TestASplitIsListedSoonAfterALongOutage(t *testing.T) {
	withWorld(t, func(w *world) {
		w.down = true
		w.startSweeper()
		w.split("room")
		time.Sleep(5 * time.Minute)
		w.mu.Lock()
		w.down = false
		w.mu.Unlock()
		time.Sleep(outageRetry + 2*checkInEvery)
		w.wantSplits("room")
	})
}

func TestSplitsOutliveEveryProcessAndAreAnnouncedOnce(t *testing.T) {
	withWorld(t, func(w *world) {
		var up atomic.Bool
		w.hook = func([]Finding) error {
			if !up.Load() {
				return errors.New("down")
			}
			return nil
		}
		_, crash := w.startSweeper()
		w.split("old")
		w.write("healthy", 10)
		time.Sleep(promise)
		up.Store(true)
		time.Sleep(maxRetry)
		found := w.survey().Splits[0].Found

		restartNodes := func() {
			for i, stop := range w.stop {
				stop()
				w.startNode(i)
			}
		}
		restartNodes()
		time.Sleep(3 * time.Second)
		w.wantSplits("old")

		crash()
		restartNodes()
		if summary := w.survey(); len(summary.Sweepers) > 0 {
			t.Fatalf("lists %v", summary.Sweepers)
		}
		w.startSweeper()
		time.Sleep(time.Second / 2)
		if summary := w.survey(); !summary.Sweepers[0].Starting {
			t.Fatal("an incomplete list passes for whole")
		}
		time.Sleep(2 * reportTTL)
		summary := w.survey()
		if len(summary.Splits) != 1 || !summary.Splits[0].Found.Equal(found) || summary.Sweepers[0].Starting {
			t.Fatalf("got %+v", summary)
		}

		// Its events expire, which no feed reports.
		w.mu.Lock()
		w.rooms["old"].splitsAt = nil
		w.mu.Unlock()
		time.Sleep(refreshEvery + promise)
		w.wantSplits()
		w.wantPosted("old a:1")
	})
}
