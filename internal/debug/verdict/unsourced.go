package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// A difference that a snapshot of unknown source brought along needn't be a finding of its own. A later split on
// the key answers for it, and the judge notes none while one side lacks events that the other has lost.

// loadedSince reports whether a lineage in use began with a snapshot of unknown source that is newer than
// a split's event, and still differs from the split's other side on a damaged key.
func (f *findings) loadedSince(s sighting) bool {
	if s.side == judge.Neither || s.ID.Seq == 0 || s.Kind == judge.Drift || s.Kind == judge.Earlier || s.Kind == judge.Skip {
		return false
	}
	return slices.ContainsFunc(f.inUse, func(e *end) bool {
		root := e.life.Root()
		// The wrong replica may also have loaded a state from a third lineage, whose start has expired.
		reloaded := root.Start == timeline.AfterExpiry && e.life != root && e.life.Begins.Replica == s.incident.Sides[s.side].Replica &&
			!slices.ContainsFunc(s.incident.Sides[:], func(at history.Place) bool {
				return at.Replica == root.Begins.Replica || f.extent.At(at).Through(at.Pos, root.Begins)
			})
		if !root.Restored() && !reloaded || f.holds(e, s.incident, 0) || f.holds(e, s.incident, 1) {
			return false
		} else if first, err := root.First(); err != nil || !first.Cut.Has(f.origins.Dot(s.ID)) {
			return err != nil // nothing unread heals
		}
		return slices.ContainsFunc(f.inUse, func(right *end) bool {
			return right.life.Root() != root && f.holds(right, s.incident, 1-s.side) && slices.ContainsFunc(s.incident.Damage, func(key string) bool {
				differs, err := f.endApart(e, right, key)
				return differs || err != nil
			})
		})
	})
}

// endApart reports whether two lineages are seen to end unequal on a key: by a split, or by their last records of it, which are of one event.
func (f *findings) endApart(x, y *end, key string) (bool, error) {
	if slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool { return f.between(i, x, y) }) {
		return true, nil
	} else if _, err := f.cutOf(x); err != nil {
		return false, err
	} else if _, err := f.cutOf(y); err != nil || x.matches(y) { // then the judge has compared them
		return false, err
	}
	var events [2]history.Dot
	var hashes [2]uint64
	for side, e := range []*end{x, y} {
		left, err := f.extent.Left(key, e.place())
		if err != nil || left.At.Pos == 0 || f.extent.expired(left.At) {
			return false, err
		}
		last, err := f.extent.Entry(left.At)
		if err != nil || last.Kind != history.Event {
			return false, err
		}
		events[side], hashes[side] = last.Dot, left.Hash
	}
	return events[0] == events[1] && hashes[0] != hashes[1], nil
}
