package sweep

import (
	"cmp"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func (f feed) Asked() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.asked
}

func TestARoomThatIsAskedAboutIsSweptBeforeOtherBacklogs(t *testing.T) {
	withWorld(t, func(w *world) {
		const events = 40 * slice // four seconds of work
		rooms := roomNames(3000)
		w.cores = make(chan struct{}, 64)
		for _, name := range rooms {
			w.change(name, func(r *counters) { r.events = events })
		}
		w.startSweeper()
		time.Sleep(2 * time.Second)
		w.mu.Lock()
		w.asked = rooms[:2]
		w.mu.Unlock()
		time.Sleep(20 * time.Second)
		for _, name := range rooms[:2] {
			Equal(t, "events swept", w.room(name).swept, uint64(events))
		}
	})
}

func TestARoomThatIsAskedAboutGoesFirstAlsoAfterItsFirstVisit(t *testing.T) {
	withWorld(t, func(w *world) {
		const events = 40 * slice
		rooms := roomNames(1000)
		for _, name := range rooms {
			w.change(name, func(r *counters) { r.events = events })
		}
		w.startSweeper()
		time.Sleep(2 * time.Second)
		begun := slices.DeleteFunc(rooms, func(name string) bool { return w.room(name).swept == 0 })
		asked := slices.MinFunc(begun, func(a, b string) int { return cmp.Compare(w.room(a).swept, w.room(b).swept) })
		w.mu.Lock()
		w.asked = []string{asked}
		w.mu.Unlock()
		time.Sleep(12 * time.Second)
		Equal(t, "events swept", w.room(asked).swept, uint64(events))
	})
}
