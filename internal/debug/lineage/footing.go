package lineage

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/timeline"
)

// Footing is where a life that began with a restore stood at some position. That depends on the life's own records alone.
type Footing struct {
	Pos   history.Pos
	State history.StateHash
	Cut   []byte // nil if it isn't kept
}

// Where each replica has an origin of its own, cuts grow with the moves, and all footings together with their square.
// So of the lives that are over, only the last largeFootings keep a cut of more than smallCut bytes.
const smallCut, largeFootings = 256, 32

// Tread measures the lives that are over, and brings each Footing up to its life's end.
// It is for the owner of the marks, whose anchors tie those to the records.
func (f *Forest) Tread() error {
	var behind, large []*Life
	for _, life := range f.Lives {
		if life.isOver() && !life.IsMeasured() || life.Start == timeline.Restored && life.Footing.Pos != life.End {
			behind = append(behind, life)
		}
	}
	err := wait.Each(behind, (*Life).tread)
	for _, life := range f.Lives {
		if len(life.Footing.Cut) > smallCut && life.isOver() {
			large = append(large, life)
		}
	}
	slices.SortStableFunc(large, func(x, y *Life) int { return cmp.Compare(y.Reach, x.Reach) })
	for _, life := range large[min(len(large), largeFootings):] {
		life.Footing = Footing{Pos: life.Footing.Pos}
	}
	return err
}

func (life *Life) isOver() bool { return life.Replaced || life.Log.Ended() }

func (life *Life) tread() error {
	last, err := life.Last()
	if err != nil {
		return err
	}
	if life.Start == timeline.Restored && last.Sight == (history.Sight{}) {
		life.Footing = Footing{Pos: last.Pos, State: last.State, Cut: append([]byte{}, last.Cut.Bytes()...)}
	} else if life.Start == timeline.Restored && life.isOver() {
		life.Footing = Footing{Pos: last.Pos}
	}
	if life.isOver() {
		return life.Measure()
	}
	return nil
}

// HasFooting reports whether Last takes no reading.
func (life *Life) HasFooting() bool { return life.Footing.Pos == life.End && life.Footing.Cut != nil }

// IsKnownToEndWithin reports whether its footing shows, with no reading, that all the events that a life ever had are among some.
func (life *Life) IsKnownToEndWithin(events *history.Cut) bool {
	if !life.HasFooting() {
		return false
	}
	last, err := life.Last()
	return err == nil && events.Contains(last.Cut)
}

// lendFooting has a life's log go on from a stored one.
func (life *Life) lendFooting(stored Footing) {
	if life.Start != timeline.Restored || stored.Pos < life.Base || stored.Pos > life.End {
		return
	}
	if life.Footing = stored; stored.Cut != nil {
		life.Log.StandAt(history.Checkpoint{Pos: stored.Pos, State: stored.State, Cut: stored.Cut})
	}
}
