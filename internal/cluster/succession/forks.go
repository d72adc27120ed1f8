package succession

import (
	"slices"

	"example.com/splitpoint/internal/cluster/protocol"
)

// fork is positions at which Settle has found that a run has, or had, other records than the log.
type fork struct {
	run *Run
	at  protocol.Interval
}

// noteFork breaks the log where the records of some runs differ.
func (l *Log) noteFork(at Set, runs ...*Run) {
	l.broken = l.broken.Union(at)
	// A counted run's positions may move, and while it is Followed a late tail may yet make the records match.
	numbered := slices.IndexFunc(runs, func(r *Run) bool { return !r.counts() })
	if len(at) > 0 && numbered >= 0 && len(l.Followed) == 0 {
		l.found = append(l.found, fork{runs[numbered], at[0]})
	}
}

// claimedForks returns the positions at which the runs' claims say that the log is forked.
func (l *Log) claimedForks() (forked Set) {
	for _, r := range l.Runs {
		forked = forked.Union(SetOf(r.Forks()).Intersect(Between(1, r.limit)))
	}
	return forked
}

// ForkClaims returns the claims that make a settled log's retained forks known without the records that showed them.
// A fork that grows needs no new one, since the log is no more whole with its start alone.
func (l *Log) ForkClaims() (claims []protocol.Claim) {
	for _, r := range l.Runs {
		for _, at := range r.Forks() {
			if at.To > l.Expired {
				claims = append(claims, protocol.Fork(r.Epoch, at))
			}
		}
	}
	for _, f := range l.found {
		if !l.claimedForks().Has(f.at.From) {
			claims = append(claims, protocol.Fork(f.run.Epoch, f.at))
		}
	}
	return claims
}
