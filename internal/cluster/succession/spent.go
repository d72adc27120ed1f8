package succession

import (
	"slices"

	"example.com/splitpoint/internal/cluster/protocol"
)

// Spent returns the runs that nobody will need again. The answers must cover all that is saved.
func (l *Log) Spent() (spent protocol.Spent) {
	// The last run that has wholly expired stays, for its checkpoint. It must lie
	// where it was written, since the runs that would say otherwise are forgotten.
	spent.Oldest = l.oldest
	newest := l.Newest()
	for _, r := range l.Runs[:len(l.Runs)-1] {
		if n := len(r.supplies); slices.Contains(l.Open, r) || (n > 0 && r.supplies[n-1].To > l.Expired) {
			break
		}
		if slices.ContainsFunc(l.Pieces, func(p Piece) bool { return p.Run == r && !p.moved() }) {
			spent.Oldest = r.Epoch
		}
	}
	for _, r := range slices.Backward(l.Runs[:len(l.Runs)-1]) {
		if (!r.Closed && !r.Drained) || r.reach() > 0 || r.Fencing || r.Concludes || r.askedTwice || (len(r.Members) > 0 && len(newest.Members) == 0) {
			spent.After = r.Epoch
			break
		}
		spent.Before = max(spent.Before, r.Epoch+1)
	}
	return spent
}

// isSpent reports whether a later run has said that nodes may forget an epoch.
func (l *Log) isSpent(epoch uint64) bool {
	return slices.ContainsFunc(l.Runs, func(r *Run) bool { return r.Epoch > epoch && r.Spent.Covers(epoch) })
}

// dropVoid leaves out the spent runs that some node still has, and the claims
// of runs that went on to ask for another epoch.
func (l *Log) dropVoid() {
	tagged := map[uint64]*Run{}
	for _, r := range l.Runs {
		l.oldest = max(l.oldest, min(r.Spent.Oldest, r.Epoch))
		if other := tagged[r.Tag]; other == nil || !other.begun() || r.begun() {
			tagged[r.Tag] = r
		}
	}
	var kept []*Run
	for _, r := range l.Runs {
		if chosen := tagged[r.Tag]; r.Tag != 0 && chosen != r && !r.begun() {
			chosen.askedTwice = true
		} else if r.Epoch >= l.oldest && (r.Last.To > 0 || !l.isSpent(r.Epoch)) {
			kept = append(kept, r)
		}
	}
	l.Runs = kept
}
