package flow

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// MinHedge is the least time after which a node is late with a pack.
const MinHedge = 60 * time.Millisecond

// Layout is what plans need of a map, worked out once. A node's number is its place in Map.Nodes.
type Layout struct {
	Map *cluster.Map
	// The first Homes of a run's candidates are its homes, and the rest spares. It takes Enough to save it.
	Homes, Enough int
	domains       []cluster.Domain // by node
}

// NewLayout returns a map's.
func NewLayout(m *cluster.Map) *Layout {
	l := &Layout{Map: m, Homes: m.HomeCount(), Enough: m.SaveCount()}
	for _, node := range m.Nodes {
		l.domains = append(l.domains, m.Domain(node))
	}
	return l
}

// Saves reports whether the synced ones among a run's copies are enough.
func (l *Layout) Saves(copies []Copy) bool {
	var holders cluster.Holders
	for _, c := range copies {
		if c.State == Synced {
			holders.Add(l.domains[c.Node])
		}
	}
	return holders.Save(l.Map)
}

// Copy is one run on one of its candidates.
type Copy struct {
	Node  uint16
	State CopyState
	// Whole says that the node takes the run only whole. That costs several times as much, so it is sent only if it is needed.
	Whole bool
}

// CopyState is how far a Copy has got.
type CopyState uint8

// A copy whose call fails is Unsent again.
const (
	Unsent CopyState = iota
	Sent
	Synced
	Refused
)

// outlook is what can be expected of a node for now.
type outlook struct {
	takesPacks, spared, failing, returning bool
	late                                   time.Duration // its lag, once that tells against it; else zero
	delay                                  time.Duration
}

// Plan chooses the nodes for one run after another, by how they all stood at one moment. It is for one goroutine.
type Plan struct {
	layout   *Layout
	outlooks []outlook // by node
	rush     bool

	copies []Copy // of the run in hand
	chosen []uint16
}

// Plan begins one try of a shipment, which is overdue once it has waited for MinHedge.
func (f *Flow) Plan(layout *Layout, overdue bool, now time.Time) *Plan {
	f.mu.Lock()
	defer f.mu.Unlock()
	nodes := make([]*node, len(layout.Map.Nodes))
	for i := range nodes {
		nodes[i] = f.node(layout.Map.Nodes[i].Name)
	}
	usual := median(nodes, (*node).lag, now)
	// Among many busy nodes some are always quick by chance, and aren't worth a spill.
	likely := min(median(nodes, (*node).delay, now), MinStall)
	p := &Plan{layout: layout, outlooks: make([]outlook, len(nodes)), rush: f.rushing(usual, now)}
	for i, n := range nodes {
		p.outlooks[i] = outlook{
			takesPacks: n.takesPacks(now), spared: n.spare(usual, now), failing: n.failing, returning: n.isReturning(now),
			late: f.lateness(n, layout, overdue, now), delay: max(n.delay(now), likely),
		}
	}
	return p
}

func median(nodes []*node, of func(*node, time.Time) time.Duration, now time.Time) time.Duration {
	all := make([]time.Duration, len(nodes))
	for i, n := range nodes {
		all[i] = of(n, now)
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

// lateness is a node's lag once that tells against it, and otherwise zero. It needs f.mu.
func (f *Flow) lateness(n *node, layout *Layout, overdue bool, now time.Time) time.Duration {
	// In a large cluster some two nodes are always slow for a moment, and its recorders are in less of a hurry.
	grace := 4 * (intervalInCrowd(f.recorders) - minInterval)
	lag := n.lag(now)
	someAnswer := now.Sub(f.answeredAt) < lag
	switch {
	case n.refusing:
		return maxPeak
	case n.failing:
		return max(lag, MinHedge)
	case !n.answering && layout.Homes <= layout.Enough:
		// With no home to spare, a node that has just held up an opening mustn't hold up its records too.
		return max(lag, MinHedge)
	case lag >= MinStall+grace:
		return lag
	case lag >= MinHedge+grace && someAnswer && overdue:
		// Until some node answers, and the others have had time to show that they are quick, the hiccup may be our own, or every node's.
		return lag
	}
	return 0
}

// choice says how readily a candidate gets a run. All but the first get it only if it is needed.
type choice uint8

const (
	promptHome choice = iota
	lastHome          // in a rush
	sparedHome
	spare
	choices
)

// Choose returns the nodes that should be sent a run now, given its copies in the
// order of its candidates. It changes none of them. The result is valid until the next call.
func (p *Plan) Choose(copies []Copy) []uint16 {
	p.copies, p.chosen = append(p.copies[:0], copies...), p.chosen[:0]
	for c := range choices {
		for i, at := range p.copies {
			if at.State != Unsent || p.choice(i) != c || !p.outlooks[at.Node].takesPacks {
				continue
			}
			if c == promptHome || p.needs(i, c) {
				p.chosen, p.copies[i].State = append(p.chosen, at.Node), Sent
			}
		}
	}
	return p.chosen
}

func (p *Plan) choice(i int) choice {
	switch {
	case i >= p.layout.Homes:
		return spare
	case p.outlooks[p.copies[i].Node].spared, p.copies[i].Whole:
		return sparedHome
	case p.rush && i >= p.layout.Enough:
		return lastHome
	}
	return promptHome
}

// needs reports whether too few of the run's other candidates can be counted on, and none in this one's domain.
func (p *Plan) needs(i int, c choice) bool {
	standIn := p.copies[i].Node
	var likely cluster.Holders
	for j, other := range p.copies {
		// A home that takes no pack just now may still be quicker than a spare.
		awaited := other.State == Sent || (other.State == Unsent && c == spare && j < p.layout.Homes)
		if other.State == Synced || (awaited && p.worthWaiting(&p.outlooks[other.Node], standIn, c)) {
			likely.Add(p.layout.domains[other.Node])
		}
	}
	return likely.Need(p.layout.Map, p.layout.domains[standIn])
}

// worthWaiting reports whether to wait for a node, or have another stand in. One is given up only for a node
// that is several times as quick, so where all are busy, or all have just come back, no copy is added to their load.
func (p *Plan) worthWaiting(awaited *outlook, standIn uint16, c choice) bool {
	patience := 2 * p.outlooks[standIn].delay
	switch c {
	case lastHome: // the waits of nodes that work off a backlog swing by seconds
		isLessSound := awaited.failing || awaited.returning && !p.outlooks[standIn].returning
		return !isLessSound && awaited.late <= patience+minBehind
	case spare:
		// A node that is being emptied would never be, if it got each run whose homes are far away.
		leaving := p.layout.Map.Nodes[standIn].State != cluster.Active
		if leaving && !awaited.failing && awaited.late < MinStall {
			return true
		}
		// Its copy has to be brought home and dropped, which costs far more than taking it.
		return awaited.late <= 2*patience
	}
	return awaited.late <= patience
}
