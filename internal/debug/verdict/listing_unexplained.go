package verdict

import (
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// The sweeper pages for replicas that differ though no split can be named. It goes only by a key, or by hashes that
// they stated. A running hash alone shows nothing, since it keeps the trace of a drift that has healed.
// What can't be read proves no difference, and the next listing tries again.

// provesDifference reports whether a finding that can't be named shows that two replicas still differ.
func (r *lister) provesDifference(found *finding) bool {
	if found.Rounded || r.damage.seemsHealed(found) {
		return false
	}
	if found.Kind != judge.Earlier && found.Kind != judge.Unexplained && len(found.Keys) > 0 && r.healer.healing(found) == report.Unhealed {
		// It was judged on its own records, which may have expired since.
		if doubt, err := r.doubtListing(found); doubt == nil && err == nil {
			return true
		}
	}
	return slices.ContainsFunc(found.sightings, func(s sighting) bool {
		x, y := r.holderInUse(s.incident, 0), r.holderInUse(s.incident, 1)
		if x == nil || y == nil || s.incident.Healed() {
			return false
		}
		return r.endApart(x, y, s.incident.Damage) && !r.healer.mayBeNoMatch(s.incident)
	})
}

// endApart reports whether two lineages' last records differ: those at their ends, or those of one of some keys.
func (f *findings) endApart(x, y *end, keys []string) bool {
	for _, e := range []*end{x, y} {
		if _, err := f.cutOf(e); err != nil {
			return false
		}
	}
	if strings.HasPrefix(keys[0], anyKey) && f.lastChecksDiffer(x, y) {
		return true
	} else if x.lacksPreludeOf(y) || y.lacksPreludeOf(x) {
		return false
	}
	if slices.ContainsFunc(keys, func(key string) bool { return f.lastValuesDiffer(x, y, key) }) {
		return true
	}
	what, err := f.lastDifference(x, y)
	return err == nil && what != ""
}

// lacksPreludeOf reports whether a lineage has yet to hear of an event from before another's late log. That may have touched any key.
func (e *end) lacksPreludeOf(late *end) bool {
	return late.life.Root().Attached && !e.cut.Filled().Contains(late.cut.Filled().Without(late.cut))
}

// lastValuesDiffer reports whether two lineages leave a key unequal, though each has the other's last event on it.
func (f *findings) lastValuesDiffer(x, y *end, key string) bool {
	ours, ourRecord := f.settledValue(key, x, y)
	theirs, theirRecord := f.settledValue(key, y, x)
	return ourRecord != nil && theirRecord != nil && ours != theirs
}

// settledValue returns the hash of what a lineage holds in a key, and the record that left it.
// That is nil if it is unknown, or is of an event which another lineage lacks.
func (f *findings) settledValue(key string, e, other *end) (hash uint64, _ *timeline.Entry) {
	if strings.HasPrefix(key, anyKey) {
		return 0, nil
	}
	left, err := f.extent.Left(key, e.place())
	if err != nil || !left.Known || f.hashMayHideAChange(left.At, e) {
		return 0, nil
	}
	last, err := f.retained(left.At)
	if inFlight := last != nil && last.Kind == history.Event && !other.cut.Has(last.Dot); inFlight || err != nil {
		return 0, nil
	}
	return left.Hash, last
}

// hashMayHideAChange reports whether a lineage has stated a hash since some record, and its records don't account for that hash.
func (f *findings) hashMayHideAChange(since history.Place, e *end) bool {
	follows := func(at history.Place) bool { return f.leadsTo(since, at) && e.life.Through(e.pos, at) }
	byAHash := func(change *finding) bool { return len(change.Keys) == 0 && follows(change.Shown()) }
	return slices.ContainsFunc(f.gauges, follows) || slices.ContainsFunc(slices.Concat(f.hidden, f.older), byAHash)
}

// lastChecksDiffer reports whether two lineages' last checks are at the same events, and state unequal hashes that still count.
func (f *findings) lastChecksDiffer(x, y *end) bool {
	equal, sameEvents := f.compareLastChecks(x, y)
	if !sameEvents || equal || f.healedSinceLastCheck(x, y) {
		return false
	}
	return !f.mayHaveDriftedSinceLastCheck(x) && !f.mayHaveDriftedSinceLastCheck(y)
}

// mayHaveDriftedSinceLastCheck reports whether an event since a lineage's last check has found a value that its records didn't leave.
// If the other side finds the same, the judge sees no drift in that, though it may have ended the checks' difference.
func (f *facts) mayHaveDriftedSinceLastCheck(e *end) bool {
	check, _ := f.recentCheck(e)
	if check == nil {
		return true
	}
	seen := map[string]bool{}
	for r, err := range e.life.Log.Scan(check.Pos+1, e.pos) {
		if err != nil {
			return true
		}
		for _, c := range r.Changes {
			if seen[c.Key] {
				continue
			}
			seen[strings.Clone(c.Key)] = true
			left, err := f.extent.Left(c.Key, e.life.Place(check.Pos))
			if err != nil || left.Hash != lineage.Hash(c.Key, c.Before) {
				return true
			}
		}
	}
	return false
}

// healedSinceLastCheck reports whether a difference between two lineages has ended since the first's last check. That may be all that it showed.
func (f *findings) healedSinceLastCheck(x, y *end) bool {
	check, _ := f.recentCheck(x)
	follows := func(at history.Place) bool { return check != nil && f.leadsTo(x.life.Place(check.Pos), at) }
	return slices.ContainsFunc(f.incidents, func(i *judge.Incident) bool {
		return i.Healed() && slices.ContainsFunc(i.By[:], follows) && f.between(i, x, y)
	})
}

// describeDifference says what provesDifference has shown. An event that one side lacks may lie in records that weren't saved.
func (f *facts) describeDifference(found *finding) string {
	sides := found.sightings[0].incident.Sides
	doubt := ""
	if lacks, err := f.lacks(found.Split); len(lacks) > 0 || err != nil {
		doubt = ", or whether they still do"
	}
	return fmt.Sprintf("replicas %q and %q differ, and the records don't show why%s: bisect says what is missing", shorten(sides[0].Replica), shorten(sides[1].Replica), doubt)
}
