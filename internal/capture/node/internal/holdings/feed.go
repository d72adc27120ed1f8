package holdings

import (
	"iter"
	"slices"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
)

const roomsPerPage = 8192

// Names returns a page of the rooms' names, in order, from one on.
func Names(s *store.Store, from string) (page []string, more bool, err error) {
	return firstPage(s.Rooms(from))
}

// NamesInUse is Names without the stubs.
func NamesInUse(s *store.Store, from string) (page []string, more bool, err error) {
	return firstPage(s.RoomsInUse(from))
}

func firstPage(rooms iter.Seq2[string, error]) (page []string, more bool, err error) {
	for room, err := range rooms {
		if err != nil || len(page) == roomsPerPage {
			return page, true, err
		}
		page = append(page, room)
	}
	return page, false, nil
}

// Changed returns a page of the rooms that have changed since a cursor.
func (r *Rooms) Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error) {
	rooms, next, _, err = r.List(since, true)
	return rooms, next, err
}

// List is Changed. It also reports whether the page is one of all rooms, since the feed doesn't reach the cursor. That may leave out the stubs.
func (r *Rooms) List(since protocol.Cursor, withStubs bool) (rooms []string, next protocol.Cursor, isAll bool, err error) {
	next = since
	if since.From == "" {
		rooms, now, complete := r.store.Changed(store.Cursor{Life: since.Life, Serial: since.Serial})
		if next = (protocol.Cursor{Life: now.Life, Serial: now.Serial}); complete && since != (protocol.Cursor{}) {
			return rooms, next, false, nil
		}
	}
	names := NamesInUse
	if withStubs {
		names = Names
	}
	rooms, more, err := names(r.store, since.From)
	if next.From = ""; more && err == nil {
		next.From = rooms[len(rooms)-1] + "\x00"
	}
	return rooms, next, true, err
}

// MayHaveChanged reports false only if a room has had nothing since a cursor but records of other runs than the chosen ones.
func (r *Rooms) MayHaveChanged(room string, since protocol.Cursor, isChosen func(replica string, epoch uint64) bool) bool {
	memory := roomMemories.Get().(*store.RoomMemory)
	defer roomMemories.Put(memory)
	grown, err := r.store.RunsSince(memory, room, store.Cursor{Life: since.Life, Serial: since.Serial})
	return err != nil || grown.Places == nil || slices.ContainsFunc(grown.Logs, func(log store.Log) bool {
		return slices.ContainsFunc(log.Runs, func(run store.Run) bool { return isChosen(log.Replica, run.Epoch) })
	})
}

// EachChanged gives visit each page of the rooms that have changed since a cursor, and returns where that leaves off.
func (r *Rooms) EachChanged(since protocol.Cursor, visit func(rooms []string) error) (protocol.Cursor, error) {
	for {
		rooms, next, err := r.Changed(since)
		if err == nil {
			err = visit(rooms)
		}
		if since = next; err != nil || next.From == "" {
			return next, err
		}
	}
}

// present returns the cursor that only later changes follow.
func (r *Rooms) present() protocol.Cursor {
	now := r.store.FeedEnd()
	return protocol.Cursor{Life: now.Life, Serial: now.Serial}
}
