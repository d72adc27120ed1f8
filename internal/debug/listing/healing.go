package listing

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// A split that was never mended at a match heals once one of its sides has gone out of use. That is a claim about
// every replica in use, and so also about those whose states the nodes have yet to hear of.

// listedHealing is Healer.Healing for a listing. That names neither its ends nor what is unheard, and no silence refuses it,
// so it says that a side has gone only on the word of all the recorders. Once it has, no later silence takes that back.
func (r *lister) listedHealing(found *finding.Finding, c *report.Culprit) report.Healing {
	healing := r.Healer.Healing(found)
	if healing == report.Unhealed && r.leavesOnlyWhatIsExpected(found.Named()) {
		healing = report.Healed
	}
	newDamage := r.Healer.LeavesOneStuck(found.Named()) || !r.Damage.SeemsHealed(found.Named())
	if healing == report.HealingUnknown && r.wasListedAsHealed(c) && !newDamage { // nothing else undoes a proof
		return report.Healed
	}
	if _, hasRecorders := r.Src.(source.RollCaller); !hasRecorders || healing != report.Healed {
		return healing
	}
	if !r.Healer.HealsByDeparture(found.Named()) || r.wasListedAsHealed(c) || r.allAreHeard() {
		return report.Healed
	}
	r.listed.HoleDue = cmp.Or(r.listed.HoleDue, r.Now().Add(facts.HoleGrace)) // a vouch brings no visit
	return report.HealingUnknown
}

func (r *lister) wasListedAsHealed(c *report.Culprit) bool {
	return listsAs(r.ListedSplits(), c, report.Healed)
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
	if !r.seesAllIn(r.Extent.Room.Head()) { // no recorder is worth a wait
		return false
	}
	var inUse []string
	for _, e := range r.InUse {
		inUse = append(inUse, e.Life.Log.Replica)
	}
	fresh, err := r.FreshHead(inUse)
	return err == nil && !scope.HasNewRun(r.Extent.Room, fresh) && r.seesAllIn(fresh)
}

// seesAllIn reports whether a head shows no replica in use that may hold a state from outside the compared lineages.
func (r *lister) seesAllIn(head source.Head) bool {
	read := map[string]history.Pos{}
	for _, e := range r.InUse {
		read[e.Life.Log.Replica] = e.Pos
	}
	return roster.AllStayAt(read, head, r.Now())
}

// holdListingToLastRecords is Healer.HoldToLastRecords for what a listing says of healing and the last one didn't.
// What it only repeats has passed already, so the logs' ends aren't read again at each visit.
func (r *lister) holdListingToLastRecords() error {
	last := r.ListedSplits()
	news := slices.DeleteFunc(slices.Clone(r.listed.Splits), func(c *report.Culprit) bool {
		return c.Healed == report.HealingUnknown || listsAs(last, c, c.Healed)
	})
	if len(news) == 0 {
		return nil
	}
	return r.Healer.HoldToLastRecords(r.listed.Splits, news)
}
