package listing

import (
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// The sweeper pages for replicas that differ though no split can be named. It goes only by a key, or by hashes that
// they stated. A running hash alone shows nothing, since it keeps the trace of a drift that has healed.
// What can't be read proves no difference, and the next listing tries again.

// provesDifference reports whether a finding that can't be named shows that two replicas still differ.
func (r *lister) provesDifference(found *finding.Finding) bool {
	if found.Rounded || r.Damage.SeemsHealed(found) {
		return false
	}
	if found.Kind != judge.Earlier && found.Kind != judge.Unexplained && len(found.Keys) > 0 {
		if r.Healer.Healing(found) == report.Unhealed { // it was judged on its own records, which may have expired since
			if doubt, err := r.doubtListing(found); doubt == nil && err == nil {
				return true
			}
		}
		if r.Healer.LastsAsASuspect(found) {
			return true
		}
	}
	return slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
		x, y := r.HolderInUse(s.Incident, 0), r.HolderInUse(s.Incident, 1)
		if x == nil || y == nil || s.Incident.Healed() {
			return false
		}
		return r.endApart(x, y, s.Incident.Damage) && !r.Healer.MayBeNoMatch(s.Incident)
	})
}

// endApart reports whether two lineages' last records differ: those at their ends, or those of one of some keys.
func (r *lister) endApart(x, y *facts.End, keys []string) bool {
	for _, e := range []*facts.End{x, y} {
		if _, err := r.CutOf(e); err != nil {
			return false
		}
	}
	if strings.HasPrefix(keys[0], finding.AnyKey) && r.lastChecksDiffer(x, y) {
		return true
	} else if lacksPreludeOf(x, y) || lacksPreludeOf(y, x) {
		return false
	}
	endAlike := r.LastOwnHash(x) != "" && r.LastOwnHash(x) == r.LastOwnHash(y) // so one has changed since its record of the key
	if !endAlike && slices.ContainsFunc(keys, func(key string) bool { return r.lastValuesDiffer(x, y, key) }) {
		return true
	}
	what, err := r.LastDifference(x, y)
	return err == nil && what != ""
}

// lacksPreludeOf reports whether a lineage has yet to hear of an event from before another's late log. That may have touched any key.
func lacksPreludeOf(e *facts.End, late *facts.End) bool {
	return late.Life.Root().Attached && !e.Cut.Filled().Contains(late.Cut.Filled().Without(late.Cut))
}

// lastValuesDiffer reports whether two lineages leave a key unequal, though each has the other's last event on it.
func (r *lister) lastValuesDiffer(x, y *facts.End, key string) bool {
	ours, ourRecord := r.settledValue(key, x, y)
	theirs, theirRecord := r.settledValue(key, y, x)
	return ourRecord != nil && theirRecord != nil && ours != theirs
}

// settledValue returns the hash of what a lineage holds in a key, and the record that left it.
// That is nil if it is unknown, or is of an event which another lineage lacks.
func (r *lister) settledValue(key string, e, other *facts.End) (hash uint64, _ *timeline.Entry) {
	if strings.HasPrefix(key, finding.AnyKey) {
		return 0, nil
	}
	left, err := r.Extent.Left(key, e.Place())
	if err != nil || !left.Known || r.HashMayHideAChange(left.At, e) {
		return 0, nil
	}
	last, err := r.Retained(left.At)
	if inFlight := last != nil && last.Kind == history.Event && !other.Cut.Has(last.Dot); inFlight || err != nil {
		return 0, nil
	}
	return left.Hash, last
}

// lastChecksDiffer reports whether two lineages' last checks are at the same events, and state unequal hashes that still count.
func (r *lister) lastChecksDiffer(x, y *facts.End) bool {
	equal, sameEvents := r.CompareLastChecks(x, y)
	if !sameEvents || equal || r.healedSinceLastCheck(x, y) || r.runOnToOneHash(x, y) {
		return false
	}
	return !r.mayHaveDriftedSinceLastCheck(x) && !r.mayHaveDriftedSinceLastCheck(y)
}

// runOnToOneHash reports whether the events since two lineages' last checks have brought them to the same hash.
func (r *lister) runOnToOneHash(x, y *facts.End) bool {
	ours, failed := x.Life.Log.ProgressAt(x.Pos)
	theirs, err := y.Life.Log.ProgressAt(y.Pos)
	return failed != nil || err != nil || ours.State == theirs.State
}

// mayHaveDriftedSinceLastCheck reports whether an event since a lineage's last check has found a value that its records didn't leave.
// If the other side finds the same, the judge sees no drift in that, though it may have ended the checks' difference.
func (r *lister) mayHaveDriftedSinceLastCheck(e *facts.End) bool {
	check, _ := r.RecentCheck(e)
	if check == nil {
		return true
	}
	seen := map[string]bool{}
	for record, err := range e.Life.Log.Scan(check.Pos+1, e.Pos) {
		if err != nil {
			return true
		}
		for _, c := range record.Changes {
			if seen[c.Key] {
				continue
			}
			seen[strings.Clone(c.Key)] = true
			left, err := r.Extent.Left(c.Key, e.Life.Place(check.Pos))
			if err != nil || left.Hash != lineage.Hash(c.Key, c.Before) {
				return true
			}
		}
	}
	return false
}

// healedSinceLastCheck reports whether a difference between two lineages has ended since the first's last check. That may be all that it showed.
func (r *lister) healedSinceLastCheck(x, y *facts.End) bool {
	check, _ := r.RecentCheck(x)
	follows := func(at history.Place) bool { return check != nil && r.LeadsTo(x.Life.Place(check.Pos), at) }
	return slices.ContainsFunc(r.Incidents, func(i *judge.Incident) bool {
		return i.Healed() && slices.ContainsFunc(i.By[:], follows) && r.Between(i, x, y)
	})
}

// describeDifference says what provesDifference has shown. An event that one side lacks may lie in records that weren't saved.
func (r *lister) describeDifference(found *finding.Finding) string {
	sides := found.Sightings[0].Incident.Sides
	doubt := ""
	if lacks, err := r.Lacks(found.Split); len(lacks) > 0 || err != nil {
		doubt = ", or whether they still do"
	}
	return fmt.Sprintf("replicas %q and %q differ, and the records don't show why%s: bisect says what is missing", shorten(sides[0].Replica), shorten(sides[1].Replica), doubt)
}
