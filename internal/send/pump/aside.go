package pump

import "time"

// A run that opens or closes takes several steps, and shouldn't wait a whole interval for each. But a round sends a pack to
// every node, and cuts all logs' records short. So such a run gets a round aside, which takes all steps but sending
// records, and sends only those of the runs that are pressed. It calls only their nodes, and doesn't move the next round.
// See journal/ten-times-on-a-node.md.
const (
	// riderInterval is the longest that a run waits between two of its steps.
	riderInterval = 250 * time.Millisecond
	// An errand that records wait for leaves after errandDelay, with any others.
	errandDelay = 20 * time.Millisecond
	// A round that is due within nearRound takes the place of one aside.
	nearRound = 100 * time.Millisecond
)

// wantRound has a round begin within some time, if only one aside.
func (p *pump) wantRound(within time.Duration) {
	if due := time.Now().Add(within); p.asideDue.IsZero() || due.Before(p.asideDue) {
		p.asideDue = due
	}
}

func (p *pump) isAsideDue() bool { return !p.asideDue.IsZero() && !time.Now().Before(p.asideDue) }

// goOn has a run's next step taken within riderInterval.
func (p *pump) goOn(w *writer) {
	w.isPressed = true
	p.wantRound(riderInterval)
	p.resume(w)
}

// goOnSooner is goOn for a run whose next step is an errand that records wait for: its own, or its successor's.
func (p *pump) goOnSooner(w *writer) {
	if p.rest() > nearRound {
		p.wantRound(errandDelay)
	}
	p.goOn(w)
}

// holdsRecords reports whether a run's records are left for a later round. While the nodes shed, only promoted logs go out of turn.
func (r *round) holdsRecords(w *writer) bool {
	if r.isAside && !r.shed.IsZero() {
		return !r.shed.Promotes(w.partition)
	}
	return r.isAside && !w.isPressed
}
