package verdict

import (
	"errors"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/analysis"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/marks"
)

// A page, or a question about some of the replicas, leaves records out. Those may side with a replica that seems outvoted,
// or hold the source of a snapshot with no `from`. Where a claim may rest on that, all of the room's saved records are passed over too.

// restOfTheRoom returns a facts.Input's WholeRoom and RoomOutvotes for the measured range. They read nothing until they are called.
func (in *inquiry) restOfTheRoom() (func() (*facts.Facts, error), func(history.Place) bool) {
	x := in.extent
	if len(in.Replicas) == 0 || x == nil || !x.LeavesOut() {
		return nil, func(history.Place) bool { return true }
	}
	whole := sync.OnceValues(func() (*analysis.Analysis, error) { return in.analyzeWholeRoom(x) })
	factsOf := func() (*facts.Facts, error) {
		room, err := whole()
		if err != nil {
			return nil, err
		}
		return room.Facts, nil
	}
	return factsOf, func(accused history.Place) bool {
		room, err := whole()
		return err == nil && room.Blame.Outvotes(accused) && !room.MayHideAVoice(accused, x) // nothing unread convicts
	}
}

// analyzeWholeRoom passes over every log as far as it is saved, under the head of a narrower range.
func (in *inquiry) analyzeWholeRoom(narrow *facts.Extent) (*analysis.Analysis, error) {
	room := in.sibling(Query{Until: in.Until})
	room.terms, room.needsEverySplit = facts.Terms{AsRead: true}, true
	if err := room.measure(narrow.Room.Head()); err != nil {
		return nil, err
	}
	return room.findSurelyWithAnyBook()
}

// sibling returns an inquiry into another range of the room, which shares this one's reducer, book and waits.
func (in *inquiry) sibling(q Query) *inquiry {
	q.Room, q.Reducer, q.Exhaustive, q.Oracle, q.Pace, q.Clocks = in.Room, in.Reducer, in.Exhaustive, in.Oracle, in.Pace, in.Clocks
	other := newInquiry(in.ctx, in.src, q)
	other.replayer, other.asked, other.holesDue = in.replayer, in.asked, in.holesDue
	other.borrowBook(in)
	in.sat += other.sat
	return other
}

// findSurelyWithAnyBook does without the marks if they fail it.
func (in *inquiry) findSurelyWithAnyBook() (*analysis.Analysis, error) {
	all, err := in.findSurely()
	if errors.Is(err, marks.ErrUnusable) {
		in.book = marks.New(in.src, in.Room)
		return in.findSurely()
	}
	return all, err
}
