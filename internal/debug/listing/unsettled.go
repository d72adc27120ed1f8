package listing

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/source"
)

// Only a proof ends a split that was listed and hadn't healed: the replicas are seen equal, it has expired and a side has
// left, or whole records no longer hold it. One that merely can't be named any more, as after a gap, stays in the listing as unsettled.
// So does one that has expired, while the running hashes differ from before retention. They may do so in replicas that are equal.

// mostCrowded bounds the splits that a listing follows though it has no place for them. Those that have healed go first.
const mostCrowded = 4 * ListedSplits

// followUp says what has become of the splits that the last listing had and this one lacks.
func (r *lister) followUp(last Listing) {
	l, behind := r.listed, r.InBacklog
	isOver := func(was *report.Culprit) bool {
		return hasLost(r.Extent, was) || slices.ContainsFunc(l.Splits, func(now *report.Culprit) bool { return mayRestate(now, was) })
	}
	l.Withdrawn = slices.DeleteFunc(slices.Clone(last.Withdrawn), isOver)
	l.Refuted = slices.DeleteFunc(slices.Clone(last.Refuted), isOver)
	l.Crowded = slices.DeleteFunc(slices.Clone(last.Crowded), func(was *report.Culprit) bool { return was.Healed != report.Healed || isOver(was) })
	for _, was := range slices.Concat(last.Crowded, last.Unsettled, last.Splits) {
		isBlind := func() bool { return behind || l.WrongReducer || hasGapAfter(r.Extent, was) }
		switch {
		case was.Healed == report.Unhealed && hasLost(r.Extent, was) && r.outlastsItsRecords(was, behind):
			l.Unsettled = append(l.Unsettled, unsettledOf(was))
		case was.Healed == report.Unhealed && hasLost(r.Extent, was) && !isBlind() && r.endsEqualAfter(was):
			mended := outlineOf(was)
			mended.Healed, l.Mended = report.Healed, append(l.Mended, mended)
		case !isOver(was) && was.Kind != report.Skipped && slices.ContainsFunc(r.excused, concerning(was)):
			l.Withdrawn = append(l.Withdrawn, outlineOf(was))
		case was.Healed == report.Healed, isOver(was):
		case !behind && !slices.ContainsFunc(r.All, concerning(was)) && r.hasArrived(was):
			l.Withdrawn = append(l.Withdrawn, outlineOf(was))
		case l.Unlisted > 0 && !isBlind() && slices.ContainsFunc(r.All, concerning(was)):
			l.Crowded = append(l.Crowded, r.followCrowded(was))
		case isBlind() || r.stillSuspects(was):
			if r.checkedEqualAfter(was) {
				l.Settled = true
			} else {
				l.Unsettled = append(l.Unsettled, unsettledOf(was))
			}
		case was.Kind == report.Skipped && !slices.ContainsFunc(r.All, concerning(was)):
			l.Withdrawn = append(l.Withdrawn, outlineOf(was))
		case was.Kind == report.Drift && r.leavesNoTrace(was, last):
			l.Withdrawn, l.Refuted = append(l.Withdrawn, outlineOf(was)), append(l.Refuted, outlineOf(was))
		}
	}
	l.Crowded = l.Crowded[max(len(l.Crowded)-mostCrowded, 0):]
	newest := func(splits []*report.Culprit) []*report.Culprit { return splits[max(len(splits)-ListedSplits, 0):] }
	l.Unsettled, l.Withdrawn, l.Refuted = newest(l.Unsettled), newest(l.Withdrawn), newest(l.Refuted)
	if len(l.Unsettled) > 0 && !slices.ContainsFunc(l.Splits, func(c *report.Culprit) bool { return c.Healed == report.Unhealed }) {
		l.Unexplained = cmp.Or(l.Unexplained, fmt.Sprintf(
			"a split (%s) can no longer be proved, and nothing shows that it has healed: a check on each replica at the same events settles it", l.Unsettled[0].Kind))
	}
}

// endsEqualAfter reports whether nothing differs where the lineages in use last matched, and no replica can hold another state unseen.
func (r *lister) endsEqualAfter(was *report.Culprit) bool {
	if len(r.InUse) == 0 || r.Extent.Roster.HasUnrecorded() {
		return false
	}
	equal := !slices.ContainsFunc(r.All, r.partsUsers) && r.wouldShow(was) || r.checkedEqualAfter(was)
	return equal && r.allAreHeard()
}

// wouldShow reports whether the pass has compared the lineages in use in what a split differed by, so that finding nothing says something.
func (r *lister) wouldShow(was *report.Culprit) bool {
	givesNoOwnHash := func(e *facts.End) bool {
		check, _ := r.RecentCheck(e)
		return r.Extent.Room.OwnHash(e.Place()) == "" && (check == nil || check.Extra.OwnHash == "" && r.Extent.Room.OwnHash(e.Life.Place(check.Pos-1)) == "")
	}
	return r.RequireMatches() == nil && (was.Cause != report.ByOwnHash || !slices.ContainsFunc(r.InUse, givesNoOwnHash))
}

// followCrowded returns a split that the judge still finds, with its healing as of now.
func (r *lister) followCrowded(was *report.Culprit) *report.Culprit {
	now := outlineOf(was)
	now.Healed = report.Healed
	for _, found := range r.All {
		if concerning(was)(found) {
			now.Healed = now.Healed.And(r.listedHealing(found, was))
		}
	}
	return now
}

// hasArrived reports whether a replica's own log is whole, and applies the event that it had skipped.
// No other log's gap and no reducer can put that in doubt.
func (r *lister) hasArrived(c *report.Culprit) bool {
	return c.Kind == report.Skipped && slices.ContainsFunc(r.Extent.Lives, func(life *lineage.Life) bool {
		if life.Log.Replica != c.Replica || len(life.Log.Missing) > 0 {
			return false
		}
		pos, has, err := life.Locate(*c.ID, life.End, false)
		return err == nil && has && pos > life.Base
	})
}

// outlineOf has no key or value, so it may outlast its records.
func outlineOf(c *report.Culprit) *report.Culprit {
	return &report.Culprit{ID: c.ID, Kind: c.Kind, Replica: c.Replica, Positions: c.Positions, Between: c.Between, Cause: c.Cause, Time: c.Time, Healed: report.HealingUnknown}
}

// unsettledOf is an outline that has the split's healing as it was last listed.
func unsettledOf(c *report.Culprit) *report.Culprit {
	outline := outlineOf(c)
	outline.Healed = c.Healed
	return outline
}

// mayRestate reports whether a listed split may be an earlier one. A skip is one replica's own.
func mayRestate(now, was *report.Culprit) bool {
	return sameEventOrPlace(now, was) && (was.Kind != report.Skipped || now.Kind == report.Skipped && now.Replica == was.Replica)
}

// concerning tests whether a finding is about a listed split's event or, for a drift, its record.
func concerning(c *report.Culprit) func(*finding.Finding) bool {
	return func(found *finding.Finding) bool {
		if c.ID != nil {
			return found.ID == *c.ID || found.With == *c.ID
		}
		return slices.ContainsFunc(found.At[:], func(at history.Place) bool { return at.Pos > 0 && c.Positions[at.Replica] == at.Pos })
	}
}

// leavesNoTrace reports whether the judge finds neither a listed split nor anything new, which might be the same in another form.
func (r *lister) leavesNoTrace(was *report.Culprit, last Listing) bool {
	return !slices.ContainsFunc(r.All, func(found *finding.Finding) bool {
		return concerning(was)(found) || !slices.ContainsFunc(last.Splits, func(other *report.Culprit) bool { return concerning(other)(found) })
	})
}

// stillSuspects reports whether the judge still finds a split, and doesn't see it heal.
func (r *lister) stillSuspects(was *report.Culprit) bool {
	return slices.ContainsFunc(r.All, func(found *finding.Finding) bool { return concerning(was)(found) && !r.Damage.SeemsHealed(found) })
}

// outlastsItsRecords reports whether nothing shows an expired split to have healed, and each of its sides is still in use.
func (r *lister) outlastsItsRecords(was *report.Culprit, behind bool) bool {
	lasts := func(found *finding.Finding) bool {
		mayBeIt := concerning(was)(found) || found.Kind == judge.Earlier // which is all that a new pass, or one past a load, sees of it
		return mayBeIt && r.partsUsers(found)
	}
	if r.Extent.IsDeserted() {
		return false
	}
	mayDiffer := behind || slices.ContainsFunc(r.All, lasts) || !r.wouldShow(was)
	return mayDiffer && !r.checkedEqualAfter(was)
}

// partsUsers reports whether a finding may still have two lineages in use apart.
func (r *lister) partsUsers(found *finding.Finding) bool {
	return !r.Damage.SeemsHealed(found) && slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
		x, y := r.heirInUse(s.Incident, 0), r.heirInUse(s.Incident, 1)
		return !s.Incident.Healed() && x != nil && y != nil && x != y
	})
}

// heirInUse is HolderInUse, or else that side's replica: neither a gap nor a load from nowhere shows that it has left.
func (r *lister) heirInUse(incident *judge.Incident, side int) *facts.End {
	holder := r.HolderInUse(incident, side)
	if i := slices.IndexFunc(r.InUse, func(e *facts.End) bool { return e.Life.Log.Replica == incident.Sides[side].Replica }); holder == nil && i >= 0 {
		return r.InUse[i]
	}
	return holder
}

// hasLost reports whether some record of a split has expired.
func hasLost(x *facts.Extent, c *report.Culprit) bool {
	for replica, pos := range c.Positions {
		if log, err := x.Log(replica); err != nil || log.Expired > 0 && pos <= log.Expired {
			return true
		}
	}
	return false
}

// hasGapAfter reports whether some log lacks records that aren't known to precede a split.
func hasGapAfter(x *facts.Extent, c *report.Culprit) bool {
	return slices.ContainsFunc(x.Room.Head().Logs, func(l source.Log) bool {
		return slices.ContainsFunc(l.Missing, func(m source.Missing) bool { return m.To >= c.Positions[l.Replica] })
	})
}

// checksToSettle is how many of each replica's newest checks may settle a split.
const checksToSettle = 16

// checkRound is the checks that replicas made at the same events: the newest of each.
type checkRound struct {
	events   *history.Cut
	rounding canon.Rounding
	hash     history.StateHash
	own      string // the first own hash among them
	unequal  bool
	lacksOwn bool
	logs     map[string]bool     // those with such a check
	ends     map[*facts.End]bool // the lineages through one
}

// checkedEqualAfter reports whether, past a split, all the replicas in use have given one hash at the same events, and none differ since.
// One that had no part in the split may have been copied from such a state instead. Checks prove nothing of own hashes that they don't give.
func (r *lister) checkedEqualAfter(c *report.Culprit) bool {
	if len(r.InUse) < 2 {
		return true
	}
	for _, round := range r.checkRoundsAfter(c) {
		if round.unequal {
			return false
		}
		if statesIt := c.Cause != report.ByOwnHash || !round.lacksOwn; statesIt && len(round.logs) > 1 && len(round.ends) == len(r.InUse) {
			return true
		}
	}
	return false
}

// checkRoundsAfter returns the recent checks past a split, those at the most events first.
func (r *lister) checkRoundsAfter(c *report.Culprit) (rounds []*checkRound) {
	for _, e := range r.InUse {
		replica, rest := e.Life.Log.Replica, &facts.End{Life: e.Life, Pos: e.Pos}
		for range checksToSettle {
			check, events := r.RecentCheck(rest)
			if life := rest.Life; check == nil && life.Source != nil && life.Sure && replica != c.Replica && c.Positions[replica] == 0 {
				rest = &facts.End{Life: life.Source, Pos: life.From.Pos}
				continue
			}
			if check == nil || check.Pos <= c.Positions[check.Log.Replica] || c.ID != nil && !events.Filled().Has(r.Origins.Dot(*c.ID)) {
				break
			}
			i := slices.IndexFunc(rounds, func(r *checkRound) bool {
				return r.rounding == check.Rounding && r.events.Equal(events)
			})
			if i < 0 {
				i = len(rounds)
				rounds = append(rounds, &checkRound{events: events, rounding: check.Rounding, hash: check.Extra.State, logs: map[string]bool{}, ends: map[*facts.End]bool{}})
			}
			if r := rounds[i]; !r.ends[e] {
				r.ends[e], r.logs[check.Log.Replica] = true, true
				own := check.Extra.OwnHash
				r.own, r.lacksOwn = cmp.Or(r.own, own), r.lacksOwn || own == ""
				r.unequal = r.unequal || r.hash != check.Extra.State || own != "" && own != r.own
			}
			rest = &facts.End{Life: rest.Life, Pos: check.Pos - 1}
		}
	}
	slices.SortStableFunc(rounds, func(x, y *checkRound) int { return cmp.Compare(y.events.Size(), x.events.Size()) })
	return rounds
}
