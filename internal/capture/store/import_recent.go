package store

import (
	"maps"
	"sync"
)

// recentImports knows the rooms with a short block that may yet be filed: by an Import that is under way, or once more by a
// replay. Neither looks again at what it rests on, so that must stay until then. Rooms are known by their hashes.
type recentImports struct {
	mu       sync.Mutex
	underWay map[uint64]int
	before   map[uint64]uint64 // a commit that all of the room's imports precede
	trimmed  uint64            // the first commit that a restart would replay
}

// begin takes opened blocks, before anything is asked of what they rest on. End takes the log's next commit.
func (r *recentImports) begin(blocks ...Block) (end func(next uint64)) {
	var rooms []uint64
	for _, b := range blocks {
		if b.Opened.IsShort() {
			rooms = append(rooms, hashRoom(b.Opened.Room))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay == nil {
		r.underWay, r.before = map[uint64]int{}, map[uint64]uint64{}
	}
	for _, room := range rooms {
		r.underWay[room]++
	}
	return func(next uint64) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, room := range rooms {
			if r.underWay[room]--; r.underWay[room] == 0 {
				delete(r.underWay, room)
			}
			if next > r.trimmed {
				r.before[room] = max(r.before[room], next)
			}
		}
	}
}

// trim hears that no commit before one will be replayed.
func (r *recentImports) trim(first uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trimmed = first
	maps.DeleteFunc(r.before, func(_, before uint64) bool { return before <= first })
}

// has must be asked under the room's lock.
func (r *recentImports) has(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	room := hashRoom(name)
	return r.underWay[room] > 0 || r.before[room] > 0
}
