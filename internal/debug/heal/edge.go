package heal

import (
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// Nothing says in what order a lineage applied the events from before its records, or to which keys. If events have
// several keys, all of those may lie in one stretch, and with them any event that one of them followed on a shared key.
// That is the pair's edge. A match that the judge finds inside it may be none.

// healedInsideTheEdge reports whether an event at the edge ties a sighting's key to another, after the match that healed it.
func (h *Healer) healedInsideTheEdge(s finding.Sighting) bool {
	if !h.differsAgain(s) {
		return false
	}
	ties, err := h.tiesAtTheEdge(s.Incident.Sides)
	return err != nil || slices.ContainsFunc(ties, func(tie *timeline.Entry) bool { // nothing unread heals
		at := history.Place{Replica: tie.Log.Replica, Pos: tie.Pos}
		return facts.Touches(tie, s.Keys) && (h.LeadsTo(s.Incident.By[0], at) || h.LeadsTo(s.Incident.By[1], at))
	})
}

// tiesAtTheEdge returns the records with several keys at the edge of two lives' lineages.
func (h *Healer) tiesAtTheEdge(sides [2]history.Place) ([]*timeline.Entry, error) {
	lives := [2]*lineage.Life{h.Extent.At(sides[0]), h.Extent.At(sides[1])}
	if ties, known := h.edges[lives]; known || lives[0] == nil || lives[1] == nil {
		return ties, nil
	}
	if !lives[0].Root().Blind() && !lives[1].Root().Blind() {
		return nil, nil
	}
	var readers [2]*edgeReader
	for side, life := range lives {
		first, err := life.Root().First()
		if err != nil {
			return nil, err
		}
		last, err := life.Reached()
		if err != nil {
			return nil, err
		}
		next, stop := iter.Pull2(h.Extent.Between(history.Place{}, life.Place(life.Stop)))
		defer stop()
		readers[side] = &edgeReader{next: next, lost: first.Cut, applied: last.Cut, links: map[history.Dot]edgeLink{}, lastUse: map[string]history.Dot{}}
	}
	var ties []*timeline.Entry
	var queue []history.Dot
	for side, r := range readers {
		recorded, err := r.readAll(readers[1-side].lost)
		if err != nil {
			return nil, err
		}
		queue = append(queue, recorded...)
	}
	seen := map[history.Dot]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		if seen[queue[0]] {
			continue
		}
		seen[queue[0]] = true
		for _, r := range readers {
			link, err := r.find(queue[0])
			if err != nil {
				return nil, err
			} else if link.tie != nil {
				ties = append(ties, link.tie)
			}
			queue = append(queue, link.follows...)
		}
	}
	if h.edges == nil {
		h.edges = map[[2]*lineage.Life][]*timeline.Entry{}
	}
	h.edges[lives] = ties
	return ties, nil
}

// edgeReader reads a lineage from its root, no further than it is asked to.
type edgeReader struct {
	next          func() (*timeline.Entry, error, bool)
	lost, applied *history.Cut // its events at its root, and at its end
	links         map[history.Dot]edgeLink
	lastUse       map[string]history.Dot // by key
}

// edgeLink is what one record says of the stretch that its event lies in.
type edgeLink struct {
	follows []history.Dot   // the last event before it on each of its keys
	tie     *timeline.Entry // the record, if it has several keys
}

// readAll returns those of some events of which the lineage has a record.
func (r *edgeReader) readAll(events *history.Cut) (found []history.Dot, _ error) {
	for wanted := events.Intersect(r.applied).CountOutside(r.lost); uint64(len(found)) < wanted; {
		record, err, more := r.next()
		if !more || err != nil {
			return found, err
		} else if r.take(record) && events.Has(record.Dot) {
			found = append(found, record.Dot)
		}
	}
	return found, nil
}

// find returns nothing for an event of which the lineage has no record.
func (r *edgeReader) find(dot history.Dot) (edgeLink, error) {
	for r.applied.Has(dot) && !r.lost.Has(dot) {
		if link, read := r.links[dot]; read {
			return link, nil
		}
		record, err, more := r.next()
		if !more || err != nil {
			return edgeLink{}, err
		}
		r.take(record)
	}
	return edgeLink{}, nil
}

// take reports whether a record is the lineage's first of an event.
func (r *edgeReader) take(record *timeline.Entry) bool {
	if _, repeat := r.links[record.Dot]; repeat || record.Kind != history.Event || r.lost.Has(record.Dot) {
		return false
	}
	var link edgeLink
	for _, c := range record.Changes {
		if before, used := r.lastUse[c.Key]; used {
			link.follows = append(link.follows, before)
		}
		r.lastUse[c.Key] = record.Dot
	}
	if len(record.Changes) > 1 {
		link.tie = record
	}
	r.links[record.Dot] = link
	return true
}
