package verdict

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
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
