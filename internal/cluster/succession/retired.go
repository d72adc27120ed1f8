package succession

import (
	"slices"

	"example.com/splitpoint/history"
)

// IsRetired reports whether all of a settled log's runs have closed, and the nodes that have answered leave nothing open about it.
func (l *Log) IsRetired() bool {
	isWhole := l.End > 0 && l.End == l.Tip.Pos && len(l.unsure) == 0 && len(l.broken) == 0 && len(l.Holes()) == 0 && len(l.ForkClaims()) == 0
	return l.IsSpent() || isWhole && !slices.ContainsFunc(l.Runs, (*Run).mayChange)
}

// mayChange is also true while only some of the nodes have expired its records.
func (r *Run) mayChange() bool {
	expired := r.ExpiredAnywhere()
	keepsMore := func(c Copy) bool { return len(c.Held) > 0 && c.Expired < expired }
	return !r.Closed || len(r.damaged) > 0 || slices.ContainsFunc(r.Copies, keepsMore)
}

// IsSpent reports whether all of a settled log's runs have closed, and all its records have expired on every node.
func (l *Log) IsSpent() bool {
	hasExpired := l.Expired > 0 && l.Expired >= l.End
	return hasExpired && len(l.unsure) == 0 && !slices.ContainsFunc(l.Runs, (*Run).lingers)
}

func (r *Run) lingers() bool {
	return !r.Closed || len(r.Held) > 0 || len(r.damaged) > 0
}

// EndsAt reports whether a reader that knows the log by a source.Log.Epoch, and through a position, knows all of it.
func (l *Log) EndsAt(epoch uint64, pos history.Pos) bool { return l.End == pos && l.epoch() == epoch }
