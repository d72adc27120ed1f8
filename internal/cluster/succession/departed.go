package succession

import "slices"

// Departed reports whether a log's writer has died, all its spool is saved, and the room has gone on without its
// replica: a later run has listed the members without it, and no running one lists it. The log is then whole, as after
// a close, so nothing hangs on the recorder that has inherited it. If that falls silent, it is a stranger like any other.
func (l *Log) Departed(logs []*Log) bool {
	if len(l.Open) != 1 || !l.Open[0].Drained {
		return false
	}
	latest := l.Open[0]
	for _, other := range logs {
		run := other.Newest()
		if run.written() && slices.Contains(run.Members, l.Replica) {
			return false
		}
		if run.Epoch > latest.Epoch {
			latest = run
		}
	}
	return latest != l.Open[0] && len(latest.Members) > 0 && !slices.Contains(latest.Members, l.Replica)
}
