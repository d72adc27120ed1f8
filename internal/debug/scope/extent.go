package scope

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// ClockSkew is how far two clocks are taken to differ.
const ClockSkew = time.Second

// Extent is a range as it falls on the logs that one question compares. Nothing changes it once it is made.
type Extent struct {
	Room   *timeline.Room
	Forest *lineage.Forest
	Bounds *Range

	Replicas []string                // those that are compared, in order. A member may have no log.
	Logs     []*timeline.Log         // theirs
	Parts    map[*timeline.Log]*Part // of those; there are none if it IsPage, or if the bounds can't be read
	Departed []*timeline.Log         // those that are left out only because they have ended and expired
	// IsPage says that two states are compared, and that the range ends at them.
	IsPage bool
}

// Compares reports whether a replica is one of those that are compared.
func (x *Extent) Compares(replica string) bool {
	_, found := slices.BinarySearch(x.Replicas, replica)
	return found
}

// Stop is where the range ends in a log, or else its end.
func (x *Extent) Stop(l *timeline.Log) history.Pos {
	if part := x.Parts[l]; part != nil {
		return part.Stop
	}
	return l.End
}

// IsOpen reports whether the range takes in whatever follows a compared log's end.
func (x *Extent) IsOpen(l *timeline.Log) bool { return x.Parts[l] != nil && x.Parts[l].Open }

// CutAt is Range.CutAt.
func (x *Extent) CutAt(l *timeline.Log, pos history.Pos) (*history.Cut, error) {
	return x.Bounds.CutAt(l.Replica, pos)
}

// UnflushedFrom is a range with no known end that hasn't reached the nodes.
func UnflushedFrom(replica string, from history.Pos) source.Missing {
	return source.Missing{Range: source.Range{Replica: replica, From: from}, Reason: source.Unflushed}
}
