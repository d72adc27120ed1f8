package oracle

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// rank is the first event that ranks the split, if any does.
func (s *split) rank() (id history.ID) {
	if len(s.events) > 0 {
		id = s.events[0]
	}
	return id
}

// pasts returns the events that come before the split, for each way to rank it.
func (s *split) pasts(g graph) (pasts []events) {
	for _, id := range s.events {
		past := events{}
		g.addAncestors(past, id)
		pasts = append(pasts, past)
	}
	if len(pasts) > 0 {
		return pasts
	}
	// A check or a repeat found it, so it comes after what the replica had at the last check.
	past, sure := events{}, 0
	g.addAncestors(past, s.ID)
	entries := s.pair.sides[s.side].entries
	for i, e := range entries[:slices.Index(entries, s.entry)] {
		if e.Kind != history.Event || s.what == inheriting {
			sure = i + 1
		}
	}
	for _, e := range entries[:sure] {
		past[e.ID] = true
	}
	return []events{past}
}

// earlierThan returns a split that must be reported rather than s, or nil.
func (r *Ruling) earlierThan(s *split) (earlier *split) {
	for way, past := range s.pasts(r.graph) {
		precedes := func(other *split) bool {
			if other.unranked {
				return false
			}
			if other.kind == verdict.Drift && s.kind != verdict.Drift && s.events[way] == other.rank() {
				return true
			}
			if other.kind == s.kind && s.kind == verdict.Skipped && other.ID == s.ID && !s.pair.recorded(s.side, s.step) {
				return true // it came in a snapshot from where it happened
			}
			return len(other.events) > 0 && !slices.ContainsFunc(other.events, func(id history.ID) bool { return !past[id] })
		}
		i := slices.IndexFunc(r.duties, func(duty []*split) bool {
			return !slices.ContainsFunc(duty, func(other *split) bool { return !precedes(other) })
		})
		if i < 0 {
			return nil
		}
		earlier = r.duties[i][0]
	}
	return earlier
}
