package facts

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
)

// PassResult is what a pass has seen of the range. A sweeper's has only the tally and the cuts.
type PassResult struct {
	Closed     []*judge.Incident              // between any two lineages, compared or not, and each repeat that changed something
	blindRoots []history.Place                // where lineages begin with events of which they have no record
	Gauges     []history.Place                // the first checks of the logs that began in a running room
	Cuts       map[history.Place]*history.Cut // the events at each place where a lane was ended

	LastChecks  map[history.Place]history.Pos // the last check or restore before each of those places
	LastHashes  map[history.Place]uint64      // or the last hash of a whole state
	JudgedLanes []history.Place               // where the lanes stood that were left to be judged, once all was read
	Retired     *history.Cut                  // the events that the lanes which had been ended before then had heard of
	Ignored     []pass.IgnoredEvent           // what late logs ignored, and may have had before
	Unreplayed  map[string]history.Interval   // as in pass.Tally
	Abandoned   bool                          // it dropped what waited for a match, as a listing amid a backlog does. That it saw no difference then proves nothing
	Frontier    *Frontier                     // nil unless the judge made haste

	CheckedChanges []pass.CheckedChange // on the last lanes
}

// TakeTally notes a pass's tally, and the incidents that the book keeps in pages for the state that it resumed, if any.
func (p *PassResult) TakeTally(in *Input, resumed *marks.Snapshot, tally pass.Tally) error {
	p.Closed, p.blindRoots, p.Gauges, p.Unreplayed = tally.Closed, tally.Blind, tally.Gauges, tally.Unreplayed
	if resumed == nil {
		return nil
	}
	paged, err := in.Book.Incidents(in.Ctx, resumed.Pages)
	p.Closed = append(paged, p.Closed...)
	return err
}

// Frontier is where each lane's first event waited for a match when the judge began to make haste.
type Frontier struct {
	Places []history.Place
	Common func() (*history.Cut, error) // the events that all had by then
}
