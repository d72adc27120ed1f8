package uplink

import "time"

const (
	// minHedge is the least time after which a node is late with a pack.
	minHedge = 60 * time.Millisecond
	// Where the quickest nodes take longer than this, more copies would only add load.
	maxBrisk = 100 * time.Millisecond
)

// pace tells which of a shipment's nodes are late, by those that have answered.
// While one home is down, each hiccup of another would otherwise be waited out.
// It goes by the shipment's own calls, so a hiccup of ours makes nobody late.
type pace struct {
	start           time.Time
	nodes           []owing
	calls, answered int           // not counting those that failed
	patience        time.Duration // zero until a third of the calls are answered briskly
}

// owing is a node's unanswered calls.
type owing struct {
	calls int
	since time.Time
}

func (p *pace) sent(node int, now time.Time) {
	if p.nodes[node].calls == 0 {
		p.nodes[node].since = now
	}
	p.nodes[node].calls++
	p.calls++
}

// ended notes the end of a call. If that settles the patience, it returns how much of it is left.
func (p *pace) ended(node int, failed bool, now time.Time) (left time.Duration) {
	if p.nodes[node].calls--; failed {
		p.calls--
	} else {
		p.answered++
	}
	took := now.Sub(p.start)
	if p.patience > 0 || p.answered == 0 || 3*p.answered < p.calls || took > maxBrisk {
		return 0
	}
	p.patience = max(minHedge, 2*took)
	return p.patience - took
}

func (p *pace) late(node int, now time.Time) bool {
	return p.patience > 0 && p.nodes[node].calls > 0 && now.Sub(p.nodes[node].since) >= p.patience
}
