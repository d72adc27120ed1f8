package facts

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Question is the part of a query that an answer depends on.
type Question struct {
	Room         string
	Replicas     []string // all the room's, if empty
	Since, Until source.Bound
	States       []history.Place // those of a page, if it is one
	Reducer      reducer.Reducer
	Terms
}

// EndsEarly reports whether the logs may go on past the range.
func (q Question) EndsEarly() bool { return !q.Until.IsZero() || len(q.States) > 0 }

// Input is what every stage is given: the question, its range, and the means to read and replay records.
// A driver makes one for each analysis, so nothing in it changes under a stage. It has no report.
type Input struct {
	Question
	Ctx      context.Context
	Src      source.Source
	Replayer *replay.Replayer
	Origins  *history.Origins
	Extent   *Extent
	Book     *marks.Book
	Trust    uint64 // the book's states hold under this reducer up to this many events

	// LastListed returns what the sweeper's last listing in the book has found.
	LastListed func() ([]*report.Culprit, []Hole)
	// WholeRoom returns the facts of all the room's saved records. It is nil if the question leaves none out.
	WholeRoom func() (*Facts, error)
	// RoomOutvotes reports whether a record that the compared lineages outvote is outvoted too if all the room's logs are heard.
	RoomOutvotes func(accused history.Place) bool
	// GraceEnds returns when a hole will have lasted, if some of its grace is left.
	GraceEnds func(shown history.Place, left time.Duration) time.Time
}

// ListedSplits returns those of the sweeper's last listing.
func (in *Input) ListedSplits() []*report.Culprit {
	splits, _ := in.LastListed()
	return splits
}

// ListedHoles returns the holes that the sweeper has been watching.
func (in *Input) ListedHoles() []Hole {
	_, holes := in.LastListed()
	return holes
}

// Terms are what a driver asks of the stages. A query has none of them.
type Terms struct {
	// AsRead has the answer hold for the records in hand: no recorder has been or will be waited for, and a gap only ends a lineage.
	AsRead bool
	// Thrifty spares the nodes and the reducer, since many rooms share them: nothing is fetched on a guess, and no long search refines a write-up.
	Thrifty bool
	// OwnsBook says that the driver will save the book. So there is no newer one, and what is learned is worth a note in it.
	OwnsBook bool
}

// MayHoldMore reports whether a log's recorder may have records from before the question.
func (in *Input) MayHoldMore(l *timeline.Log) bool {
	if in.AsRead { // no flush was waited for
		return l.Tail == source.Silent || l.Tail == source.Live || l.Running
	}
	flushed := slices.Contains(in.Extent.Live, l.Replica)
	if w := in.Extent.Room.Window; w != nil { // an export up to its own moment has waited for the flush
		flushed = flushed || w.Until.IsZero() && !w.Through.IsZero()
	}
	return l.Tail == source.Silent || l.Running && !flushed
}
