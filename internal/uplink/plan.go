package uplink

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// route starts afresh under a map: copies made under another count for nothing.
func (s *Shipment) route(m *cluster.Map) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	r := s.link.currentRoutes(m)
	s.pace = pace{start: time.Now(), nodes: make([]owing, len(m.Nodes))}
	s.routes, s.places = r, make([]place, 0, len(s.runs)*r.width)
	for i := range s.runs {
		partition := cluster.PartitionOf(s.runs[i].Room)
		if r.row(partition)[0] == 0 {
			r.fill(partition)
		}
		for _, next := range r.row(partition) {
			s.places = append(s.places, place{node: next - 1})
		}
	}
}

func (s *Shipment) candidates(run int32) []place {
	return s.places[int(run)*s.routes.width:][:s.routes.width]
}

// placeOn returns a run's place on a node that is one of its candidates.
func (s *Shipment) placeOn(run int32, node int) *place {
	candidates := s.candidates(run)
	return &candidates[slices.IndexFunc(candidates, func(p place) bool { return int(p.node) == node })]
}

// outlook is what can be expected of a node for now.
type outlook struct{ takesPacks, spared, stalled bool }

func (s *Shipment) outlooks() []outlook {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	outlooks, now := make([]outlook, len(s.routes.health)), time.Now()
	// A node that is behind is needed after all once saving takes longer than usual.
	sparing := now.Sub(s.pace.start) < s.link.sparingFor()
	// When packs are slow as a rule, the nodes are busy, and early copies would keep them so.
	hedging := s.link.latency < maxBrisk
	for node, h := range s.routes.health {
		spared := s.link.spares(h, now) && sparing
		// With no home to spare, a node that has just held up an opening mustn't hold up its records too.
		doubted := !h.answering && s.routes.homes <= s.routes.enough
		outlooks[node] = outlook{h.takesPacks(now), spared, doubted || s.link.stalled(h, now) || (hedging && s.pace.late(node, now))}
	}
	return outlooks
}

// plan says which runs to send to each node now: each to its homes, and on down
// its candidates until enough of them can be counted on.
func (s *Shipment) plan() [][]int32 {
	r, outlooks := s.routes, s.outlooks()
	plan := make([][]int32, len(outlooks))
	s.heldBack = false
	for run := range int32(len(s.runs)) {
		candidates := s.candidates(run)
		// A copy on a spare has to be brought home, which costs more than it spares a slow home.
		needed := r.enough
		for _, home := range candidates[:r.homes] {
			if o := outlooks[home.node]; home.state == synced || (!o.stalled && (home.state == sent || (home.state == unsent && o.takesPacks && !o.spared))) {
				needed--
			}
		}
		for i, likely := 0, 0; !s.done[run] && i < len(candidates) && (i < r.homes || likely < r.enough); i++ {
			node, state := candidates[i].node, candidates[i].state
			if o := outlooks[node]; state == unsent && o.takesPacks && (!o.spared || (i < r.homes && needed > 0 && !o.stalled)) {
				if o.spared {
					needed--
				}
				if plan[node] == nil {
					plan[node] = make([]int32, 0, min(s.left, 2*s.left*r.homes/len(plan)))
				}
				plan[node], state = append(plan[node], run), sent
			}
			s.heldBack = s.heldBack || state == unsent
			if state == synced || (state == sent && !outlooks[node].stalled) {
				likely++
			}
		}
	}
	return plan
}

// mayLack reports whether a plan could find something to send. In an overload
// hundreds of shipments wait, and walking all their runs would add to it.
func (s *Shipment) mayLack() bool {
	return s.heldBack || (s.routes.width > s.routes.homes && slices.ContainsFunc(s.outlooks(), func(o outlook) bool { return o.stalled }))
}
