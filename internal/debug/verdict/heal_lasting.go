package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// A split lasts if two lineages still differed by it at their last match, a true one, their own last records
// bear that out, and one of three proofs says that this still counts:
//
//   - Both sides stay in use.
//   - The side that is surely wrong stays, every lineage in use is placed, and the records of each that has come as far differ from it.
//   - A snapshot of unknown source has just the value that one side left, and has differed from the other side ever since.

// seenToLast reports whether some sighting of a split, or of its effects, proves that it hasn't healed.
func (h *healer) seenToLast(found *finding) bool {
	if h.allMadeItsChange(found) {
		return false
	}
	shows := func(effect *finding) bool { // own hashes may stay apart for any other key
		return effect.Kind != judge.OwnDrift && h.seenToLast(effect)
	}
	return slices.ContainsFunc(found.effects, shows) || slices.ContainsFunc(slices.Concat(found.sightings, found.private), func(s sighting) bool {
		if !h.damage.unmended(found, s) || h.masked(found, s) || h.mayBeNoMatch(s.incident) || h.sourceMayShare(found) {
			return false
		}
		if h.witnessMayHaveLoadedAlike(found, s) || !h.recordsBearOut(s) {
			return false
		}
		held := found.lasts || h.damage.stillHeld(found, s)
		if held && (h.bothSidesStay(found, s) || h.wrongSideStays(found, s)) {
			return true
		}
		return h.snapshotKeepsIt(found, s)
	})
}

// masked reports whether what still differs between a sighting's sides may be another fault's doing.
func (h *healer) masked(found *finding, s sighting) bool {
	startIsUnknown := func(side history.Place) bool { return h.unprovedStart(h.extent.At(side)) != nil }
	switch {
	case len(s.Keys) > 0 && !overlap(s.Keys, s.incident.Damage) && slices.ContainsFunc(s.incident.Sides[:], startIsUnknown):
		return true // its own keys are equal again, and the others may have differed all along
	case s.incident.MayHaveHealed(), h.lastsOnlyByALink(found, s), h.pageMayBypass(s):
		return true
	case kinds[s.Kind] != report.Drift || !onlyHashesShow(s.incident):
		return false
	case s.Kind != judge.OwnDrift && h.mayHaveBegunLate(s): // its running hash lacks its start
		return true
	case s.Kind == judge.UnequalStart && !h.hashesEndApart(s.incident):
		return true
	case s.Kind == judge.Drift && !h.lastsInAKey(s) && slices.ContainsFunc(s.incident.Sides[:], h.hashMayMissADrift):
		return true
	}
	return slices.ContainsFunc(h.all, func(other *finding) bool { return other != found && other.cause != found && h.movesHashes(other, s) })
}

// lastsOnlyByALink reports whether a split was seen to heal, and seems to last in a copy with no `from` whose keys another fault has spoiled.
// That replica may have come to the same state by itself, once the damage was overwritten.
// Unless the restore gives an own hash, such a link carries no difference of own hashes that were last compared before it.
func (h *healer) lastsOnlyByALink(found *finding, s sighting) bool {
	linked := func(side int) bool {
		shownIn := h.extent.At(s.At[side])
		if s.Kind == judge.OwnDrift {
			shownIn = cmp.Or(h.extent.At(s.incident.By[side]), shownIn)
		}
		for life := h.extent.At(s.incident.Sides[side]); life != nil && life != shownIn; life = life.Source {
			guessed := life.Inferred && !life.Restarts()
			if s.Kind == judge.OwnDrift { // a snapshot from between two of the other side's records may have its unrecorded change too
				mayShare := life.From == s.At[side] && life.From.Replica == s.At[1-side].Replica
				guessed = (life.Inferred || !life.Sure || mayShare) && h.extent.Room.OwnHash(life.Begins) == ""
			}
			if guessed && life.Source != nil {
				return true
			}
		}
		return false
	}
	healed := func(other sighting) bool { return other.incident.Healed() }
	switch {
	case !slices.ContainsFunc(s.unhealedSides(), linked):
		return false
	case s.Kind == judge.OwnDrift:
		return true
	case !slices.ContainsFunc(found.sightings, healed):
		return false
	}
	isAnother := func(split *judge.Split) bool { return h.bySplit[split] != found }
	hasAnother := func(i *judge.Incident) bool {
		return i.Sides == s.incident.Sides && slices.ContainsFunc(i.Splits, isAnother)
	}
	return slices.ContainsFunc(s.incident.Damage, func(key string) bool { return slices.ContainsFunc(h.damagers(key), hasAnother) })
}

// pageMayBypass reports whether a page's state that may be wrong has gone further than the other, and may have been loaded from a lineage without the fault.
// The two then differ only on fewer events, by records that may not have led to it.
func (h *healer) pageMayBypass(s sighting) bool {
	return len(h.States) > 0 && slices.ContainsFunc(s.unhealedSides(), func(side int) bool {
		wrong, other := h.holderInUse(s.incident, side), h.holderInUse(s.incident, 1-side)
		if wrong == nil || other == nil || h.learnCuts([]*end{wrong, other}) != nil || other.cut.Filled().Contains(wrong.cut) {
			return false
		}
		shown := s.Shown()
		if s.side == judge.Neither {
			shown = s.At[side]
		}
		bypasses, err := wrong.life.MayBypass(shown)
		return bypasses || err != nil // nothing unread is a witness
	})
}

// allMadeItsChange reports whether every lineage in use has made a load's very change. Their last match may only lie before one of those loads.
func (h *healer) allMadeItsChange(found *finding) bool {
	if found.load == nil || len(found.Keys) == 0 || len(found.load.changes) == 0 || len(h.statesInUse()) < 2 {
		return false
	}
	for key, made := range found.load.changes {
		for _, e := range h.statesInUse() {
			if !slices.Equal(h.changesOnLoad(e, key), []uint64{made.Change}) {
				return false
			}
		}
	}
	return true
}

// changesOnLoad returns what each of a lineage's loads changed a key by.
func (h *healer) changesOnLoad(e *end, key string) (changes []uint64) {
	for life := e.life; life != nil; life = life.Source {
		if l, err := h.blame.loads.of(life); err == nil && l != nil && l.changes[key] != nil {
			changes = append(changes, l.changes[key].Change)
		}
	}
	return changes
}

// movesHashes reports whether a change outside any event may keep a sighting's hashes apart, whether that healed or not.
func (h *healer) movesHashes(other *finding, s sighting) bool {
	if other.Kind != judge.Drift && other.Kind != judge.Duplicate {
		return false
	} else if s.Kind == judge.OwnDrift { // the own hashes keep no trace of an earlier one
		return slices.ContainsFunc(s.At[:], func(at history.Place) bool {
			return h.leadsTo(at, other.Shown()) || at == other.Shown() && other.ID.Seq == 0 // a check's own hash holds the drift that it shows
		})
	}
	onASide := func(side history.Place) bool { return h.extent.At(side).Through(side.Pos, other.Shown()) }
	return other.load == nil || slices.ContainsFunc(s.incident.Sides[:], onASide) // loads are compared with each other
}

// hashesEndApart reports whether the two sides in use have unequal hashes at the events that both have.
// A change that makes up for an unequal start is no split, so nothing else would show it.
func (h *healer) hashesEndApart(incident *judge.Incident) bool {
	x, y := h.holderInUse(incident, 0), h.holderInUse(incident, 1)
	if x == nil || y == nil {
		return false
	}
	p, err := h.construct([2]*end{x, y}, allEvents, (*history.Cut).Filled)
	if err != nil || !p.sure() || p.equal() {
		return false
	}
	return h.runningHashIsSound(x.place()) && h.runningHashIsSound(y.place())
}

// sourceMayShare reports whether a snapshot drifts only from a guessed source, which may have had that change too with no record to show it yet.
// One that opens a log is taken at its word, unless a drift outside any restore shows that the room's states change unseen.
func (h *healer) sourceMayShare(found *finding) bool {
	guessed := h.guessUnder(found)
	if guessed == nil {
		return false
	}
	if slices.ContainsFunc(h.all, func(other *finding) bool { return other != found && other.Kind == judge.Drift && other.load == nil }) {
		return true
	} else if found.load == nil || guessed.Base == 1 {
		return false
	}
	if convicted, err := h.blame.convicts(found); convicted && err == nil {
		return false
	}
	shared, err := h.blame.mayBeTheSources(found.load)
	return shared || err != nil // nothing unread is a witness
}

// witnessMayHaveLoadedAlike reports whether a changed snapshot lasts only against a log that may have begun with the same:
// that has no opening restore, no check, and no record of one of the snapshot's events or of a changed key.
func (h *healer) witnessMayHaveLoadedAlike(found *finding, s sighting) bool {
	if found.load == nil || s.side == judge.Neither {
		return false
	}
	witness := s.incident.Sides[1-s.side]
	root := h.unstarted(witness)
	if root == nil || root != h.extent.At(witness) {
		return false
	}
	given := func(key string) bool {
		left, err := h.extent.Left(key, witness)
		return err == nil && left.At.Pos > 0
	}
	if check, _, _ := h.gate.searchStart(witness).firstHash(); check != nil || slices.ContainsFunc(s.Keys, given) {
		return false
	}
	loaded, failed := found.load.life.First()
	last, err := root.Last()
	return failed != nil || err != nil || last.Cut.Intersect(loaded.Cut).Size() == 0 // nothing unread is a witness
}

// stayer returns a lineage that is surely in use, and surely on one side of a sighting, or nil.
func (h *healer) stayer(found *finding, s sighting, side int) *end {
	for _, e := range h.inUse {
		if !h.holds(e, s.incident, side) {
			continue
		}
		source := h.standsFor(e)
		placed := h.placed(e, found) || source != nil && h.placed(source, found)
		if (side == 1-s.side || placed) && !h.mayHaveMoved(e) {
			return e
		}
	}
	return nil
}

func (h *healer) bothSidesStay(found *finding, s sighting) bool {
	if h.stayer(found, s, 0) != nil && h.stayer(found, s, 1) != nil {
		return true
	}
	surelyInUse := func(i *judge.Incident, side int) bool {
		return slices.ContainsFunc(h.inUse, func(e *end) bool { return h.holds(e, i, side) && !h.mayHaveMoved(e) })
	}
	return h.damage.carriedOn(s, surelyInUse) && h.allPlaced(found)
}

func (h *healer) allPlaced(found *finding) bool {
	return !slices.ContainsFunc(h.statesInUse(), func(e *end) bool { return !h.placed(e, found) })
}

func (h *healer) wrongSideStays(found *finding, s sighting) bool {
	if s.side == judge.Neither || !h.sideIsSure(found) {
		return false
	}
	blank := func(l *timeline.Log) bool { return l.End == 0 }
	if h.hasUnrecordedReplica() || slices.ContainsFunc(h.extent.Room.Logs, blank) {
		return false
	}
	wrong := h.stayer(found, s, s.side)
	if wrong == nil || !h.allPlaced(found) {
		return false
	}
	shown, err := h.extent.cutAt(s.At[s.side].Replica, s.At[s.side].Pos)
	return err == nil && !slices.ContainsFunc(h.statesInUse(), func(peer *end) bool {
		if peer == wrong {
			return false
		}
		cut, err := h.cutOf(peer)
		return err != nil || cut.Contains(shown) && !h.staysUnlike(found, s, wrong, peer)
	})
}

func (h *healer) snapshotKeepsIt(found *finding, s sighting) bool {
	for side := range 2 {
		other := h.stayer(found, s, 1-side)
		for _, heir := range h.statesInUse() {
			keeps := func(key string) bool {
				return slices.Contains(s.incident.Damage, key) && h.keepsValue(heir, other, key, h.abandonedAt(s.incident, side))
			}
			if other != nil && !h.placed(heir, found) && !h.mayHaveMoved(heir) && slices.ContainsFunc(s.Keys, keeps) {
				return true
			}
		}
	}
	return false
}

// keepsValue reports whether a lineage of unknown start first gave a key just as some record left it, and has differed there from another ever since.
func (h *healer) keepsValue(heir, other *end, key string, from history.Place) bool {
	start := h.unprovedStart(heir.life).Begins
	if h.extent.At(from).Through(from.Pos, start) { // its own records can't say where it came from
		return false
	}
	last := h.ownValue(heir, key)
	left, err := h.extent.Left(key, from)
	if err != nil || !left.Known || !last.Known { // nothing unread is a witness
		return false
	}
	first := h.firstValue(heir, key)
	if !first.Known || first.Hash != left.Hash {
		return false
	} else if last.Hash == first.Hash && h.parted(heir, other) && h.leavesOtherwise(other, key, left, from) {
		return true
	}
	fromTheStart := func(s *judge.Split) bool {
		atTheFirstUse := s.Kind == judge.Drift && s.Shown() == first.At
		return s.Kind == judge.Earlier || slices.Contains(s.At[:], start) || atTheFirstUse
	}
	return slices.ContainsFunc(h.differences(heir, other), func(i *judge.Incident) bool {
		return slices.Contains(i.Damage, key) && slices.ContainsFunc(i.Splits, fromTheStart)
	})
}

// leavesOtherwise reports whether a lineage has come as far as some record of another, and those events have left another value in a key.
func (h *healer) leavesOtherwise(e *end, key string, theirs lineage.Value, at history.Place) bool {
	ours := h.ownValue(e, key)
	events, noEvents := h.extent.cutAt(at.Replica, at.Pos)
	cut, noCut := h.cutOf(e)
	writer, err := h.retained(ours.At)
	if cmp.Or(noEvents, noCut, err) != nil || !ours.Known || !cut.Filled().Contains(events) {
		return false
	}
	writtenSince := writer != nil && writer.Kind == history.Event && !events.Filled().Has(writer.Dot)
	return !writtenSince && ours.Hash != theirs.Hash
}

// firstValue returns what the first record from a lineage's unknown start on, or else from its root, finds in a key.
func (h *healer) firstValue(e *end, key string) lineage.Value {
	start := cmp.Or(h.unprovedStart(e.life), e.life.Root()).Begins
	if value, err := h.extent.Left(key, start); err == nil && value.At == start {
		return value
	}
	for r, err := range h.extent.Between(start, e.place()) {
		if err != nil {
			break
		}
		if r.Change(key) != nil || r.Kind != history.Event && r.Extra.Listed {
			found := proof.ValueFound(r, key)
			return lineage.Value{Hash: lineage.Hash(key, found), At: history.Place{Replica: r.Log.Replica, Pos: r.Pos}, Known: true}
		}
	}
	return lineage.Value{}
}

// abandonedAt returns the last record of an incident's side, if its life is out of use. If the other side ended
// first, the incident has only how far the pass had read this one.
func (h *healer) abandonedAt(incident *judge.Incident, side int) history.Place {
	life := h.extent.At(incident.Sides[side])
	for _, e := range h.extent.ends {
		if e.life == life && !e.inUse && h.holds(e, incident, side) {
			return e.place()
		}
	}
	return incident.Sides[side]
}

// lastsInAKey reports whether a change that only a hash showed needs no running hash to be followed: two lineages
// in use first found values in one key that differ by just that change, and have differed there ever since.
func (h *healer) lastsInAKey(s sighting) bool {
	wrong, other := h.holderInUse(s.incident, s.Side), h.holderInUse(s.incident, 1-s.Side)
	if wrong == nil || other == nil {
		return false
	}
	holdsTheChange := func(key string) bool {
		ours, theirs := h.firstValue(wrong, key), h.firstValue(other, key)
		return ours.Known && theirs.Known && ours.Hash-theirs.Hash == s.Change && h.leadsTo(s.Shown(), ours.At)
	}
	return slices.ContainsFunc(h.differences(wrong, other), func(i *judge.Incident) bool {
		return len(i.Doubted) == 0 && slices.ContainsFunc(i.Splits, func(start *judge.Split) bool {
			ofAFirstUse := start.Kind == judge.Earlier && start.ID.Seq == 0 && len(start.Keys) == 1
			return ofAFirstUse && slices.Contains(i.Damage, start.Keys[0]) && holdsTheChange(start.Keys[0])
		})
	})
}
