package succession

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Unproved is source.Log.Unproved, given when all recorders were last known to have sent their openings.
func (l *Log) Unproved(heard time.Time) (positions []history.Pos) {
	for _, p := range l.Pieces {
		r, first := p.Run, p.Run.start()+1
		// A log that begins with no restore begins with nothing, or at an unknown state.
		if r.counts() && p.From == first+p.Move.By && p.From > l.Expired && r.openedSince(heard) && (p.From > 1 || slices.Contains(r.restores, first)) {
			positions = append(positions, p.From)
		}
	}
	// A writer that has yet to add anything vouches for the log all the same.
	if r := l.Newest(); l.End > 0 && r.reach() == 0 && !r.Ended() && r.openedSince(heard) {
		positions = append(positions, l.End+1)
	}
	return positions
}

// Unvouched is source.Log.Unvouched, given the same.
func (l *Log) Unvouched(heard time.Time) []history.Pos {
	positions := l.Unproved(heard)
	if l.beganSince(heard) && !slices.Contains(positions, 1) {
		return slices.Insert(positions, 0, 1)
	}
	return positions
}

// beganSince reports whether a run that was opened since some time has taken position 1 automatically, or is about to.
func (l *Log) beganSince(heard time.Time) bool {
	if l.End == 0 {
		return !l.Newest().Ended() && l.Newest().openedSince(heard)
	}
	return l.Expired == 0 && slices.ContainsFunc(l.Pieces, func(p Piece) bool { return p.From == 1 && p.Run.counts() && p.Run.openedSince(heard) })
}

func (r *Run) openedSince(heard time.Time) bool {
	return protocol.TimeOf(r.Epoch).After(heard.Add(-clockSlack))
}
