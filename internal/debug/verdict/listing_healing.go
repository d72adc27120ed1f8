package verdict

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// A split that was never mended at a match heals once one of its sides has gone out of use. That is a claim about
// every replica in use, and so also about those whose states the nodes have yet to hear of.

// healsByDeparture reports whether some two lineages were last seen to differ by a split.
func (a *analysis) healsByDeparture(found *finding) bool {
	return slices.ContainsFunc(found.sightings, func(s sighting) bool { return a.damage.unmended(found, s) })
}

// listedHealing is healer.healing for a listing. That names neither its ends nor what is unheard, and no silence refuses it,
// so it says that a side has gone only on the word of all the recorders. Once it has, no later silence takes that back.
func (r *lister) listedHealing(found *finding, c *report.Culprit) report.Healing {
	healing := r.healer.healing(found)
	newDamage := r.healer.leavesOneStuck(cmp.Or(found.cause, found))
	if healing == report.HealingUnknown && r.wasListedAsHealed(c) && !newDamage { // nothing else undoes a proof
		return report.Healed
	}
	if _, hasRecorders := r.src.(source.RollCaller); !hasRecorders || healing != report.Healed {
		return healing
	}
	if !r.healsByDeparture(cmp.Or(found.cause, found)) || r.wasListedAsHealed(c) || r.allAreHeard() {
		return report.Healed
	}
	r.listed.HoleDue = cmp.Or(r.listed.HoleDue, r.Now().Add(holeGrace)) // a vouch brings no visit
	return report.HealingUnknown
}

func (r *lister) wasListedAsHealed(c *report.Culprit) bool {
	return listsAs(readListed(r.book.Listing).Splits, c, report.Healed)
}

// listsAs reports whether some splits have a culprit's, with a given healing.
func listsAs(splits []*report.Culprit, c *report.Culprit, healing report.Healing) bool {
	return slices.ContainsFunc(splits, func(was *report.Culprit) bool {
		return was.Healed == healing && was.Kind == c.Kind && was.Replica == c.Replica && sameEventOrPlace(was, c)
	})
}

func sameEventOrPlace(x, y *report.Culprit) bool {
	if x.ID != nil && y.ID != nil {
		return *x.ID == *y.ID
	}
	return x.Time.Equal(y.Time)
}

// hearsAll reports whether each replica in use is still in the lineage in which the pass has left it, by its recorder's word.
func (r *lister) hearsAll() bool {
	if !r.seesAllIn(r.extent.Room.Head()) { // no recorder is worth a wait
		return false
	}
	var inUse []string
	for _, e := range r.inUse {
		inUse = append(inUse, e.life.Log.Replica)
	}
	fresh, err := r.FreshHead(inUse)
	return err == nil && !scope.HasNewRun(r.extent.Room, fresh) && r.seesAllIn(fresh)
}

// seesAllIn reports whether a head shows no replica in use that may hold a state from outside the compared lineages.
func (f *facts) seesAllIn(head source.Head) bool {
	read := map[string]history.Pos{}
	for _, e := range f.inUse {
		read[e.life.Log.Replica] = e.pos
	}
	if roster.AwaitsMember(head, time.Now()) || roster.ListsMember(head, func(member string) bool { return read[member] == 0 }) {
		return false
	}
	return !slices.ContainsFunc(head.Logs, func(l source.Log) bool {
		pos, inUse := read[l.Replica]
		silent := l.Tail == source.Silent || l.Tail == source.Unreachable
		reloaded := len(l.Restores) > 0 && slices.Max(l.Restores) > pos
		loading := slices.Contains(l.Unvouched, l.End+1)
		return inUse && (silent || reloaded || loading)
	})
}
