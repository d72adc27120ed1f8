package agree

import (
	"fmt"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// A replica joins a room in steps: the others list it, it opens its log, it restores a snapshot,
// and it applies a first event. Every healthy room passes through these, so none of them is a fault.

// requireTwoWritten notes the logs that have no record, and refuses unless two replicas are left to compare.
func (a *Agreement) requireTwoWritten() error {
	var blank []string
	written := map[string]bool{}
	for _, e := range a.Extent.Ends {
		if at := e.Place(); facts.Unwritten(at) {
			blank = append(blank, at.Replica)
		} else {
			written[at.Replica] = true
		}
	}
	for _, replica := range blank {
		detail := fmt.Sprintf("replica %q has no record in the range, so its state was not compared", replica)
		if len(written) < 2 {
			return &ruling.Doubt{Reason: source.Disjoint, Detail: detail}
		}
		a.Notes = append(a.Notes, detail)
	}
	return nil
}

// othersJustLoaded reports whether one replica alone has events, and another in use holds the snapshot that it began with.
// That one shares no event with it, but is only behind. The cuts must be known.
func (a *Agreement) othersJustLoaded() bool {
	for _, ahead := range a.Extent.Ends {
		if ahead.Cut.Size() == 0 {
			continue
		}
		snapshotIsShared := false
		for _, other := range a.Extent.Ends {
			switch {
			case other.Life.Log == ahead.Life.Log:
			case other.Cut.Size() > 0:
				return false
			case other.InUse && other.Life.Root() == ahead.Life.Root():
				snapshotIsShared = true
			}
		}
		if !snapshotIsShared {
			return false
		}
	}
	return true
}
