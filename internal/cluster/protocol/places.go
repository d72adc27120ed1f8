package protocol

import (
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/field"
)

// The methods by which a sweeper goes on where others have stopped.
var (
	NotePlace = method[SweptPlace, None](84, "note place", cluster.RoleSweeper, 16<<20).About(Unlogged, func(p SweptPlace) []string { return p.Owed.List() })
	FindPlace = method[SweptPlace, SweptPlace](85, "find place", cluster.RoleSweeper, 0).Guarded(guardPlace)
)

// SweptPlace says how far some partitions have been swept, by one node's feed.
//
// FindPlace takes only Rules and Share. Its Cursor is zero if any of those
// partitions has no place, and the rooms that changed last are then Owed too.
type SweptPlace struct {
	Rules  uint64 // a hash of what else decides the outcome of a sweep. A place holds only under the same.
	Share  Share
	Cursor Cursor
	// Owed are the rooms that need a visit though they may not change after Cursor. Something is amiss in them, or yet to be swept.
	Owed Names
}

func guardPlace(from *wire.Session, wanted SweptPlace, answer func(SweptPlace) (SweptPlace, error)) (SweptPlace, error) {
	found, err := answer(wanted)
	found.Owed = PackNames(NamesWithin(from.Prefix, found.Owed.List()))
	return found, err
}

// Share is a set of partitions.
type Share [cluster.Partitions / 8]byte

// Add puts a partition in the set.
func (s *Share) Add(p cluster.Partition) { s[p/8] |= 1 << (p % 8) }

// Drop takes a partition out of the set.
func (s *Share) Drop(p cluster.Partition) { s[p/8] &^= 1 << (p % 8) }

// Has reports whether a partition is in the set.
func (s *Share) Has(p cluster.Partition) bool { return s[p/8]&(1<<(p%8)) != 0 }

// Remove takes another set's partitions out, and reports whether it had any of them.
func (s *Share) Remove(other *Share) (hadAny bool) {
	for i := range s {
		hadAny = hadAny || s[i]&other[i] != 0
		s[i] &^= other[i]
	}
	return hadAny
}

// Names are rooms' names, each after its length. There may be more than a message can have items.
type Names []byte

// PackNames is the reverse of List.
func PackNames(rooms []string) (packed Names) {
	for _, room := range rooms {
		packed = field.Text(packed, room)
	}
	return packed
}

// List returns the names, up to any that is cut short.
func (n Names) List() (rooms []string) {
	for in := field.NewReader(n); !in.Done(); {
		room := in.Text()
		if in.Failed() {
			break
		}
		rooms = append(rooms, room)
	}
	return rooms
}
