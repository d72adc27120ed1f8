package marks

import (
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// Where replicas apply events in different orders, only a reducer says that both did right. If that is the records' own
// build's, it speaks for any other. If it only stood in for that one, its word holds for no reducer of another name.

// mostStandIns bounds those of a book. Beyond that the oldest merge, which costs a query only replays.
const mostStandIns = 32

// StandIn is a stretch of the pass, by its reach, in which records were cleared by a reducer that stood in.
type StandIn struct {
	_        struct{} `cbor:",toarray"`
	From, To uint64
	Reducer  uint64 // a hash of its name, or zero for several
}

// NoteStandIn adds a stretch.
func (b *Book) NoteStandIn(r reducer.Reducer, from, to uint64) {
	name := xxh3.HashString(fullName(r))
	if n := len(b.StandIns) - 1; n >= 0 && b.StandIns[n].Reducer == name && from <= b.StandIns[n].To+2*b.Stride {
		b.StandIns[n].From, b.StandIns[n].To = min(b.StandIns[n].From, from), max(b.StandIns[n].To, to)
		return
	}
	if b.StandIns = append(b.StandIns, StandIn{From: from, To: to, Reducer: name}); len(b.StandIns) > mostStandIns {
		x, y := b.StandIns[0], &b.StandIns[1]
		if y.From, y.To = min(x.From, y.From), max(x.To, y.To); x.Reducer != y.Reducer {
			y.Reducer = 0
		}
		b.StandIns = b.StandIns[1:]
	}
}

// StandInsFor returns the stretches that a reducer must replay before it relies on the book.
func (b *Book) StandInsFor(r reducer.Reducer) []StandIn {
	name := xxh3.HashString(fullName(r))
	return slices.DeleteFunc(slices.Clone(b.StandIns), func(s StandIn) bool { return s.Reducer == name })
}

// SuspectAll has the book spare no replay.
func (b *Book) SuspectAll() {
	for replica := range b.Anchors {
		b.Suspect(replica, 1, history.MaxPos)
	}
}
