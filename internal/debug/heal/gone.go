package heal

import (
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// A split has healed if its wrong side can't have gone on out of sight, and each lineage in use has one of three proofs:
//
//   - By descent. It is placed, and either never had the damage, or was rid of it at a true match on all the split's keys.
//   - By its state. Wherever it came from, it ends equal to all the others in use, as far as this split goes.
//   - By a peer. It isn't placed, but its whole state ends equal to that of one which has a proof, and not the same fault from elsewhere.
//
// A split with no wrong side has also healed if all that are in use descend from one side, and restores have replaced the other.

// MayLiveOn reports whether a split whose damage is no longer seen lacks the proof that it is gone.
func (h *Healer) MayLiveOn(found *finding.Finding) bool {
	addsDoubt := func(effect *finding.Finding) bool { return !h.ShowsAgain(effect, found) && h.MayLiveOn(effect) }
	if slices.ContainsFunc(found.Effects, addsDoubt) || h.mayGoOnUnseen(found) || h.sideMayStay(found) || h.rightSideMayStay(found) {
		return true
	}
	if h.twinMayStay(found) || h.lateLogMayHoldIt(found) || h.causeMayLast(found) || h.skipperStillLacksIt(found) {
		return true
	}
	if found.Upheld() { // the loaders' poll has put what still differs down to the odd one
		return false
	}
	var cleared, doubted []*facts.End
	for _, e := range h.StatesInUse() {
		if h.isClear(e, found) {
			cleared = append(cleared, e)
		} else {
			doubted = append(doubted, e)
		}
	}
	if len(doubted) > 0 && h.allTookOneSide(found) { // what differs in its keys now came later
		return false
	}
	return slices.ContainsFunc(doubted, func(e *facts.End) bool {
		if h.placed(e, found) {
			return true
		}
		if source := h.standsFor(e); source != nil && h.isClear(source, found) {
			return false
		}
		return !slices.ContainsFunc(cleared, func(peer *facts.End) bool { return h.endEqual(e, peer) && !h.hasItsLike(peer, found) })
	})
}

// skipperStillLacksIt reports whether a skip's replica has only left that state for a snapshot which the same hole damages.
func (h *Healer) skipperStillLacksIt(found *finding.Finding) bool {
	return found.Kind == judge.Skip && slices.ContainsFunc(h.InUse, func(e *facts.End) bool {
		if e.Life.Begins.Replica != found.Shown().Replica || !h.hasItsLike(e, found) {
			return false
		}
		loaded, err := e.Life.First()
		return err != nil || loaded.Cut.Reaches(h.Origins.Dot(found.ID)) // nothing unread heals
	})
}

// hasItsLike reports whether a lineage ends damaged by the same fault as a split's, made elsewhere.
// A state that equals it may have that damage from either.
func (h *Healer) hasItsLike(e *facts.End, found *finding.Finding) bool {
	return slices.ContainsFunc(h.lastingLikes(found), func(other *finding.Finding) bool {
		return slices.ContainsFunc(other.Sightings, func(s finding.Sighting) bool { return h.endsDamaged(e, other, s) })
	})
}

// lastingLikes returns the other splits that are the same fault at the same event, and are still seen.
func (h *Healer) lastingLikes(found *finding.Finding) (likes []*finding.Finding) {
	if h.byEvent == nil {
		h.byEvent = map[history.ID][]*finding.Finding{}
		for _, other := range h.All {
			if other.ID.Seq != 0 {
				h.byEvent[other.ID] = append(h.byEvent[other.ID], other)
			}
		}
	}
	for _, other := range h.byEvent[found.ID] {
		if other != found && other.Kind == found.Kind && !h.Damage.SeemsHealed(other) {
			likes = append(likes, other)
		}
	}
	return likes
}

// causeMayLast reports whether EarliestSure has parted own hashes from their likely cause, and that isn't proved to have healed.
func (h *Healer) causeMayLast(found *finding.Finding) bool {
	if found.Kind != judge.OwnDrift || found.Cause != nil {
		return false
	}
	original := h.BySplit[found.Split]
	return original != nil && original.Cause != nil && h.Healing(original) != report.Healed
}

// mayGoOnUnseen reports whether a lineage that ended with a split's damage may only seem to be out of use.
func (h *Healer) mayGoOnUnseen(found *finding.Finding) bool {
	unhealed := slices.DeleteFunc(slices.Clone(found.Sightings), func(s finding.Sighting) bool { return len(unhealedSides(s)) == 0 })
	return len(unhealed) > 0 && slices.ContainsFunc(h.Extent.Ends, func(e *facts.End) bool {
		return !e.InUse && slices.ContainsFunc(unhealed, func(s finding.Sighting) bool {
			if !h.endsDamaged(e, found, s) {
				return false
			}
			hasLeft := !e.Continued && !e.Life.Replaced
			if hasLeft && h.Extent.Roster.HasUnrecorded() && !h.onlyWitnessesAnEcho(e, found) && !h.hasLostASide(found, s) {
				return true
			}
			if h.mayLiveOnInItsLike(e, found, s) {
				return true
			}
			guessedMove := func(next *lineage.Life) bool {
				if next.From != e.Life.Place(e.Life.Log.End) {
					return false
				}
				// An heir whose own hashes differ from those of its supposed source may be another replica altogether.
				showsOwnDrift := s.Kind == judge.OwnDrift && slices.ContainsFunc(s.At[:], func(at history.Place) bool { return h.Descends(at, next.Begins) })
				return next.Guessed || next.Inferred && (showsOwnDrift || !h.Extent.Room.MayShareOwnHash(next.From, next.Begins))
			}
			return found.Load == nil && slices.ContainsFunc(e.Life.Copies, guessedMove) || h.badlyReplaced(e.Life, s.Incident)
		})
	})
}

// hasLostASide reports whether a sighting has no wrong side, and restores have replaced all that held one of the two.
// It takes both to last, so it doesn't matter where the other goes on.
func (h *Healer) hasLostASide(found *finding.Finding, s finding.Sighting) bool {
	isLost := func(side int) (replaced bool) {
		for _, e := range h.Extent.Ends {
			if !e.Life.Through(e.Pos, s.At[side]) {
				continue
			} else if e.InUse || !e.Life.Replaced && !e.Continued {
				return false
			}
			replaced = replaced || e.Life.Replaced
		}
		return replaced && !h.InSight(s.Incident, side)
	}
	return s.Faulty == judge.Neither && (isLost(0) || isLost(1)) && h.allPlaced(found)
}

// allTookOneSide reports whether each of a split's sightings has lost a side, and each lineage in use descends from a side of one.
func (h *Healer) allTookOneSide(found *finding.Finding) bool {
	keepsBoth := func(s finding.Sighting) bool { return !h.hasLostASide(found, s) }
	hasNoSide := func(e *facts.End) bool {
		return !slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
			return e.Life.Through(e.Pos, s.At[0]) || e.Life.Through(e.Pos, s.At[1])
		})
	}
	return !slices.ContainsFunc(found.Sightings, keepsBoth) && !slices.ContainsFunc(h.StatesInUse(), hasNoSide)
}

// mayLiveOnInItsLike reports whether the same fault lasts on another lineage, and one in use has a snapshot with no `from` that fits this one too.
func (h *Healer) mayLiveOnInItsLike(e *facts.End, found *finding.Finding, s finding.Sighting) bool {
	return len(h.lastingLikes(found)) > 0 && slices.ContainsFunc(s.At[:], func(at history.Place) bool {
		return e.Life.Through(e.Pos, at) && slices.ContainsFunc(h.InUse, func(heir *facts.End) bool {
			fits, err := heir.Life.MayDescendFrom(at)
			return fits || err != nil // nothing unread heals
		})
	})
}

// onlyWitnessesAnEcho reports whether own hashes echo a bad load, and a lineage is on the side that doesn't descend from it.
// Which of several like loads they echo depends on where two logs' cuts meet, so that side mustn't count as holding its damage.
func (h *Healer) onlyWitnessesAnEcho(e *facts.End, echo *finding.Finding) bool {
	cause := echo.Cause
	if echo.Kind != judge.OwnDrift || cause == nil || cause.Load == nil {
		return false
	}
	opposes := func(s finding.Sighting) bool { return s.Faulty != judge.Neither && h.Holds(e, s.Incident, 1-s.Faulty) }
	return !e.Life.Through(e.Pos, cause.Load.Life.Begins) && slices.ContainsFunc(cause.Sightings, opposes)
}

// sideMayStay reports whether a split's healing needs some lineage to be out of use, and one is so only by a restore that may be a merge.
// If it ends equal to one in use, it makes no difference whether it stays.
func (h *Healer) sideMayStay(found *finding.Finding) bool {
	return h.HealsByDeparture(found) && slices.ContainsFunc(h.MayStay(), func(e *facts.End) bool {
		return !slices.ContainsFunc(h.StatesInUse(), func(other *facts.End) bool { return h.standsFor(other) == e })
	})
}

// rightSideMayStay reports whether a split seems healed since all have taken its wrong side, and a replica on the other may not have left.
func (h *Healer) rightSideMayStay(found *finding.Finding) bool {
	return slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
		if s.Faulty == judge.Neither || !h.Damage.Unmended(found, s) || !h.InSight(s.Incident, s.Faulty) {
			return false
		}
		return slices.ContainsFunc(h.Extent.Ends, func(e *facts.End) bool {
			return !e.InUse && h.Holds(e, s.Incident, 1-s.Faulty) && h.Extent.Roster.MayStayPastItsSnapshot(e.ForRoster())
		})
	})
}

// twinMayStay reports whether a split seems healed since one of its sides is out of use, and a replica on that may only have begun like its heir.
func (h *Healer) twinMayStay(found *finding.Finding) bool {
	if h.twins == nil {
		h.twins = slices.DeleteFunc(slices.Clone(h.Extent.Ends), func(e *facts.End) bool { return !h.Extent.Roster.MayStayBesideItsTwin(e.ForRoster()) })
	}
	return slices.ContainsFunc(h.twins, func(e *facts.End) bool {
		return slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
			opposesOneInUse := s.Faulty != judge.Neither && h.Holds(e, s.Incident, 1-s.Faulty) && h.InSight(s.Incident, s.Faulty)
			return opposesOneInUse && h.Damage.Unmended(found, s) || h.endsDamaged(e, found, s)
		})
	})
}

// lateLogMayHoldIt reports whether a log that began late still differs from another in use on one of a split's keys, for no known cause.
// It may have begun as a copy of the wrong side, and then to equal it heals nothing.
func (h *Healer) lateLogMayHoldIt(found *finding.Finding) bool {
	isLate := func(side history.Place) bool { root := h.Unstarted(side); return root != nil && root.Attached }
	lasts := func(i *judge.Incident) bool {
		return finding.OlderThanRecords(i) && slices.ContainsFunc(i.Sides[:], isLate) && h.InSight(i, 0) && h.InSight(i, 1)
	}
	beganUnlikeAnother := func(keyless *finding.Finding) bool { // by its first hash, so in any key
		root := h.Unstarted(keyless.Blamed)
		return keyless != found && root != nil && keyless.Since[keyless.Side] == 0 && h.Extent.At(keyless.Blamed) == root && !h.Damage.SeemsHealed(keyless) && h.HealsByDeparture(found)
	}
	return slices.ContainsFunc(h.Hidden, beganUnlikeAnother) || slices.ContainsFunc(found.Keys, func(key string) bool { return slices.ContainsFunc(h.Damagers(key), lasts) })
}

// HealsByDeparture reports whether some two lineages were last seen to differ by a split.
func (h *Healer) HealsByDeparture(found *finding.Finding) bool {
	return slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool { return h.Damage.Unmended(found, s) })
}

// endsDamaged reports whether a lineage is on a side of a sighting that may be wrong, and was never seen to be rid of it.
func (h *Healer) endsDamaged(e *facts.End, found *finding.Finding, s finding.Sighting) bool {
	held := slices.ContainsFunc(unhealedSides(s), func(side int) bool {
		return h.Holds(e, s.Incident, side) || e.InUse && e.Life.Through(e.Pos, s.At[side])
	})
	return held && h.Damage.Unmended(found, s) && !h.Damage.Mended(e, found, s.Split, 0)
}

// badlyReplaced reports whether a life ended in a restore that was wrong on a damaged key too, and so on up to one whose drift lasts.
func (h *Healer) badlyReplaced(life *lineage.Life, incident *judge.Incident) bool {
	damaged := func(s finding.Sighting) bool {
		if s.Incident.Healed() {
			return false
		}
		return len(s.Keys) == 0 || onlyHashesShow(incident) || slices.Contains(incident.Damage, s.Keys[0])
	}
	for life = life.Next(); life != nil; life = life.Next() {
		drifts := h.driftsAt(life.Begins)
		i := slices.IndexFunc(drifts, func(drift *finding.Finding) bool { return slices.ContainsFunc(drift.Sightings, damaged) })
		if i < 0 {
			return false
		} else if !h.Damage.SeemsHealed(drifts[i]) || drifts[i].Upheld() { // what is left of that one was put down to an odd loader
			return true
		}
	}
	return false
}

func (h *Healer) driftsAt(at history.Place) []*finding.Finding {
	if h.drifts == nil {
		h.drifts = map[history.Place][]*finding.Finding{}
		for _, found := range h.All {
			if found.Kind == judge.Drift {
				h.drifts[found.Blamed] = append(h.drifts[found.Blamed], found)
			}
		}
	}
	return h.drifts[at]
}

// isClear tries the cheaper proof first. Descent is dear only past a drift from the empty state, where it must prove how each log began.
func (h *Healer) isClear(e *facts.End, found *finding.Finding) bool {
	if h.hasAFirstValue == nil {
		h.hasAFirstValue = sync.OnceValue(func() bool {
			return slices.ContainsFunc(h.All, func(drift *finding.Finding) bool { return showsAFirstValue(drift) && h.Unstarted(drift.Shown()) != nil })
		})
	}
	if h.hasAFirstValue() {
		return h.clearByState(e, found) || h.clearByDescent(e, found)
	}
	return h.clearByDescent(e, found) || h.clearByState(e, found)
}

// showsAFirstValue reports whether a split is a drift that no earlier record of its key is held against.
func showsAFirstValue(found *finding.Finding) bool {
	return found.Kind == judge.Drift && found.Left.Replica == ""
}

func (h *Healer) clearByDescent(e *facts.End, found *finding.Finding) bool {
	if found.Kind == judge.Drift && len(found.Keys) == 0 { // it has no keys to follow, so it may go on under another name
		return false
	}
	return h.placed(e, found) && !slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
		if h.mayHaveCopiedUnseen(e, s) {
			return true
		} else if !s.Incident.Healed() {
			return h.endsDamaged(e, found, s) || h.stillOpposed(e, found, s)
		}
		wasWrong := func(side int) bool { return s.MayBeWrong(side) && h.Holds(e, s.Incident, side) }
		return (wasWrong(0) || wasWrong(1)) && h.matchMayDeceive(s)
	})
}

// mayHaveCopiedUnseen reports whether a lineage may hold a drift without the record that showed it:
// it forks off between the key's two records, and one of its hashes shows a change with no key.
func (h *Healer) mayHaveCopiedUnseen(e *facts.End, s finding.Sighting) bool {
	if s.Kind != judge.Drift || len(s.Keys) == 0 || len(h.Hidden) == 0 || e.Life.Through(e.Pos, s.Shown()) {
		return false
	}
	for life := e.Life; life.Source != nil; life = life.Source {
		if h.LeadsTo(life.From, s.Shown()) {
			inherited := func(keyless *finding.Finding) bool { return e.Life.Through(e.Pos, keyless.Shown()) }
			return !h.LeadsTo(life.From, s.Left) && slices.ContainsFunc(h.Hidden, inherited)
		}
	}
	return false
}

// stillOpposed reports whether a lineage on a sighting's wrong side still differs by it from one in use that has the same events.
// To have been equal with a third proves nothing then, since that may have come to be wrong alike. Nor does it, at any events, if the third had drifted.
func (h *Healer) stillOpposed(e *facts.End, found *finding.Finding, s finding.Sighting) bool {
	return h.Damage.Unmended(found, s) && slices.ContainsFunc(unhealedSides(s), func(side int) bool {
		return h.Holds(e, s.Incident, side) && slices.ContainsFunc(h.InUse, func(other *facts.End) bool {
			_, failed := h.CutOf(e)
			_, err := h.CutOf(other)
			unread := failed != nil || err != nil // nothing unread heals
			return h.Holds(other, s.Incident, 1-side) && (unread || level(e, other) || h.mendedByADrifter(e, found))
		})
	})
}

// mendedByADrifter reports whether each lineage with which one came to be equal again had itself drifted on one of the split's keys.
func (h *Healer) mendedByADrifter(e *facts.End, found *finding.Finding) bool {
	if h.keyDrifts == nil {
		h.keyDrifts = map[string][]history.Place{}
		for _, incident := range h.Incidents {
			for _, s := range incident.Splits {
				if s.Kind == judge.Drift && s.Aside && len(s.Keys) > 0 {
					h.keyDrifts[s.Keys[0]] = append(h.keyDrifts[s.Keys[0]], s.Shown())
				}
			}
		}
	}
	mended := false
	for _, s := range found.Sightings {
		if !s.Incident.Healed() || s.Aside || s.Faulty == judge.Neither || !h.Holds(e, s.Incident, s.Faulty) {
			continue
		}
		third := s.Incident.Sides[1-s.Faulty]
		onTheThird := func(at history.Place) bool { return h.Descends(third, at) }
		if mended = slices.ContainsFunc(s.Keys, func(key string) bool { return slices.ContainsFunc(h.keyDrifts[key], onTheThird) }); !mended {
			break
		}
	}
	return mended
}

// matchMayDeceive reports whether the match that healed a sighting may be none, or may have left out some of its damage.
func (h *Healer) matchMayDeceive(s finding.Sighting) bool {
	return h.mayHaveBegunLate(s) || len(h.unlistedKeys(s)) > 0 || h.healedAtADeadEnd(s) || h.healedInsideTheEdge(s)
}

// healedAtADeadEnd reports whether a sighting healed only on the events of a side that has gone out of use.
func (h *Healer) healedAtADeadEnd(s finding.Sighting) bool {
	deadEnd := func(side int) bool {
		return !h.InSight(s.Incident, side) && h.healingEvents(s.Incident, 1-side) == nil
	}
	return h.differsAgain(s) && (deadEnd(0) || deadEnd(1))
}

// differsAgain reports whether some incident has left one of a sighting's keys different.
// If none has, the end is a match that heals it, whatever the earlier one was worth.
func (h *Healer) differsAgain(s finding.Sighting) bool {
	return slices.ContainsFunc(s.Keys, func(key string) bool { return len(h.Damagers(key)) > 0 })
}

// mayHaveBegunLate reports whether a side's log has no opening restore, and shows a sign of events before it. No match takes those into account.
func (h *Healer) mayHaveBegunLate(s finding.Sighting) bool {
	return h.MayBeNoMatch(s.Incident) || slices.ContainsFunc(s.Incident.Sides[:], func(side history.Place) bool {
		life := h.Extent.At(side)
		if life == nil || life.Root().Start != timeline.Born {
			return false
		}
		return life.Root().Attached || h.mayHaveBegunWithAValue(life.Root())
	})
}

// mayHaveBegunWithAValue reports whether a log first finds a key written, or starts unlike another, and that isn't proved to be a drift.
func (h *Healer) mayHaveBegunWithAValue(root *lineage.Life) bool {
	isUnproved := func(drift *finding.Finding) bool {
		findsAValue := showsAFirstValue(drift) && h.Extent.At(drift.Shown()) == root
		startsUnequal := drift.Kind == judge.UnequalStart && slices.Contains(drift.At[:], root.Begins)
		if !findsAValue && !startsUnequal {
			return false
		}
		doubt, err := h.gate.Doubt(drift)
		return doubt != nil || err != nil
	}
	return facts.Remembered(&h.valued, root, func() bool { return slices.ContainsFunc(h.All, isUnproved) })
}

func (h *Healer) clearByState(e *facts.End, found *finding.Finding) bool {
	if h.Abandoned {
		return false
	}
	var keys []string
	for _, s := range found.Sightings {
		keys = slices.Concat(keys, s.Keys, s.Incident.Damage, h.unlistedKeys(s))
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	others := slices.DeleteFunc(h.StatesInUse(), func(other *facts.End) bool { return other == e })
	if slices.ContainsFunc(others, func(other *facts.End) bool { return h.mayDifferBy(keys, e, other) }) {
		return false
	}
	if slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool { return h.mayHaveCopiedUnseen(e, s) }) { // its records of the key may be stale
		return len(others) > 0 && !slices.ContainsFunc(others, func(other *facts.End) bool { return !h.endEqual(e, other) })
	}
	unseen := func(key string) bool { return !h.ownValue(e, key).Known }
	uncompared := func(s finding.Sighting) bool {
		if len(s.Keys) == 0 && h.Unhashed(e) { // only a hash could show it
			return true
		}
		mayBeWrong := s.Side == judge.Neither || h.Holds(e, s.Incident, s.Side)
		return h.MayBeNoMatch(s.Incident) || mayBeWrong && slices.ContainsFunc(h.unlistedKeys(s), unseen)
	}
	mislinked := slices.ContainsFunc(others, func(other *facts.End) bool { return h.CrossesALinkedMerge(other) && !h.placed(other, found) })
	if h.placed(e, found) && !mislinked && !slices.ContainsFunc(found.Sightings, uncompared) { // the judge would have seen a difference
		return true
	}
	return len(others) > 0 && !slices.ContainsFunc(others, func(other *facts.End) bool { return !h.seenEqualOn(keys, e, other) })
}

// mayDifferBy reports whether two lineages still differ on one of some keys, or in a way of unknown cause, which may have spread from those.
func (h *Healer) mayDifferBy(keys []string, x, y *facts.End) bool {
	return slices.ContainsFunc(h.Differences(x, y), func(i *judge.Incident) bool {
		if first := h.BySplit[i.Splits[0]]; first != nil && h.Damage.Overwritten(first, i.Splits[0], i) {
			return false
		}
		mayBeItsOwn := len(keys) == 0 || !onlyHashesShow(i) // an event that spreads a difference lists the key
		return finding.OlderThanRecords(i) && mayBeItsOwn || facts.Overlap(i.Damage, keys)
	})
}

// seenEqualOn reports whether two lineages end with equal hashes, or with the same recorded values in some keys.
func (h *Healer) seenEqualOn(keys []string, x, y *facts.End) bool {
	if h.endEqual(x, y) {
		return true
	} else if h.CrossesAMerge(x) || h.CrossesAMerge(y) { // events with no record may have spread the damage to any key
		return false
	}
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool {
		return !facts.KnownEqual(h.ownValue(x, key), h.ownValue(y, key))
	})
}

// endEqual reports whether two lineages' whole states were equal at their last match.
func (h *Healer) endEqual(x, y *facts.End) bool {
	pair := [2]*facts.End{x, y}
	return facts.Remembered(&h.equalEnds, pair, func() bool {
		return !h.Abandoned && !h.Parted(x, y) && h.hashesCompared(x, y) && h.hashesEndEqual(pair) && h.lastWordsAgree(x, y)
	})
}

// lastWordsAgree reports whether two lineages' own last records bear out the judge's silence.
func (h *Healer) lastWordsAgree(x, y *facts.End) bool {
	difference, err := h.LastDifference(x, y)
	return err == nil && difference == "" // nothing unread heals
}

// level reports whether two lineages, whose cuts are known, end with the same events.
func level(x, y *facts.End) bool {
	ours, theirs := x.Cut.Filled(), y.Cut.Filled()
	return ours.Equal(theirs)
}

// hashesEndEqual reports whether two lineages have one hash at the events that both have. That the judge saw no difference
// is enough only if they are level or go on from one state, since it says nothing of an end that it can't construct.
func (h *Healer) hashesEndEqual(pair [2]*facts.End) bool {
	if level(pair[0], pair[1]) || h.loadedStateOf(pair[0], pair[1]) || h.loadedStateOf(pair[1], pair[0]) {
		return true
	} else if slices.ContainsFunc(pair[:], h.CrossesALinkedMerge) { // the link would lend the hash
		return false
	}
	// Whether a constructed hash counts a drift or a repeat depends on where the checkpoints lie.
	inNoCut := func(found *finding.Finding) bool { return found.Kind == judge.Drift || found.Kind == judge.Duplicate }
	if len(h.Older) > 0 || len(h.Repeats) > 0 || slices.ContainsFunc(h.All, inNoCut) {
		return false
	}
	p, err := h.ProbeAt(pair, facts.AllEvents)
	return err == nil && p.Sure() && p.Equal()
}

// loadedStateOf reports whether a lineage's last unproved start has the very hash of a state that another is proved to go on from.
// They were level and equal then, whether that restore loaded the state or merged its way there, and no later event undoes that proof.
func (h *Healer) loadedStateOf(e, other *facts.End) bool {
	start := h.UnprovedStart(e.Life)
	if start == nil || start.Source == nil || !other.Life.Through(other.Pos, start.From) {
		return false
	}
	return h.UnprovedStart(other.Life) == h.UnprovedStart(start.Source) && !h.MayDifferFromSource(start) && h.Extent.Room.MayShareOwnHash(start.From, start.Begins)
}

// hashesCompared reports whether two lineages have a match at which their whole states' hashes are known.
func (h *Healer) hashesCompared(x, y *facts.End) bool {
	for _, e := range []*facts.End{x, y} {
		if _, err := h.CutOf(e); err != nil || h.Unhashed(e) || e.Life.Root().FollowsGap() { // nothing unread heals
			return false
		}
	}
	return x.Matches(y) && !h.unstated(x, y) && !h.unstated(y, x)
}

// unstated reports whether a lineage goes back to the restore of a whole state whose hash and source
// are both unknown, and has no record since of an event that another lineage has too.
func (h *Healer) unstated(e, other *facts.End) bool {
	life := h.UnprovedStart(e.Life)
	holdsWholeStates := func(life *lineage.Life) bool { whole, err := life.Whole(); return whole || err != nil }
	if life == nil || !life.Restored() {
		return false
	}
	if restore, err := h.Extent.Entry(life.Begins); err == nil && restore.Whole() && len(restore.Changes) > 0 {
		return false
	}
	for record, err := range h.Extent.Between(life.Begins, e.Place()) {
		if err == nil && record.Kind == history.Event && other.Cut.Has(record.Dot) {
			return false
		} else if err != nil || record.Kind == history.Event { // nothing unread heals
			break
		}
	}
	return slices.ContainsFunc(h.Extent.Lives, holdsWholeStates) // last, since it reads each
}

// standsFor returns the lineage that may stay, if this one's restore has the hash of its last state, and nothing has gone wrong since.
// The two are equal, and one in use descends from that state, whether the restore loaded it or merged it.
func (h *Healer) standsFor(e *facts.End) *facts.End {
	if !h.MayBeAMerge(e.Life) {
		return nil
	}
	sources := h.MayStay()
	i := slices.IndexFunc(sources, func(source *facts.End) bool { return source.Place() == e.Life.From })
	if i < 0 || h.MayDifferFromSource(e.Life) {
		return nil
	}
	later := func(at history.Place) bool { return at.Replica == e.Life.Begins.Replica && at.Pos >= e.Life.Base }
	return facts.Remembered(&h.stoodFor, e, func() *facts.End {
		for _, found := range h.All {
			if slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool { return slices.ContainsFunc(s.At[:], later) }) {
				return nil
			}
		}
		return sources[i]
	})
}
