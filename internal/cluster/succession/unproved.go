package succession

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Unproved is source.Log.Unproved, given when all recorders were last known to have sent their openings.
func (l *Log) Unproved(heard time.Time) (positions []history.Pos) {
	recent := func(r *Run) bool { return protocol.TimeOf(r.Epoch).After(heard.Add(-clockSlack)) }
	for _, p := range l.Pieces {
		r, first := p.Run, p.Run.start()+1
		// A log that begins with no restore begins with nothing, or at an unknown state.
		if r.counts() && p.From == first+p.Move.By && p.From > l.Expired && recent(r) && (p.From > 1 || slices.Contains(r.restores, first)) {
			positions = append(positions, p.From)
		}
	}
	// A writer that has yet to add anything vouches for the log all the same.
	if r := l.Newest(); l.End > 0 && r.reach() == 0 && !r.Ended() && recent(r) {
		positions = append(positions, l.End+1)
	}
	return positions
}
