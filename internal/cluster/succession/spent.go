package succession

import (
	"slices"

	"example.com/splitpoint/internal/cluster/protocol"
)

// Spent returns the runs that nobody will need again. The answers must cover all
// that is saved, which takes so many copies.
//
// It names none until the newest run's base is saved. From then on every opening
// sees that base, so the path to it is final.
func (l *Log) Spent(copies int) (spent protocol.Spent) {
	newest := l.Newest()
	for _, c := range newest.Copies {
		if c.base == newest.Base.Pos && c.end == newest.End {
			copies--
		}
	}
	if copies > 0 || (newest.Base.Pos == 0 && len(l.Pieces) > 0) {
		return spent
	}
	// The last run that has wholly expired stays, for its checkpoint.
	spent.Oldest = l.oldest
	for _, p := range l.Pieces {
		if p.Run != newest && p.To <= l.Expired {
			spent.Oldest = p.Run.Epoch
		}
	}
	for _, r := range slices.Backward(l.Runs[:len(l.Runs)-1]) {
		if r.Epoch <= newest.Base.Epoch || r.addsTo(newest) {
			spent.After = r.Epoch
			break
		}
		spent.Before = newest.Epoch
	}
	return spent
}

// addsTo reports whether a run that is off the log's path says anything that the newest doesn't.
func (r *Run) addsTo(newest *Run) bool {
	return r.Last.To > 0 || r.Unfenced || r.End > max(newest.Base.Pos, newest.End) || (len(r.Members) > 0 && len(newest.Members) == 0)
}
