package verdict

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// The sweeper pages for replicas that differ though no split can be named. It goes only by a key, or by hashes that
// they stated. A running hash alone shows nothing, since it keeps the trace of a drift that has healed.
// What can't be read proves no difference, and the next listing tries again.

// provesDifference reports whether a finding that can't be named shows that two replicas still differ.
func (f *findings) provesDifference(found *finding) bool {
	if found.Rounded || f.healed(found) {
		return false
	}
	if found.Kind != judge.Earlier && found.Kind != judge.Unexplained && len(found.Keys) > 0 && f.healing(found) == Unhealed {
		// It was judged on its own records, which may have expired since.
		if doubt, err := f.doubt(found); doubt == nil && err == nil {
			return true
		}
	}
	return slices.ContainsFunc(found.sightings, func(s sighting) bool {
		x := slices.IndexFunc(f.inUse, func(e *end) bool { return f.holds(e, s.incident, 0) })
		y := slices.IndexFunc(f.inUse, func(e *end) bool { return f.holds(e, s.incident, 1) })
		return x >= 0 && y >= 0 && !s.incident.Healed() && f.endApart(f.inUse[x], f.inUse[y], s.incident.Damage)
	})
}

// endApart reports whether two lineages' last records differ: those at their ends, or those of one of some keys.
func (f *findings) endApart(x, y *end, keys []string) bool {
	for _, e := range []*end{x, y} {
		if _, err := f.cutOf(e); err != nil {
			return false
		}
	}
	if slices.ContainsFunc(keys, func(key string) bool { return f.lastValuesDiffer(x, y, key) }) {
		return true
	}
	if strings.HasPrefix(keys[0], anyKey) && f.lastChecksDiffer(x, y) {
		return true
	}
	what, err := f.lastDifference(x, y)
	return err == nil && what != ""
}

// lastValuesDiffer reports whether two lineages leave a key unequal, though each has the other's last event on it.
func (f *findings) lastValuesDiffer(x, y *end, key string) bool {
	settled := func(e, other *end) (hash uint64, known bool) {
		left, err := f.extent.Left(key, e.place())
		if err != nil || !left.Known {
			return 0, false
		}
		last, err := f.retained(left.At)
		inFlight := last != nil && last.Kind == history.Event && !other.cut.Has(last.Dot)
		return left.Hash, err == nil && last != nil && !inFlight
	}
	if strings.HasPrefix(key, anyKey) {
		return false
	}
	ours, known := settled(x, y)
	theirs, alsoKnown := settled(y, x)
	return known && alsoKnown && ours != theirs
}

// lastChecksDiffer reports whether two lineages' last checks are at the same events, and state unequal hashes.
func (f *findings) lastChecksDiffer(x, y *end) bool {
	ours, ourCut := f.recentCheck(x)
	theirs, theirCut := f.recentCheck(y)
	if ours == nil || theirs == nil || ours.Rounded != theirs.Rounded {
		return false
	}
	return ourCut.Contains(theirCut) && theirCut.Contains(ourCut) && ours.Extra.State != theirs.Extra.State
}

// recentCheck returns the newest check among a lineage's last records, and its events by then, or nothing.
func (f *findings) recentCheck(e *end) (*timeline.Entry, *history.Cut) {
	for record, err := range e.life.Log.Backward(max(e.life.Base, e.pos-min(e.pos, lastRecords))+1, e.pos) {
		if err != nil {
			break
		} else if record.Kind != history.Check {
			continue
		}
		cut, err := f.extent.cutAt(record.Log.Replica, record.Pos)
		if err != nil {
			break
		}
		return record, cut
	}
	return nil, nil
}
