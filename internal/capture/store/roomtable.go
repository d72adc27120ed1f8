package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/capture/store/index"
)

// roomShards is how many locks the rooms' names are spread over.
const roomShards = 256

// roomTable finds the rooms that are in memory, and loads others from the index.
type roomTable struct {
	index *index.Index
	feed  *feed
	tips  *tips
	clock *clock

	shards [roomShards]shard
	reads  atomic.Int64 // for Stats
}

type shard struct {
	mu    sync.Mutex
	rooms map[string]*room
}

func newRoomTable(x *index.Index, f *feed, tips *tips, c *clock) *roomTable {
	t := &roomTable{index: x, feed: f, tips: tips, clock: c}
	for i := range t.shards {
		t.shards[i].rooms = map[string]*room{}
	}
	return t
}

func hashRoom(name string) uint64 { return xxh3.HashString(name) }

func (t *roomTable) shard(name string) *shard { return &t.shards[hashRoom(name)%roomShards] }

// peek returns a room that is in memory, unlocked, or nil.
func (t *roomTable) peek(name string) *room {
	sh := t.shard(name)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return sh.rooms[name]
}

// resident returns a room, locked, or nil if it isn't in memory.
func (t *roomTable) resident(name string, create bool) *room {
	for sh := t.shard(name); ; {
		sh.mu.Lock()
		r := sh.rooms[name]
		if r == nil && create {
			r = &room{name: strings.Clone(name)}
			sh.rooms[r.name] = r
			t.feed.join(r)
		}
		sh.mu.Unlock()
		if r == nil {
			return nil
		}
		r.mu.Lock()
		if !r.gone && (r.loaded || create) {
			r.catchUp()
			return r
		}
		gone := r.gone
		r.mu.Unlock()
		if !gone {
			return nil
		}
	}
}

// lock returns a room for writing. The caller unlocks it.
func (t *roomTable) lock(name string) (*room, error) {
	r, _, err := t.load(name)
	return r, err
}

// load is lock, and also reports whether the room was in memory.
func (t *roomTable) load(name string) (r *room, wasLoaded bool, err error) {
	r = t.resident(name, true)
	if r.used, r.disturbed, wasLoaded = true, true, r.loaded; !wasLoaded {
		if r.runs, r.isStub, err = loadRuns(t.index, name); err != nil {
			r.mu.Unlock()
			return nil, false, err
		}
		r.runs = slices.Clone(r.runs) // with none of the room that appending has left
		for i := range r.runs {       // a room is evicted only once it has been idle
			r.runs[i].heldBy = max(t.clock.uptime()-evictEvery, 0)
		}
		r.loaded = true
	}
	return r, wasLoaded, nil
}

// forget takes a locked room out of memory.
func (t *roomTable) forget(r *room) {
	sh := t.shard(r.name)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	delete(sh.rooms, r.name)
	t.feed.leave(r)
	r.gone = true
	t.tips.check(r)
}

// residents lists the rooms in memory, in order of name.
func (t *roomTable) residents() []*room { return byName(t.feed.residents()) }

func byName(rooms []*room) []*room {
	slices.SortFunc(rooms, func(a, b *room) int { return strings.Compare(a.name, b.name) })
	return rooms
}
