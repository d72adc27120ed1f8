package heal

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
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
func (h *Healer) seenToLast(found *finding.Finding) bool {
	if h.allMadeItsChange(found) {
		return false
	}
	shows := func(effect *finding.Finding) bool { // own hashes may stay apart for any other key
		return effect.Kind != judge.OwnDrift && h.seenToLast(effect)
	}
	return slices.ContainsFunc(found.Effects, shows) || slices.ContainsFunc(slices.Concat(found.Sightings, found.Private), func(s finding.Sighting) bool {
		if !h.Damage.Unmended(found, s) || h.masked(found, s) || h.MayBeNoMatch(s.Incident) || h.sourceMayShare(found) {
			return false
		}
		if h.witnessMayHaveLoadedAlike(found, s) || !h.recordsBearOut(s) {
			return false
		}
		held := found.Lasts || h.Damage.StillHeld(found, s)
		if held && (h.bothSidesStay(found, s) || h.wrongSideStays(found, s)) {
			return true
		}
		return h.snapshotKeepsIt(found, s)
	})
}

// masked reports whether what still differs between a sighting's sides may be another fault's doing.
func (h *Healer) masked(found *finding.Finding, s finding.Sighting) bool {
	startIsUnknown := func(side history.Place) bool { return h.UnprovedStart(h.Extent.At(side)) != nil }
	switch {
	case len(s.Keys) > 0 && !facts.Overlap(s.Keys, s.Incident.Damage) && slices.ContainsFunc(s.Incident.Sides[:], startIsUnknown):
		return true // its own keys are equal again, and the others may have differed all along
	case s.Incident.MayHaveHealed(), h.lastsOnlyByALink(found, s), h.pageMayBypass(s):
		return true
	case finding.Kinds[s.Kind] != report.Drift || !onlyHashesShow(s.Incident):
		return false
	case s.Kind == judge.OwnDrift && h.statesDifferedToo(s):
		return true
	case s.Kind != judge.OwnDrift && h.mayHaveBegunLate(s): // its running hash lacks its start
		return true
	case s.Kind == judge.UnequalStart && !h.hashesEndApart(s.Incident):
		return true
	case s.Kind == judge.Drift && !h.lastsInAKey(s) && slices.ContainsFunc(s.Incident.Sides[:], h.HashMayMissADrift):
		return true
	}
	return slices.ContainsFunc(h.All, func(other *finding.Finding) bool {
		return other != found && other.Cause != found && h.movesHashes(other, s)
	})
}

// statesDifferedToo reports whether own hashes were last compared at records that state unequal hashes of the recorded state.
// That may be all that they show, and may have been overwritten since.
func (h *Healer) statesDifferedToo(s finding.Sighting) bool {
	differ, err := h.StatedHashesDiffer([2]history.Place{cmp.Or(s.Incident.By[0], s.At[0]), cmp.Or(s.Incident.By[1], s.At[1])})
	return differ || err != nil // nothing unread is a witness
}

// lastsOnlyByALink reports whether a split was seen to heal, and seems to last in a copy with no `from` whose keys another fault has spoiled.
// That replica may have come to the same state by itself, once the damage was overwritten.
// Unless the restore gives an own hash, such a link carries no difference of own hashes that were last compared before it.
func (h *Healer) lastsOnlyByALink(found *finding.Finding, s finding.Sighting) bool {
	linked := func(side int) bool {
		shownIn := h.Extent.At(s.At[side])
		if s.Kind == judge.OwnDrift {
			shownIn = cmp.Or(h.Extent.At(s.Incident.By[side]), shownIn)
		}
		for life := h.Extent.At(s.Incident.Sides[side]); life != nil && life != shownIn; life = life.Source {
			guessed := life.Inferred && !life.Restarts()
			if s.Kind == judge.OwnDrift { // a snapshot from between two of the other side's records may have its unrecorded change too
				mayShare := life.From == s.At[side] && life.From.Replica == s.At[1-side].Replica
				guessed = (life.Inferred || !life.Sure || mayShare) && h.Extent.Room.OwnHash(life.Begins) == ""
			}
			if guessed && life.Source != nil {
				return true
			}
		}
		return false
	}
	healed := func(other finding.Sighting) bool { return other.Incident.Healed() }
	switch {
	case !slices.ContainsFunc(unhealedSides(s), linked):
		return false
	case s.Kind == judge.OwnDrift:
		return true
	case !slices.ContainsFunc(found.Sightings, healed):
		return false
	}
	isAnother := func(split *judge.Split) bool { return h.BySplit[split] != found }
	hasAnother := func(i *judge.Incident) bool {
		return i.Sides == s.Incident.Sides && slices.ContainsFunc(i.Splits, isAnother)
	}
	return slices.ContainsFunc(s.Incident.Damage, func(key string) bool { return slices.ContainsFunc(h.Damagers(key), hasAnother) })
}

// pageMayBypass reports whether a page's state that may be wrong has gone further than the other, and may have been loaded from a lineage without the fault.
// The two then differ only on fewer events, by records that may not have led to it.
func (h *Healer) pageMayBypass(s finding.Sighting) bool {
	return len(h.States) > 0 && slices.ContainsFunc(unhealedSides(s), func(side int) bool {
		wrong, other := h.HolderInUse(s.Incident, side), h.HolderInUse(s.Incident, 1-side)
		if wrong == nil || other == nil || h.LearnCuts([]*facts.End{wrong, other}) != nil || other.Cut.Filled().Contains(wrong.Cut) {
			return false
		}
		shown := s.Shown()
		if s.Faulty == judge.Neither {
			shown = s.At[side]
		}
		bypasses, err := wrong.Life.MayBypass(shown)
		return bypasses || err != nil // nothing unread is a witness
	})
}

// allMadeItsChange reports whether every lineage in use has made a load's very change. Their last match may only lie before one of those loads.
func (h *Healer) allMadeItsChange(found *finding.Finding) bool {
	if found.Load == nil || len(found.Keys) == 0 || len(found.Load.Changes) == 0 || len(h.StatesInUse()) < 2 {
		return false
	}
	for key, made := range found.Load.Changes {
		for _, e := range h.StatesInUse() {
			if !slices.Equal(h.changesOnLoad(e, key), []uint64{made.Change}) {
				return false
			}
		}
	}
	return true
}

// changesOnLoad returns what each of a lineage's loads changed a key by.
func (h *Healer) changesOnLoad(e *facts.End, key string) (changes []uint64) {
	for life := e.Life; life != nil; life = life.Source {
		if l, err := h.Blame.Loads.Of(life); err == nil && l != nil && l.Changes[key] != nil {
			changes = append(changes, l.Changes[key].Change)
		}
	}
	return changes
}

// movesHashes reports whether a change outside any event may keep a sighting's hashes apart, whether that healed or not.
func (h *Healer) movesHashes(other *finding.Finding, s finding.Sighting) bool {
	if other.Kind != judge.Drift && other.Kind != judge.Duplicate {
		return false
	} else if s.Kind == judge.OwnDrift { // the own hashes keep no trace of an earlier one
		return slices.ContainsFunc(s.At[:], func(at history.Place) bool {
			return h.LeadsTo(at, other.Shown()) || at == other.Shown() && other.ID.Seq == 0 // a check's own hash holds the drift that it shows
		})
	}
	onASide := func(side history.Place) bool { return h.Descends(side, other.Shown()) }
	return other.Load == nil || slices.ContainsFunc(s.Incident.Sides[:], onASide) // loads are compared with each other
}

// hashesEndApart reports whether the two sides in use have unequal hashes at the events that both have.
// A change that makes up for an unequal start is no split, so nothing else would show it.
func (h *Healer) hashesEndApart(incident *judge.Incident) bool {
	x, y := h.HolderInUse(incident, 0), h.HolderInUse(incident, 1)
	if x == nil || y == nil {
		return false
	}
	p, err := h.ProbeAt([2]*facts.End{x, y}, facts.AllEvents)
	if err != nil || !p.Sure() || p.Equal() {
		return false
	}
	return h.RunningHashIsSound(x.Place()) && h.RunningHashIsSound(y.Place())
}

// sourceMayShare reports whether a snapshot drifts only from a guessed source, which may have had that change too with no record to show it yet.
// One that opens a log is taken at its word, unless a drift outside any restore shows that the room's states change unseen.
func (h *Healer) sourceMayShare(found *finding.Finding) bool {
	guessed := h.GuessUnder(found)
	if guessed == nil {
		return false
	}
	if slices.ContainsFunc(h.All, func(other *finding.Finding) bool {
		return other != found && other.Kind == judge.Drift && other.Load == nil
	}) {
		return true
	} else if found.Load == nil || guessed.Base == 1 {
		return false
	}
	if convicted, err := h.Blame.Convicts(found); convicted && err == nil {
		return false
	}
	shared, err := h.Blame.MayBeTheSources(found.Load)
	return shared || err != nil // nothing unread is a witness
}

// witnessMayHaveLoadedAlike reports whether a changed snapshot lasts only against a log that may have begun with the same:
// that has no opening restore, no check, and no record of one of the snapshot's events or of a changed key.
func (h *Healer) witnessMayHaveLoadedAlike(found *finding.Finding, s finding.Sighting) bool {
	if found.Load == nil || s.Faulty == judge.Neither {
		return false
	}
	witness := s.Incident.Sides[1-s.Faulty]
	root := h.Unstarted(witness)
	if root == nil || root != h.Extent.At(witness) {
		return false
	}
	given := func(key string) bool {
		left, err := h.Extent.Left(key, witness)
		return err == nil && left.At.Pos > 0
	}
	if check, _, _ := h.gate.SearchStart(witness).FirstHash(); check != nil || slices.ContainsFunc(s.Keys, given) {
		return false
	}
	loaded, failed := found.Load.Life.First()
	last, err := root.Last()
	return failed != nil || err != nil || last.Cut.Intersect(loaded.Cut).Size() == 0 // nothing unread is a witness
}

// stayer returns a lineage that is surely in use, and surely on one side of a sighting, or nil.
func (h *Healer) stayer(found *finding.Finding, s finding.Sighting, side int) *facts.End {
	for _, e := range h.InUse {
		if !h.Holds(e, s.Incident, side) {
			continue
		}
		source := h.standsFor(e)
		placed := h.placed(e, found) || source != nil && h.placed(source, found)
		if (side == 1-s.Faulty || placed) && !h.mayHaveMoved(e) {
			return e
		}
	}
	return nil
}

func (h *Healer) bothSidesStay(found *finding.Finding, s finding.Sighting) bool {
	if h.stayer(found, s, 0) != nil && h.stayer(found, s, 1) != nil {
		return true
	}
	surelyInUse := func(i *judge.Incident, side int) bool {
		return slices.ContainsFunc(h.InUse, func(e *facts.End) bool { return h.Holds(e, i, side) && !h.mayHaveMoved(e) })
	}
	return h.Damage.CarriedOn(found, s, surelyInUse) && h.allPlaced(found)
}

func (h *Healer) allPlaced(found *finding.Finding) bool {
	return !slices.ContainsFunc(h.StatesInUse(), func(e *facts.End) bool { return !h.placed(e, found) })
}

func (h *Healer) wrongSideStays(found *finding.Finding, s finding.Sighting) bool {
	if s.Faulty == judge.Neither || !h.sideIsSure(found) {
		return false
	}
	blank := func(l *timeline.Log) bool { return l.End == 0 }
	if h.Extent.Roster.HasUnrecorded() || slices.ContainsFunc(h.Extent.Room.Logs, blank) {
		return false
	}
	wrong := h.stayer(found, s, s.Faulty)
	if wrong == nil || !h.allPlaced(found) {
		return false
	}
	shown, err := h.Extent.CutAt(s.At[s.Faulty].Replica, s.At[s.Faulty].Pos)
	return err == nil && !slices.ContainsFunc(h.StatesInUse(), func(peer *facts.End) bool {
		if peer == wrong {
			return false
		}
		cut, err := h.CutOf(peer)
		return err != nil || cut.Contains(shown) && !h.staysUnlike(found, s, wrong, peer)
	})
}

func (h *Healer) snapshotKeepsIt(found *finding.Finding, s finding.Sighting) bool {
	for side := range 2 {
		other := h.stayer(found, s, 1-side)
		for _, heir := range h.StatesInUse() {
			keeps := func(key string) bool {
				return slices.Contains(s.Incident.Damage, key) && h.keepsValue(heir, other, key, h.abandonedAt(s.Incident, side))
			}
			if other != nil && !h.placed(heir, found) && !h.mayHaveMoved(heir) && slices.ContainsFunc(s.Keys, keeps) {
				return true
			}
		}
	}
	return false
}

// keepsValue reports whether a lineage of unknown start first gave a key just as some record left it, and has differed there from another ever since.
func (h *Healer) keepsValue(heir, other *facts.End, key string, from history.Place) bool {
	start := h.UnprovedStart(heir.Life).Begins
	if h.Descends(from, start) { // its own records can't say where it came from
		return false
	}
	last := h.ownValue(heir, key)
	left, err := h.Extent.Left(key, from)
	if err != nil || !left.Known || !last.Known { // nothing unread is a witness
		return false
	}
	first := h.firstValue(heir, key)
	if !first.Known || first.Hash != left.Hash {
		return false
	} else if last.Hash == first.Hash && h.Parted(heir, other) && h.leavesOtherwise(other, key, left, from) {
		return true
	}
	fromTheStart := func(s *judge.Split) bool {
		atTheFirstUse := s.Kind == judge.Drift && s.Shown() == first.At
		return s.Kind == judge.Earlier || slices.Contains(s.At[:], start) || atTheFirstUse
	}
	return slices.ContainsFunc(h.Differences(heir, other), func(i *judge.Incident) bool {
		return slices.Contains(i.Damage, key) && slices.ContainsFunc(i.Splits, fromTheStart)
	})
}

// leavesOtherwise reports whether a lineage has come as far as some record of another, and those events have left another value in a key.
func (h *Healer) leavesOtherwise(e *facts.End, key string, theirs lineage.Value, at history.Place) bool {
	ours := h.ownValue(e, key)
	events, noEvents := h.Extent.CutAt(at.Replica, at.Pos)
	cut, noCut := h.CutOf(e)
	writer, err := h.Retained(ours.At)
	if cmp.Or(noEvents, noCut, err) != nil || !ours.Known || !cut.Filled().Contains(events) {
		return false
	}
	writtenSince := writer != nil && writer.Kind == history.Event && !events.Filled().Has(writer.Dot)
	return !writtenSince && ours.Hash != theirs.Hash
}

// firstValue returns what the first record from a lineage's unknown start on, or else from its root, finds in a key.
func (h *Healer) firstValue(e *facts.End, key string) lineage.Value {
	start := cmp.Or(h.UnprovedStart(e.Life), e.Life.Root()).Begins
	if value, err := h.Extent.Left(key, start); err == nil && value.At == start {
		return value
	}
	for r, err := range h.Extent.Between(start, e.Place()) {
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
func (h *Healer) abandonedAt(incident *judge.Incident, side int) history.Place {
	life := h.Extent.At(incident.Sides[side])
	for _, e := range h.Extent.Ends {
		if e.Life == life && !e.InUse && h.Holds(e, incident, side) {
			return e.Place()
		}
	}
	return incident.Sides[side]
}

// lastsInAKey reports whether a change that only a hash showed needs no running hash to be followed: two lineages
// in use first found values in one key that differ by just that change, and have differed there ever since.
func (h *Healer) lastsInAKey(s finding.Sighting) bool {
	wrong, other := h.HolderInUse(s.Incident, s.Side), h.HolderInUse(s.Incident, 1-s.Side)
	if wrong == nil || other == nil {
		return false
	}
	holdsTheChange := func(key string) bool {
		ours, theirs := h.firstValue(wrong, key), h.firstValue(other, key)
		return ours.Known && theirs.Known && ours.Hash-theirs.Hash == s.Change && h.LeadsTo(s.Shown(), ours.At)
	}
	return slices.ContainsFunc(h.Differences(wrong, other), func(i *judge.Incident) bool {
		return len(i.Doubted) == 0 && slices.ContainsFunc(i.Splits, func(start *judge.Split) bool {
			ofAFirstUse := start.Kind == judge.Earlier && start.ID.Seq == 0 && len(start.Keys) == 1
			return ofAFirstUse && slices.Contains(i.Damage, start.Keys[0]) && holdsTheChange(start.Keys[0])
		})
	})
}
