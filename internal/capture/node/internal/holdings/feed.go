package holdings

import (
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
)

const roomsPerPage = 8192

// Names returns a page of the rooms' names, in order, from one on.
func Names(s *store.Store, from string) (page []string, more bool, err error) {
	for room, err := range s.Rooms(from) {
		if err != nil || len(page) == roomsPerPage {
			return page, true, err
		}
		page = append(page, room)
	}
	return page, false, nil
}

// Changed returns a page of the rooms that have changed since a cursor.
func (r *Rooms) Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error) {
	next = since
	if since.From == "" {
		rooms, now, complete := r.store.Changed(store.Cursor{Life: since.Life, Serial: since.Serial})
		if next = (protocol.Cursor{Life: now.Life, Serial: now.Serial}); complete && since != (protocol.Cursor{}) {
			return rooms, next, nil
		}
	}
	rooms, more, err := Names(r.store, since.From)
	if next.From = ""; more && err == nil {
		next.From = rooms[len(rooms)-1] + "\x00"
	}
	return rooms, next, err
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
