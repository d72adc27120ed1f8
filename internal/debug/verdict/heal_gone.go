package verdict

import (
	"slices"
	"sync"

	"example.com/splitpoint/history"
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

// mayLiveOn reports whether a split whose damage is no longer seen lacks the proof that it is gone.
func (h *healer) mayLiveOn(found *finding) bool {
	addsDoubt := func(effect *finding) bool { return !h.showsAgain(effect, found) && h.mayLiveOn(effect) }
	if slices.ContainsFunc(found.effects, addsDoubt) || h.mayGoOnUnseen(found) || h.sideMayStay(found) {
		return true
	}
	if h.causeMayLast(found) {
		return true
	}
	if found.upheld() { // the loaders' poll has put what still differs down to the odd one
		return false
	}
	var cleared, doubted []*end
	for _, e := range h.statesInUse() {
		if h.isClear(e, found) {
			cleared = append(cleared, e)
		} else {
			doubted = append(doubted, e)
		}
	}
	return slices.ContainsFunc(doubted, func(e *end) bool {
		if h.placed(e, found) {
			return true
		}
		if source := h.standsFor(e); source != nil && h.isClear(source, found) {
			return false
		}
		return !slices.ContainsFunc(cleared, func(peer *end) bool { return h.endEqual(e, peer) && !h.hasItsLike(peer, found) })
	})
}

// hasItsLike reports whether a lineage ends damaged by the same fault as a split's, made elsewhere.
// A state that equals it may have that damage from either.
func (h *healer) hasItsLike(e *end, found *finding) bool {
	return slices.ContainsFunc(h.all, func(other *finding) bool {
		return h.lastsAlike(other, found) && slices.ContainsFunc(other.sightings, func(s sighting) bool { return h.endsDamaged(e, other, s) })
	})
}

// lastsAlike reports whether another split is the same fault at the same event, and is still seen.
func (h *healer) lastsAlike(other, found *finding) bool {
	sameFault := other != found && other.Kind == found.Kind && other.ID == found.ID && found.ID.Seq != 0
	return sameFault && !h.damage.seemsHealed(other)
}

// causeMayLast reports whether earliestSure has parted own hashes from their likely cause, and that isn't proved to have healed.
func (h *healer) causeMayLast(found *finding) bool {
	if found.Kind != judge.OwnDrift || found.cause != nil {
		return false
	}
	original := h.bySplit[found.Split]
	return original != nil && original.cause != nil && h.healing(original) != report.Healed
}

// mayGoOnUnseen reports whether a lineage that ended with a split's damage may only seem to be out of use.
func (h *healer) mayGoOnUnseen(found *finding) bool {
	return slices.ContainsFunc(h.extent.ends, func(e *end) bool {
		return !e.inUse && slices.ContainsFunc(found.sightings, func(s sighting) bool {
			if !h.endsDamaged(e, found, s) {
				return false
			}
			hasLeft := !e.continued && !e.life.Replaced
			if hasLeft && h.hasUnrecordedReplica() && !h.onlyWitnessesAnEcho(e, found) {
				return true
			}
			if hasLeft && h.mayLiveOnInItsLike(e, found) {
				return true
			}
			guessedMove := func(next *lineage.Life) bool {
				if next.From != e.life.Place(e.life.Log.End) {
					return false
				}
				// An heir whose own hashes differ from those of its supposed source may be another replica altogether.
				showsOwnDrift := s.Kind == judge.OwnDrift && slices.ContainsFunc(s.At[:], func(at history.Place) bool { return h.extent.At(at) == next })
				return next.Guessed || next.Inferred && (showsOwnDrift || !h.extent.Room.MayShareOwnHash(next.From, next.Begins))
			}
			return found.load == nil && slices.ContainsFunc(e.life.Copies, guessedMove) || h.badlyReplaced(e.life, s.incident)
		})
	})
}

// mayLiveOnInItsLike reports whether a snapshot with no `from` fits a lineage that has left, while the same fault lasts on another.
func (h *healer) mayLiveOnInItsLike(e *end, found *finding) bool {
	if !slices.ContainsFunc(h.all, func(other *finding) bool { return h.lastsAlike(other, found) }) {
		return false
	}
	heirs, err := e.life.MayHaveLoaded()
	return err != nil || len(heirs) > 0 // nothing unread heals
}

// onlyWitnessesAnEcho reports whether own hashes echo a bad load, and a lineage is on the side that doesn't descend from it.
// Which of several like loads they echo depends on where two logs' cuts meet, so that side mustn't count as holding its damage.
func (h *healer) onlyWitnessesAnEcho(e *end, echo *finding) bool {
	cause := echo.cause
	if echo.Kind != judge.OwnDrift || cause == nil || cause.load == nil {
		return false
	}
	opposes := func(s sighting) bool { return s.side != judge.Neither && h.holds(e, s.incident, 1-s.side) }
	return !e.life.Through(e.pos, cause.load.life.Begins) && slices.ContainsFunc(cause.sightings, opposes)
}

// sideMayStay reports whether a split's healing needs some lineage to be out of use, and one is so only by a restore that may be a merge.
// If it ends equal to one in use, it makes no difference whether it stays.
func (h *healer) sideMayStay(found *finding) bool {
	unmended := func(s sighting) bool { return h.damage.unmended(found, s) }
	return slices.ContainsFunc(found.sightings, unmended) && slices.ContainsFunc(h.mayStay(), func(e *end) bool {
		return !slices.ContainsFunc(h.statesInUse(), func(other *end) bool { return h.standsFor(other) == e })
	})
}

// endsDamaged reports whether a lineage is on a side of a sighting that may be wrong, and was never seen to be rid of it.
func (h *healer) endsDamaged(e *end, found *finding, s sighting) bool {
	held := slices.ContainsFunc(s.unhealedSides(), func(side int) bool {
		return h.holds(e, s.incident, side) || e.inUse && e.life.Through(e.pos, s.At[side])
	})
	return held && h.damage.unmended(found, s) && !h.damage.mended(e, found, s.Split, 0)
}

// badlyReplaced reports whether a life ended in a restore that was wrong on a damaged key too, and so on up to one whose drift lasts.
func (h *healer) badlyReplaced(life *lineage.Life, incident *judge.Incident) bool {
	damaged := func(s sighting) bool {
		if s.incident.Healed() {
			return false
		}
		return len(s.Keys) == 0 || onlyHashesShow(incident) || slices.Contains(incident.Damage, s.Keys[0])
	}
	for life = life.Next(); life != nil; life = life.Next() {
		drifts := h.driftsAt(life.Begins)
		i := slices.IndexFunc(drifts, func(drift *finding) bool { return slices.ContainsFunc(drift.sightings, damaged) })
		if i < 0 {
			return false
		} else if !h.damage.seemsHealed(drifts[i]) || drifts[i].upheld() { // what is left of that one was put down to an odd loader
			return true
		}
	}
	return false
}

func (h *healer) driftsAt(at history.Place) []*finding {
	if h.drifts == nil {
		h.drifts = map[history.Place][]*finding{}
		for _, found := range h.all {
			if found.Kind == judge.Drift {
				h.drifts[found.blamed] = append(h.drifts[found.blamed], found)
			}
		}
	}
	return h.drifts[at]
}

// isClear tries the cheaper proof first. Descent is dear only past a drift from the empty state, where it must prove how each log began.
func (h *healer) isClear(e *end, found *finding) bool {
	if h.hasAFirstValue == nil {
		h.hasAFirstValue = sync.OnceValue(func() bool {
			return slices.ContainsFunc(h.all, func(drift *finding) bool { return showsAFirstValue(drift) && h.unstarted(drift.Shown()) != nil })
		})
	}
	if h.hasAFirstValue() {
		return h.clearByState(e, found) || h.clearByDescent(e, found)
	}
	return h.clearByDescent(e, found) || h.clearByState(e, found)
}

// showsAFirstValue reports whether a split is a drift that no earlier record of its key is held against.
func showsAFirstValue(found *finding) bool {
	return found.Kind == judge.Drift && found.Left.Replica == ""
}

func (h *healer) clearByDescent(e *end, found *finding) bool {
	if found.Kind == judge.Drift && len(found.Keys) == 0 { // it has no keys to follow, so it may go on under another name
		return false
	}
	return h.placed(e, found) && !slices.ContainsFunc(found.sightings, func(s sighting) bool {
		if h.mayHaveCopiedUnseen(e, s) {
			return true
		} else if !s.incident.Healed() {
			return h.endsDamaged(e, found, s) || h.stillOpposed(e, found, s)
		}
		wasWrong := func(side int) bool { return s.mayBeWrong(side) && h.holds(e, s.incident, side) }
		return (wasWrong(0) || wasWrong(1)) && h.matchMayDeceive(s)
	})
}

// mayHaveCopiedUnseen reports whether a lineage may hold a drift without the record that showed it:
// it forks off between the key's two records, and one of its hashes shows a change with no key.
func (h *healer) mayHaveCopiedUnseen(e *end, s sighting) bool {
	if s.Kind != judge.Drift || len(s.Keys) == 0 || len(h.hidden) == 0 || e.life.Through(e.pos, s.Shown()) {
		return false
	}
	for life := e.life; life.Source != nil; life = life.Source {
		if h.leadsTo(life.From, s.Shown()) {
			inherited := func(keyless *finding) bool { return e.life.Through(e.pos, keyless.Shown()) }
			return !h.leadsTo(life.From, s.Left) && slices.ContainsFunc(h.hidden, inherited)
		}
	}
	return false
}

// stillOpposed reports whether a lineage on a sighting's wrong side still differs by it from one in use that has the same events.
// To have been equal with a third proves nothing then, since that may have come to be wrong alike. Nor does it, at any events, if the third had drifted.
func (h *healer) stillOpposed(e *end, found *finding, s sighting) bool {
	return h.damage.unmended(found, s) && slices.ContainsFunc(s.unhealedSides(), func(side int) bool {
		return h.holds(e, s.incident, side) && slices.ContainsFunc(h.inUse, func(other *end) bool {
			_, failed := h.cutOf(e)
			_, err := h.cutOf(other)
			unread := failed != nil || err != nil // nothing unread heals
			return h.holds(other, s.incident, 1-side) && (unread || level(e, other) || h.mendedByADrifter(e, found))
		})
	})
}

// mendedByADrifter reports whether each lineage with which one came to be equal again had itself drifted on one of the split's keys.
func (h *healer) mendedByADrifter(e *end, found *finding) bool {
	if h.keyDrifts == nil {
		h.keyDrifts = map[string][]history.Place{}
		for _, incident := range h.incidents {
			for _, s := range incident.Splits {
				if s.Kind == judge.Drift && s.Aside && len(s.Keys) > 0 {
					h.keyDrifts[s.Keys[0]] = append(h.keyDrifts[s.Keys[0]], s.Shown())
				}
			}
		}
	}
	mended := false
	for _, s := range found.sightings {
		if !s.incident.Healed() || s.Aside || s.side == judge.Neither || !h.holds(e, s.incident, s.side) {
			continue
		}
		third := s.incident.Sides[1-s.side]
		onTheThird := func(at history.Place) bool { return h.extent.At(third).Through(third.Pos, at) }
		if mended = slices.ContainsFunc(s.Keys, func(key string) bool { return slices.ContainsFunc(h.keyDrifts[key], onTheThird) }); !mended {
			break
		}
	}
	return mended
}

// matchMayDeceive reports whether the match that healed a sighting may be none, or may have left out some of its damage.
func (h *healer) matchMayDeceive(s sighting) bool {
	return h.mayHaveBegunLate(s) || len(h.unlistedKeys(s)) > 0 || h.healedAtADeadEnd(s) || h.healedInsideTheEdge(s)
}

// healedAtADeadEnd reports whether a sighting healed only on the events of a side that has gone out of use.
func (h *healer) healedAtADeadEnd(s sighting) bool {
	deadEnd := func(side int) bool {
		return !h.inSight(s.incident, side) && h.healingEvents(s.incident, 1-side) == nil
	}
	return h.differsAgain(s) && (deadEnd(0) || deadEnd(1))
}

// differsAgain reports whether some incident has left one of a sighting's keys different.
// If none has, the end is a match that heals it, whatever the earlier one was worth.
func (h *healer) differsAgain(s sighting) bool {
	return slices.ContainsFunc(s.Keys, func(key string) bool { return len(h.damagers(key)) > 0 })
}

// mayHaveBegunLate reports whether a side's log has no opening restore, and shows a sign of events before it. No match takes those into account.
func (h *healer) mayHaveBegunLate(s sighting) bool {
	return h.mayBeNoMatch(s.incident) || slices.ContainsFunc(s.incident.Sides[:], func(side history.Place) bool {
		life := h.extent.At(side)
		if life == nil || life.Root().Start != timeline.Born {
			return false
		}
		return life.Root().Attached || h.mayHaveBegunWithAValue(life.Root())
	})
}

// mayHaveBegunWithAValue reports whether a log first finds a key written, and that isn't proved to be a drift.
func (h *healer) mayHaveBegunWithAValue(root *lineage.Life) bool {
	isUnproved := func(drift *finding) bool {
		if !showsAFirstValue(drift) || h.extent.At(drift.Shown()) != root {
			return false
		}
		doubt, err := h.gate.doubt(drift)
		return doubt != nil || err != nil
	}
	return remembered(&h.valued, root, func() bool { return slices.ContainsFunc(h.all, isUnproved) })
}

func (h *healer) clearByState(e *end, found *finding) bool {
	if h.endsUnjudged {
		return false
	}
	var keys []string
	for _, s := range found.sightings {
		keys = slices.Concat(keys, s.Keys, s.incident.Damage, h.unlistedKeys(s))
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	others := slices.DeleteFunc(h.statesInUse(), func(other *end) bool { return other == e })
	if slices.ContainsFunc(others, func(other *end) bool { return h.mayDifferBy(keys, e, other) }) {
		return false
	}
	if slices.ContainsFunc(found.sightings, func(s sighting) bool { return h.mayHaveCopiedUnseen(e, s) }) { // its records of the key may be stale
		return len(others) > 0 && !slices.ContainsFunc(others, func(other *end) bool { return !h.endEqual(e, other) })
	}
	unseen := func(key string) bool { return !h.ownValue(e, key).Known }
	uncompared := func(s sighting) bool {
		if len(s.Keys) == 0 && h.unhashed(e) { // only a hash could show it
			return true
		}
		mayBeWrong := s.Side == judge.Neither || h.holds(e, s.incident, s.Side)
		return h.mayBeNoMatch(s.incident) || mayBeWrong && slices.ContainsFunc(h.unlistedKeys(s), unseen)
	}
	mislinked := slices.ContainsFunc(others, func(other *end) bool { return h.crossesALinkedMerge(other) && !h.placed(other, found) })
	if h.placed(e, found) && !mislinked && !slices.ContainsFunc(found.sightings, uncompared) { // the judge would have seen a difference
		return true
	}
	return len(others) > 0 && !slices.ContainsFunc(others, func(other *end) bool { return !h.seenEqualOn(keys, e, other) })
}

// mayDifferBy reports whether two lineages still differ on one of some keys, or in a way of unknown cause, which may have spread from those.
func (h *healer) mayDifferBy(keys []string, x, y *end) bool {
	return slices.ContainsFunc(h.differences(x, y), func(i *judge.Incident) bool {
		if first := h.bySplit[i.Splits[0]]; first != nil && h.damage.overwritten(first, i.Splits[0], i) {
			return false
		}
		mayBeItsOwn := len(keys) == 0 || !onlyHashesShow(i) // an event that spreads a difference lists the key
		return olderThanRecords(i) && mayBeItsOwn || overlap(i.Damage, keys)
	})
}

// seenEqualOn reports whether two lineages end with equal hashes, or with the same recorded values in some keys.
func (h *healer) seenEqualOn(keys []string, x, y *end) bool {
	if h.endEqual(x, y) {
		return true
	} else if h.crossesAMerge(x) || h.crossesAMerge(y) { // events with no record may have spread the damage to any key
		return false
	}
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool {
		return !knownEqual(h.ownValue(x, key), h.ownValue(y, key))
	})
}

// endEqual reports whether two lineages' whole states were equal at their last match.
func (h *healer) endEqual(x, y *end) bool {
	pair := [2]*end{x, y}
	return remembered(&h.equalEnds, pair, func() bool {
		return !h.endsUnjudged && !h.parted(x, y) && h.hashesCompared(x, y) && h.hashesEndEqual(pair) && h.lastWordsAgree(x, y)
	})
}

// lastWordsAgree reports whether two lineages' own last records bear out the judge's silence.
func (h *healer) lastWordsAgree(x, y *end) bool {
	difference, err := h.lastDifference(x, y)
	return err == nil && difference == "" // nothing unread heals
}

// level reports whether two lineages, whose cuts are known, end with the same events.
func level(x, y *end) bool {
	ours, theirs := x.cut.Filled(), y.cut.Filled()
	return ours.Contains(theirs) && theirs.Contains(ours)
}

// hashesEndEqual reports whether two lineages have one hash at the events that both have. That the judge saw no difference
// is enough only if they are level or go on from one state, since it says nothing of an end that it can't construct.
func (h *healer) hashesEndEqual(pair [2]*end) bool {
	if level(pair[0], pair[1]) || h.loadedStateOf(pair[0], pair[1]) || h.loadedStateOf(pair[1], pair[0]) {
		return true
	} else if slices.ContainsFunc(pair[:], h.crossesALinkedMerge) { // the link would lend the hash
		return false
	}
	// Whether a constructed hash counts a drift or a repeat depends on where the checkpoints lie.
	inNoCut := func(found *finding) bool { return found.Kind == judge.Drift || found.Kind == judge.Duplicate }
	if len(h.older) > 0 || len(h.repeats) > 0 || slices.ContainsFunc(h.all, inNoCut) {
		return false
	}
	p, err := h.construct(pair, allEvents, (*history.Cut).Filled)
	return err == nil && p.sure() && p.equal()
}

// loadedStateOf reports whether a lineage's last unproved start has the very hash of a state that another is proved to go on from.
// They were level and equal then, whether that restore loaded the state or merged its way there, and no later event undoes that proof.
func (h *healer) loadedStateOf(e, other *end) bool {
	start := h.unprovedStart(e.life)
	if start == nil || start.Source == nil || !other.life.Through(other.pos, start.From) {
		return false
	}
	return h.unprovedStart(other.life) == h.unprovedStart(start.Source) && !h.mayDifferFromSource(start) && h.extent.Room.MayShareOwnHash(start.From, start.Begins)
}

// hashesCompared reports whether two lineages have a match at which their whole states' hashes are known.
func (h *healer) hashesCompared(x, y *end) bool {
	for _, e := range []*end{x, y} {
		if _, err := h.cutOf(e); err != nil || h.unhashed(e) || e.life.Root().FollowsGap() { // nothing unread heals
			return false
		}
	}
	return x.matches(y) && !h.unstated(x, y) && !h.unstated(y, x)
}

// unstated reports whether a lineage goes back to the restore of a whole state whose hash and source
// are both unknown, and has no record since of an event that another lineage has too.
func (h *healer) unstated(e, other *end) bool {
	life := h.unprovedStart(e.life)
	holdsWholeStates := func(life *lineage.Life) bool { whole, err := life.Whole(); return whole || err != nil }
	if life == nil || !life.Restored() || !slices.ContainsFunc(h.extent.Lives, holdsWholeStates) {
		return false
	}
	if restore, err := h.extent.Entry(life.Begins); err == nil && restore.Whole() && len(restore.Changes) > 0 {
		return false
	}
	for record, err := range h.extent.Between(life.Begins, e.place()) {
		if err != nil || record.Kind == history.Event {
			return err != nil || !other.cut.Has(record.Dot) // nothing unread heals
		}
	}
	return true
}

// standsFor returns the lineage that may stay, if this one's restore has the hash of its last state, and nothing has gone wrong since.
// The two are equal, and one in use descends from that state, whether the restore loaded it or merged it.
func (h *healer) standsFor(e *end) *end {
	if !h.mayBeAMerge(e.life) {
		return nil
	}
	sources := h.mayStay()
	i := slices.IndexFunc(sources, func(source *end) bool { return source.place() == e.life.From })
	if i < 0 || h.mayDifferFromSource(e.life) {
		return nil
	}
	later := func(at history.Place) bool { return at.Replica == e.life.Begins.Replica && at.Pos >= e.life.Base }
	return remembered(&h.stoodFor, e, func() *end {
		for _, found := range h.all {
			if slices.ContainsFunc(found.sightings, func(s sighting) bool { return slices.ContainsFunc(s.At[:], later) }) {
				return nil
			}
		}
		return sources[i]
	})
}
