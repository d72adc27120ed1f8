package index

import "github.com/cockroachdb/pebble/v2"

// The kinds of key. Names inside a key have their length in front, and numbers are 8 bytes,
// big-endian. The files named here are those of package index, which encode the values.
const (
	ClaimKeys = 'c' // room, replica, epoch: a long claim (runs.go)
	LostKeys  = 'd' // room, replica, epoch, last position, location: the first position of a range that was lost there
	EntryKeys = 'e' // room, replica, epoch, last position, latest second, oldest period: a row of entries (entry.go)

	// These change all the time. As neighbours they give tables that overlap none of the others.
	JournalKeys = 'h' // a serial number: a block's header and location (journal.go)
	FileKeys    = 'i' // a block file's name: its durable size; how much of it is bad, is waste, and is missing from its end; its earliest arrival; its series
	ChangeKeys  = 'j' // a serial number, room: when it was saved (feed_stored.go).
	ClockKey    = "k" // readings of the two clocks (clock.go)
	ReplayKey   = "l" // the first commit of the write-ahead log that isn't wholly in the index
	MarkKeys    = 'm' // room, key: version, value
	MetaKeys    = 'n' // a key of the node's own
	FeedKey     = "o" // which cursors of the feed hold (feed_stored.go).

	PastKeys   = 'p' // room: the runs that seldom change (runs.go)
	RoomKeys   = 'r' // room: the other runs
	StubKeys   = 's' // room: the same, with its floors, if it has no records (stubs.go). It takes level 4.
	probeKey   = "u" // only ever deleted: see checkNumbering
	VersionKey = "v" // of the whole folder (level.go)
	ValueKeys  = 'w' // room, replica, epoch: the values that a floor keeps for short records (spell_floors.go). It takes level 3.
	FloorKeys  = 'x' // room, replica, epoch, position: a checkpoint that outlives its records

	// Labels lie apart too, so that a start needn't read the cases.
	LabelKeys    = 'y' // room, incident, 'f' for its facts or 'c' for its case: a keepsake's label (keepsakes.go)
	KeepsakeKeys = 'z' // the same: the whole keepsake
)

// splitTables ends a table where the kind of key changes. Saving a few rooms would
// otherwise give one that spans the index, and compacting that rewrites all between.
func splitTables(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	for _, border := range []byte{EntryKeys, JournalKeys, FileKeys, PastKeys, StubKeys, StubKeys + 1, FloorKeys, KeepsakeKeys} {
		if len(start) == 0 || start[0] < border {
			return pebble.SpanPolicy{}, []byte{border}, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}
