package succession

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Set is short for history.Positions.
type Set = history.Positions

// Between is history.Between.
func Between(from, to history.Pos) Set { return history.Between(from, to) }

// SetOf is history.PositionsOf.
func SetOf(intervals []history.Interval) Set { return history.PositionsOf(intervals) }

// Readable returns the positions of a run that its node can serve.
func Readable(run *protocol.Run) Set {
	held := make([]protocol.Interval, len(run.Extents))
	for i, e := range run.Extents {
		held[i] = protocol.Interval{From: e.From, To: e.To}
	}
	if len(run.Damaged) == 0 {
		return SetOf(held)
	}
	return SetOf(held).Without(SetOf(slices.Clone(run.Damaged)))
}
