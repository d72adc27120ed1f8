package verdict

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
)

// passResult is what a pass has seen of the range. A sweeper's has only the tally and the cuts.
type passResult struct {
	closed     []*judge.Incident              // between any two lineages, compared or not, and each repeat that changed something
	blindRoots []history.Place                // where lineages begin with events of which they have no record
	gauges     []history.Place                // the first checks of the logs that began in a running room
	cuts       map[history.Place]*history.Cut // the events at each place where a lane was ended

	lastChecks map[history.Place]history.Pos // the last check or restore before each of those places
	lastHashes map[history.Place]uint64      // or the last hash of a whole state
	lastLanes  []history.Place               // where the lanes stood that were left to be judged, once all was read
	ignored    []pass.IgnoredEvent           // what late logs ignored, and may have had before
	frontier   *frontier                     // nil unless the judge made haste

	checkedChanges []pass.CheckedChange // on the last lanes
}

// takeTally notes a pass's tally, and the incidents that the book keeps in pages for the state that it resumed, if any.
func (p *passResult) takeTally(in *input, resumed *marks.Snapshot, tally pass.Tally) error {
	p.closed, p.blindRoots, p.gauges = tally.Closed, tally.Blind, tally.Gauges
	if resumed == nil {
		return nil
	}
	paged, err := in.book.Incidents(in.ctx, resumed.Pages)
	p.closed = append(paged, p.closed...)
	return err
}
