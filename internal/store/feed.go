package store

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// feedLength is how many rooms the feed remembers, at least.
const feedLength = 1 << 20

// Cursor is a place in the feed of changes. The zero Cursor is before anything.
type Cursor struct{ Life, Serial uint64 }

// feed lists the rooms that changed. A room that nobody has read about since
// its last change isn't listed again, so a change mostly costs one comparison.
type feed struct {
	life uint64
	read atomic.Uint64 // the highest serial that was handed out

	mu      sync.Mutex
	last    uint64   // serial
	dropped uint64   // the last serial that is forgotten
	changes []change // in order
	stale   int      // of those
}

type change struct {
	serial uint64
	room   string
	stale  bool // the room is listed again later
}

// note lists a room, in place of its last listing. Otherwise a reader that comes
// every second would soon push out the cursor of one that comes every minute.
// It needs the room's lock.
func (f *feed) note(r *room) {
	noted := r.noted.Load()
	if noted > f.read.Load() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if noted > f.dropped {
		f.changes[f.after(noted-1)].stale = true
		f.stale++
	}
	if f.stale > len(f.changes)/2 || len(f.changes) == 2*feedLength {
		f.changes, f.stale = slices.DeleteFunc(f.changes, func(c change) bool { return c.stale }), 0
		if excess := len(f.changes) - feedLength; excess > 0 {
			f.dropped = f.changes[excess-1].serial
			f.changes = slices.Delete(f.changes, 0, excess)
		}
	}
	f.last++
	f.changes = append(f.changes, change{serial: f.last, room: r.name})
	r.noted.Store(f.last)
}

// after returns the index of the first change after a serial.
func (f *feed) after(serial uint64) int {
	return sort.Search(len(f.changes), func(i int) bool { return f.changes[i].serial > serial })
}

// Changed lists the rooms that gained records, claims or damage since a
// cursor, each once. If complete is false the cursor was too old or
// from before a restart, and any room may have changed.
func (s *Store) Changed(since Cursor) (rooms []string, next Cursor, complete bool) {
	f := &s.feed
	f.mu.Lock()
	next = Cursor{Life: f.life, Serial: f.last}
	f.read.Store(next.Serial)
	if complete = since.Life == f.life && since.Serial >= f.dropped && since.Serial <= next.Serial; complete {
		for _, c := range f.changes[f.after(since.Serial):] {
			if !c.stale {
				rooms = append(rooms, c.room)
			}
		}
	}
	f.mu.Unlock()
	// A room that left memory meanwhile has forgotten its last listing.
	seen := make(map[string]bool, min(len(rooms), 1<<16))
	return slices.DeleteFunc(rooms, func(name string) bool {
		again := seen[name]
		seen[name] = true
		return again
	}), next, complete
}
