package collate

import (
	"math/bits"
	"slices"

	"example.com/splitpoint/history"
)

// Room is all that is carried from one block to the next: each lane's cut, and the records that wait for a match.
// That is a few words for each origin and lane, and in a healthy room the events in flight.
type Room struct {
	Replicas []string // one for each lane
	At       Positions
	Origins  *history.Origins

	lanes   []lane
	names   []string        // of the origins, as far as they have been needed
	waiting []waitingRecord // while no Collator has the room
	// passed has each lane's last matched record of a key, if that follows one which waits. It knows of none through passedFrom.
	passed     map[laneKey]history.Pos
	passedFrom Positions
}

type lane struct {
	chain        history.ChainHash // zero if it isn't known
	tops         []uint64          // by origin
	holed        *history.Cut      // as it began, if that had holes
	holes        uint64
	size, digest uint64 // of its cut, with the holes filled
	sum          uint64 // its running hash, less the quiet events, which add the same to all
	owns         []own  // its last, and those that another lane has yet to reach
}

type waitingRecord struct {
	lane int
	*history.Record
}

type laneKey struct {
	lane uint8
	key  uint64
}

// NewRoom returns a room whose logs, at most Lanes of them, have no record yet.
func NewRoom(origins *history.Origins, replicas []string) *Room {
	return &Room{Replicas: replicas, Origins: origins, lanes: make([]lane, len(replicas))}
}

// RoomAt returns a room whose logs are as Stand has found them.
func RoomAt(origins *history.Origins, replicas []string, stands []Standing) *Room {
	r := NewRoom(origins, replicas)
	for i, stand := range stands {
		l := &r.lanes[i]
		r.At[i], l.sum = stand.Pos, stand.State.Lo
		for top := range stand.Cut.Tops() {
			l.tops = lengthened(l.tops, int(top.Origin)+1)
			l.tops[top.Origin] = top.Seq
			l.size, l.digest = l.size+top.Seq, l.digest+through(top)
		}
		if stand.Had.HasHoles() {
			l.holed, l.holes = stand.Had, l.size-stand.Had.Size()
		}
		for _, e := range stand.Waiting {
			r.waiting = append(r.waiting, waitingRecord{i, e.Record})
		}
		l.recallOwns(stand.Applied)
	}
	r.passedFrom = r.At
	r.compareOwns(new(Leaf)) // those were due earlier
	return r
}

func (r *Room) id(dot history.Dot) history.ID {
	if r.names = lengthened(r.names, int(dot.Origin)+1); r.names[dot.Origin] == "" {
		r.names[dot.Origin] = r.Origins.ID(dot).Origin
	}
	return history.ID{Origin: r.names[dot.Origin], Seq: dot.Seq}
}

// mayHavePassed reports whether an earlier match may have taken a lane's use of a key that follows some position.
func (r *Room) mayHavePassed(lane int, key uint64, pos history.Pos) bool {
	return pos < r.passedFrom[lane] || pos < r.passed[laneKey{uint8(lane), key}]
}

// reaches reports whether a lane has applied an event, or gone past it.
func (l *lane) reaches(dot history.Dot) bool {
	return int(dot.Origin) < len(l.tops) && l.tops[dot.Origin] >= dot.Seq
}

// through stands for an origin's events up to one of them.
func through(top history.Dot) uint64 {
	hi, lo := bits.Mul64(top.Seq*0x9E3779B97F4A7C15, (top.Seq+uint64(top.Origin)<<32+0x632BE59BD9B4E019)*0xD6E8FEB86659FD93)
	return hi ^ lo
}

// digestOf stands for one event. Those of a cut's events add up to the sum of through for its tops.
func digestOf(dot history.Dot) uint64 {
	return through(dot) - through(history.Dot{Origin: dot.Origin, Seq: dot.Seq - 1})
}

// sized returns a slice of some length, which may hold what it did before.
func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// lengthened adds zeros to a slice until it has some length.
func lengthened[T any](s []T, n int) []T {
	if n <= len(s) {
		return s
	}
	return append(s, make([]T, n-len(s))...)
}
