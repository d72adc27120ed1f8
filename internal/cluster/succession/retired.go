package succession

import (
	"slices"

	"example.com/splitpoint/history"
)

// IsRetired reports whether all of a settled log's runs have closed, and all its records have expired on every node.
func (l *Log) IsRetired() bool {
	hasExpired := l.Expired > 0 && l.Expired >= l.End
	return hasExpired && len(l.unsure) == 0 && !slices.ContainsFunc(l.Runs, (*Run).lingers)
}

func (r *Run) lingers() bool {
	return !r.Closed || len(r.Held) > 0 || len(r.damaged) > 0
}

// EndsAt reports whether a reader that knows the log by a source.Log.Epoch, and through a position, knows all of it.
func (l *Log) EndsAt(epoch uint64, pos history.Pos) bool { return l.End == pos && l.epoch() == epoch }
