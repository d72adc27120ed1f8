package store

import (
	"time"

	"example.com/splitpoint/history"
)

// Renewal says that a run's records after a position count as no older than some age.
type Renewal struct {
	After history.Pos
	Age   time.Duration
}

// renewed returns the position after which a renewal still keeps a run, and as of when. That is the zero Time if none does.
func (p *pass) renewed(run Run) (after history.Pos, arrived time.Time) {
	if run.Claim == nil || p.store.options.ClaimRenewals == nil {
		return 0, arrived
	}
	now := p.store.Now()
	for _, r := range p.store.options.ClaimRenewals(run.Claim) {
		at := now.Add(-max(r.Age, 0))
		if p.store.shelf.periodOf(at) > p.past && (arrived.IsZero() || r.After < after || r.After == after && at.After(arrived)) {
			after, arrived = r.After, at
		}
	}
	return after, arrived
}

// upTo returns the ending that cuts off nothing after a position.
func (e ending) upTo(held Run, last history.Pos) ending {
	if e.checkpoint.To > last {
		e.checkpoint = entry{}
	}
	if e.end > last {
		e.end = 0
		for _, extent := range held.Extents {
			if extent.From <= last {
				e.end = min(extent.To, last)
			}
		}
	}
	return e
}
