package inspect

import (
	"maps"
	"slices"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
)

// mostOffsets bounds the sums that are looked up. Past that the index rules too little out.
const mostOffsets = 1 << 14

// driftSums says how a replica's real hash may differ from its log's running one.
type driftSums struct {
	*lookup.Ledger
	log *timeline.Log
	// kept says that the log has no check or restore. Its running hash misses all the drifts so far, and perhaps some that show later.
	kept bool
}

// between returns all that the drifts may add to the low half of a running hash in a range, or nil if that is too much.
func (s *driftSums) between(from, to history.Pos) map[uint64]bool {
	var sure uint64
	var unsure []lookup.Drift
	for _, drift := range s.Drifts {
		switch {
		case s.kept && drift.Pos <= from:
			sure += drift.Added
		case !s.kept || drift.Left <= to:
			unsure = append(unsure, drift)
		}
	}
	offsets := map[uint64]bool{sure: true}
	for _, drift := range unsure {
		for _, sum := range slices.Collect(maps.Keys(offsets)) {
			offsets[sum+drift.Added] = true
			if drift.Kind == history.Event && drift.Pos < s.Checked { // a check shows only what no event has
				offsets[sum-drift.Added] = true
			}
		}
		if len(offsets) > mostOffsets {
			return nil
		}
	}
	return offsets
}

// narrow returns the positions of a query at which the real hash may have some low half, unless there are too many sums to tell.
func (s *driftSums) narrow(index *lookup.Reader, q lookup.Query, hash uint64) (_ history.Positions, narrowed bool) {
	var tooMany atomic.Bool
	q.TermsIn = func(from, to history.Pos) (terms []lookup.Term) {
		for offset := range s.between(from, to) {
			terms = append(terms, lookup.Term(hash-offset))
		}
		if len(terms) == 0 {
			tooMany.Store(true)
		}
		return terms
	}
	parts := index.Narrow(q)
	return parts, !tooMany.Load()
}

// prove reports whether the drifts that a kept log has shown by a place, and at most one more, add up to all of an offset. It notes that one.
func (s *driftSums) prove(place sighting, offset history.StateHash) (_ sighting, proved bool) {
	for _, drift := range s.Drifts {
		s.log.Expect(drift.Pos, drift.Pos)
	}
	for _, drift := range s.Drifts {
		shown := drift.Pos <= place.Pos
		if !shown && (drift.Left > place.Pos || drift.Added != offset.Lo) {
			continue
		}
		added, err := s.added(drift)
		if err != nil { // the search meets it again
			return place, false
		} else if !shown {
			place.unshown, place.added = history.Place{Replica: s.log.Replica, Pos: drift.Pos}, added
			return place, added == offset
		}
		offset = offset.Sub(added)
	}
	return place, offset == history.StateHash{}
}

// added returns both halves of what an event's drift added to the state hash.
func (s *driftSums) added(drift lookup.Drift) (added history.StateHash, _ error) {
	e, err := s.log.At(drift.Pos)
	if err != nil {
		return added, err
	}
	for _, c := range e.Changes {
		if lookup.Text(c.Key) != drift.Key {
			continue
		}
		var left []byte
		if drift.Left != 0 {
			last, err := s.log.At(drift.Left)
			if err != nil {
				return added, err
			}
			left = lineage.After(last, c.Key)
		}
		added = added.Replace(c.Key, left, c.Before)
	}
	return added, nil
}
