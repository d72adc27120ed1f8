package store

import (
	"slices"
	"sync"
	"sync/atomic"
)

// feedLength is how many changes the feed remembers, at least.
const feedLength = 1 << 20

// Cursor is a place in the feed of changes. The zero Cursor is before anything.
type Cursor struct{ Life, Serial uint64 }

// feed lists the rooms that changed. A room that nobody has read about since
// its last change isn't listed again, so a change mostly costs one comparison.
type feed struct {
	life uint64
	read atomic.Uint64 // the highest serial that was handed out

	mu      sync.Mutex
	dropped uint64
	rooms   []string
}

// note lists a room. It needs the room's lock.
func (f *feed) note(r *room) {
	if r.noted > f.read.Load() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.rooms) == 2*feedLength {
		f.rooms, f.dropped = slices.Delete(f.rooms, 0, feedLength), f.dropped+feedLength
	}
	f.rooms = append(f.rooms, r.name)
	r.noted = f.dropped + uint64(len(f.rooms))
}

// Changed lists the rooms that gained records, claims or damage since a
// cursor, each once. If complete is false the cursor was too old or
// from before a restart, and any room may have changed.
func (s *Store) Changed(since Cursor) (rooms []string, next Cursor, complete bool) {
	f := &s.feed
	f.mu.Lock()
	next = Cursor{Life: f.life, Serial: f.dropped + uint64(len(f.rooms))}
	f.read.Store(next.Serial)
	if complete = since.Life == f.life && since.Serial >= f.dropped && since.Serial <= next.Serial; complete {
		rooms = slices.Clone(f.rooms[since.Serial-f.dropped:])
	}
	f.mu.Unlock()
	seen := make(map[string]bool, min(len(rooms), 1<<16))
	return slices.DeleteFunc(rooms, func(name string) bool {
		again := seen[name]
		seen[name] = true
		return again
	}), next, complete
}
