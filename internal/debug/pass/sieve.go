package pass

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// A sieve looks at a window: some records of every lane. It knows nothing else of the room, so all cores can sift at once.
// It takes out the events that a round would match and forget, and leaves the others as steps, for an ordinary Settle.
//
// Events that share a key go out together, or not at all. Such a group is calm if
//
//   - each event has one payload and one set of keys;
//   - each use finds its key as the last one left it, and the reducer gives each record that isn't the same on all lanes;
//   - two lanes that begin equal on a key are equal at each of their matches;
//   - two that don't are unequal at each, and the order of each stretch between them doesn't matter.
//
// The sieve gives up on a window with a hole, a repeat that isn't harmless or a whole state.
// What it had to assume is in its result, and the pass checks that against its real state (land.go).

// siftedLanes is the most lanes that a sieve takes.
const siftedLanes = 8

// sieve is for one goroutine. Its owner fills in the first fields, and those of the rows. The rest is space.
type sieve struct {
	origins  *history.Origins
	replayer *replay.Replayer
	rows     []siftedRow
	// waits guesses whether a record from before the window waits there, if some lane's row lacks its event.
	waits func(lane int, offset int32) bool
	// recall finds a key's value before a record.
	recall func(lane int, offset int32, key string) (lineage.Value, error)
	// cleared says that the judge would replay none of the records.
	cleared bool
	// One event in sampleEvery is replayed even if its records are the same, counting from sampleFrom. Zero is none.
	sampleEvery, sampleFrom int

	originIDs, eventIDs, keyIDs index

	named   []siftedOrigin
	events  []siftedEvent
	bodies  []body
	uses    []siftedUse
	parents []siftedDot
	keys    []siftedKey
	places  []int32 // for each event and lane, its index among the row's cells, from 1
	clash   bool    // two names have one hash

	lacked           int // events that some lane lacks at the end
	queue            []int32
	following, nexts []int32 // the next event after each use, and on each key and lane, from 1

	tangled, strands []int32
	damaged          []damage
	verifiers        [replay.Seats]verifier
	unverified       []int32 // events
	stretches        []stretch
	failed           bool // the reducer has, and gets no more replays
	keptSizes        []bool
}

// siftedRow is one lane's records. An offset counts them from the window's first, so those before it have negative ones.
type siftedRow struct {
	timeline.Strip
	earlier []int32 // the offsets of the first records, which lie before the window

	cells []cell   // the records that apply a new event
	fresh int      // the first cell in the window
	heard []uint64 // by origin, the last number that the records so far have named
	owns  []siftedOwn
}

type cell struct{ offset, event, body, following int32 }

type siftedOrigin struct {
	name string
	hash uint64
}

// siftedDot is an event, by its origin's index in the window.
type siftedDot struct {
	origin int32
	seq    uint64
}

// span is a part of one of the sieve's lists.
type span struct{ from, to int32 }

type siftedEvent struct {
	dot    siftedDot
	digest uint64
	body   int32 // its first
	uses   span  // one for each key that any lane's record has
	lanes  uint8 // that have it

	differs bool // not all its records are the same
	odd     bool // or have the same keys, or the same payload
	builds  bool // more than one build has applied it
	past    bool // it was matched before the window
	blocked bool // it waits at the window's end
}

func (e *siftedEvent) matched() bool { return !e.past && !e.blocked }

// body is a record, which any number of lanes may share.
type body struct {
	*history.Record
	uses, parents span
	sum           uint64 // what it adds to the running hash
	event, next   int32  // the event's next body, or zero
	clone         *timeline.Entry
}

type siftedUse struct {
	before, after uint64
	key, body     int32
	previous      int32 // the event before it on the first lane
}

type siftedKey struct {
	name     string
	hash     uint64
	text     []byte // the last value that was hashed
	textHash uint64

	lane  int32 // which of the lanes the next two fields are for, from 1
	last  int32 // event
	value uint64

	count   int32 // of its matched events
	strands span  // if it is tangled, each lane's uses in turn
	damage  int32 // its index in damaged, from 1
	tangled bool  // the lanes have other records on it, or another order

	group int32
	// These are for the key that stands for a group.
	unsure, damaged, tied bool
}

// sifting is how far a sieve got.
type sifting uint8

const (
	unread  sifting = iota
	crowded         // it knows which events wait at the end, and those are too many
	sifted
)

// sift works out what the rows' records do to a pass, unless some number of events wait on one lane afterwards.
func (s *sieve) sift(w *window, mostWaiting int) sifting {
	if !s.number(w) {
		return unread
	}
	s.findMatch(w)
	if slices.ContainsFunc(w.lanes, func(l windowLane) bool { return len(l.waiting) >= mostWaiting }) {
		return crowded
	}
	s.compareKeys(w)
	if !s.cleared && !s.verify(w) {
		return unread
	}
	s.thinOwns(w)
	s.sumUp(w)
	return sifted
}

func (s *sieve) usesIn(part span) []siftedUse { return s.uses[part.from:part.to] }

func (s *sieve) placesOf(event int32) []int32 { return s.places[int(event)*len(s.rows):][:len(s.rows)] }

// sized returns a slice of some length, which may hold what it did before.
func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
