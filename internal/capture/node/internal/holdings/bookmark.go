package holdings

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	// bookmarksLevel is that of the programs which take an erased room's name out of a bookmark.
	bookmarksLevel cluster.Level = 3
	bookmarkEvery                = 30 * time.Second
)

// Bookmark spares a watch over all of a node's rooms from reading them all again at each start. It stores
// the few that were of interest, and a place in the feed of changes: no other room can have become so.
type Bookmark struct {
	rooms *Rooms
	view  *cluster.View
	key   string

	// next is the place that Keep will store. It is a whole period old by then, so the watch has heard of all before it.
	next    protocol.Cursor
	nextDue time.Time
	writing wait.Turn
}

type storedBookmark struct {
	Map    uint64
	Cursor protocol.Cursor
	Rooms  []string
}

// NewBookmark returns the one under a key of package meta.
func (r *Rooms) NewBookmark(key string, view *cluster.View) *Bookmark {
	return &Bookmark{rooms: r, view: view, key: key, writing: wait.NewTurn()}
}

// Resume gives visit, a page at a time, the rooms that may be of interest under a map. With no bookmark that holds, those are all.
func (b *Bookmark) Resume(m *cluster.Map, visit func(rooms []string) error) (next protocol.Cursor, _ error) {
	stored, err := meta.Load[storedBookmark](b.rooms.store, b.key)
	if err != nil || !m.PlacesAs(stored.Map) {
		stored = storedBookmark{}
	}
	changed, next, err := b.rooms.Changed(stored.Cursor)
	if err != nil {
		return next, err
	}
	if err := visit(slices.Compact(slices.Sorted(slices.Values(append(stored.Rooms, changed...))))); err != nil || next.From == "" {
		return next, err
	}
	return b.rooms.EachChanged(next, visit)
}

// Keep is called whenever the watch is up to date under a map. Now and then it stores the rooms that are of interest.
func (b *Bookmark) Keep(m *cluster.Map, ofInterest func() []string) {
	if m.Level < bookmarksLevel || time.Now().Before(b.nextDue) {
		return
	}
	place := b.next
	if b.next, b.nextDue = b.rooms.present(), time.Now().Add(bookmarkEvery); place == (protocol.Cursor{}) {
		return
	}
	defer b.writing.Take()()
	_ = b.write(storedBookmark{m.Version, place, ofInterest()}) // an older one only has more rooms read
}

// ForgetErased takes the erased rooms' names out of it.
func (b *Bookmark) ForgetErased() error {
	defer b.writing.Take()()
	stored, err := meta.Load[storedBookmark](b.rooms.store, b.key)
	if err != nil || len(stored.Rooms) == 0 {
		return err
	}
	return b.write(stored)
}

func (b *Bookmark) write(stored storedBookmark) error {
	stored.Rooms = slices.DeleteFunc(stored.Rooms, b.view.Map().Erased.Has)
	return b.rooms.store.NoteMeta(b.key, protocol.Encode(stored))
}
