package truth

import (
	"slices"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// ownHash returns the product's own hash that a moment's record gives, if any.
func ownHash(m *sim.Moment) string {
	if m == nil || m.Record == nil || m.Record.Extra == nil {
		return ""
	}
	return m.Record.Extra.OwnHash
}

// statedHashes returns what a record says of its whole state: our hash and the product's, each empty if it isn't given.
func statedHashes(m *sim.Moment) [2]string {
	if isEvent(m) || m.Record.Whole() {
		return [2]string{"", ownHash(m)}
	}
	return [2]string{m.Record.Extra.State.String(), ownHash(m)}
}

// checkStatedHashes rejects "agree" where two replicas really held the same events, and stated unequal hashes.
// It knows no match or lineage in use, and so shares none of their allowances.
func (h *hearing) checkStatedHashes() *Mistake {
	if h.report.Outcome != report.Agree || !h.Since.IsZero() || len(h.Gaps) > 0 {
		return nil
	}
	type subject struct {
		held string
		sort int
	}
	stated := map[subject][]*sim.Moment{}
	for _, l := range h.compared {
		held, placed := new(events), !h.Unplaced
		for _, s := range l.steps {
			if isEvent(s.Moment) {
				held.add(h.numbers[s.Record.ID])
			}
			placed = placed || h.kept(s) && !isEvent(s.Moment) && len(s.Record.Extra.Cut) > 0
			if !placed || !h.kept(s) || s.Replica != l.replica {
				continue
			}
			for sort, hash := range statedHashes(s.Moment) {
				if hash == "" || !h.liesBeforeUntil(s.Moment) {
					continue
				}
				of := subject{string(held.bits.Bytes()), sort}
				for _, other := range stated[of] {
					if statedHashes(other)[sort] != hash && h.witnessAgainstEachOther(other, s.Moment) {
						return mistake("agree over unequal hashes", "%s:%d and %s:%d", other.Replica, other.Record.Pos, s.Replica, s.Record.Pos)
					}
				}
				stated[of] = append(stated[of], s.Moment)
			}
		}
	}
	return nil
}

// witnessAgainstEachOther reports whether two moments are of two replicas' own states. If both replicas drift or
// repeat an event, they may be wrong alike, and one hash lie before that and the other after.
func (h *hearing) witnessAgainstEachOther(x, y *sim.Moment) bool {
	both := func(kind sim.Kind) bool {
		has := func(m *sim.Moment) bool { return m.Fault == kind }
		return slices.ContainsFunc(h.room.Moments[x.Replica], has) && slices.ContainsFunc(h.room.Moments[y.Replica], has)
	}
	return x.Replica != y.Replica && !descends(x, y) && !descends(y, x) && !both(sim.Drift) && !both(sim.Duplicate)
}

// descends reports whether one moment's state came of another's. A copy never held the earlier of the two, so no replicas differed.
func descends(m, from *sim.Moment) bool {
	return m != nil && (m == from || descends(m.Prev, from))
}
