package flow

import (
	"slices"
	"time"
)

// In a bundle only one of a run's homes, its lead, opens it. The others lodge it: they log it unopened.
// A node stores an event once for all the replicas that bring it, so a room's recorders should agree on
// the lead without talking. It is therefore the first home, unless that plainly holds the run up.

// loadedHedge is how long a lead must be silent before nodes that are loaded get its work.
const loadedHedge = 500 * time.Millisecond

// Role is what a node was asked to do with a Copy.
type Role uint8

// Only a run's first try has a lead. A copy that is sent again Opens.
const (
	Opens Role = iota // for itself
	Leads
	Lodges
)

// lodged reports whether the node has the run unopened, or soon will.
func (c Copy) lodged() bool { return c.Role == Lodges && (c.State == Sent || c.State == Synced) }

func leadAmong(copies []Copy) int {
	return slices.IndexFunc(copies, func(c Copy) bool { return c.Role == Leads })
}

// LeadOf returns the name of the lead for one of the copies that were chosen together, or "" if it has none.
func (l *Layout) LeadOf(c Copy, chosen []Copy) string {
	if c.Role == Opens {
		return ""
	}
	return l.Map.Nodes[chosen[leadAmong(chosen)].Node].Name
}

// SetLoaded notes whether a node says that it has no room for another lead's work.
func (f *Flow) SetLoaded(name string, loaded bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.node(name).loaded = loaded
}

// ChooseWithLead is Choose for a run's first try. It names a lead, if any home is fit to be one.
func (p *Plan) ChooseWithLead(copies []Copy) []Copy {
	for i, home := range copies[:p.layout.Homes] {
		if p.outlooks[home.Node].takesPacks && !p.passesOver(copies, i) {
			return p.choose(copies, i)
		}
	}
	return p.choose(copies, noLead)
}

// passesOver reports whether a run should do without one of its homes as the lead.
func (p *Plan) passesOver(copies []Copy, lead int) bool {
	own := &p.outlooks[copies[lead].Node]
	if own.failing || own.refusing {
		return true
	}
	for i, c := range copies {
		other := &p.outlooks[c.Node]
		involved := i < p.layout.Homes || c.State != Unsent
		if involved && other.takesPacks && other.delay < own.yieldsTo {
			return true
		}
	}
	return false
}

// countsOnLead reports whether the run in hand has a lead that has opened it, or is likely to.
func (p *Plan) countsOnLead() bool {
	lead := leadAmong(p.copies)
	if lead == noLead {
		return false
	}
	state := p.copies[lead].State
	return state == Synced || (state == Sent && !p.passesOver(p.copies, lead))
}

// yieldsTo returns the delay under which another node should lead in this one's place, given
// the median node's. It remembers that the node yields, until that has caught up. It needs f.mu.
func (f *Flow) yieldsTo(n *node, all []*node, likely time.Duration, now time.Time) time.Duration {
	const times = 4 // as slow as its stand-in
	quick := (n.delay(now) - MinHedge - f.grace()) / times
	isOtherLoaded := func(other *node) bool { return other != n && other.loaded && !other.failing }
	switch {
	case quick <= likely:
		n.yields = false
	case !slices.ContainsFunc(all, isOtherLoaded):
		n.yields = true
	case n.silence(now) > loadedHedge+f.grace()+times*max(n.peak, likely):
		// In an overload the slowest node gathers the whole queue, and moving its rooms only adds work.
		// But a queue grows from one answer to the next, whereas a pause comes at once.
		n.yields = true
	}
	if !n.yields {
		return 0
	}
	return quick
}
