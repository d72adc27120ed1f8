package verdict

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// To say that a split lasts takes a witness: two lineages that still differ by it at their last match.
// A guessed source, a lost side, a log that may have moved, a hash that another fault has moved and a doubtful match are none.

// seenToLast reports whether some sighting of a split, or of its effects, proves that it hasn't healed.
func (f *findings) seenToLast(found *finding) bool {
	return slices.ContainsFunc(found.effects, f.seenToLast) || slices.ContainsFunc(slices.Concat(found.sightings, found.private), func(s sighting) bool {
		switch {
		case !f.unmended(found, s), f.masked(found, s), f.mayBeNoMatch(s.incident), f.equalsItsPeers(s), f.mayEqualItsSource(found, s):
			return false
		case f.onlyAMoverDiffers(s.incident):
			return false
		case !found.lasts && !f.stillHeld(found, s), f.lostSightOf(found, s), f.heldByAGuess(s):
			return f.seenToLiveOn(s)
		}
		return true
	})
}

// masked reports whether only hashes show what is left of a drift, and another fault may have moved them. They then differ whether it healed or not.
func (f *findings) masked(found *finding, s sighting) bool {
	if kinds[s.Kind] != Drift || !strings.HasPrefix(s.incident.Damage[0], anyKey) {
		return false
	}
	x, y := f.holderInUse(s.incident, 0), f.holderInUse(s.incident, 1)
	if s.Kind == judge.UnequalStart && x != nil && y != nil && f.hashGap(x.place(), y) == (history.StateHash{}) {
		return true // a change that makes up for it is no split, so it isn't among the others
	}
	guessed, aSideEnded := f.guessBehind(found) != nil, x == nil || y == nil
	return slices.ContainsFunc(f.all, func(other *finding) bool {
		follows := func(at history.Place) bool { return at.Pos > 0 && f.leadsTo(at, other.Shown()) }
		ofAnEvent := kinds[other.Kind] != Drift && other.Kind != judge.Earlier
		plainDrift := other.Kind == judge.Drift && other.load == nil
		switch {
		case guessed && ofAnEvent: // the snapshot may be from its other side
			return true
		case aSideEnded && plainDrift && other != found: // its lineage may have drifted alike too
			return true
		}
		return (other.Kind == judge.Drift || other.Kind == judge.Duplicate) && slices.ContainsFunc(found.At[:], follows)
	})
}

// equalsItsPeers reports whether a sighting's right side has ended, and the wrong one differs from none in use, though one has come as far.
func (f *findings) equalsItsPeers(s sighting) bool {
	if s.side == judge.Neither || f.inSight(s.incident, 1-s.side) {
		return false
	}
	wrong := f.holderInUse(s.incident, s.side)
	if wrong == nil || f.differsStill(wrong) {
		return false
	}
	shown, err := f.extent.cutAt(s.At[s.side].Replica, s.At[s.side].Pos)
	return err == nil && slices.ContainsFunc(f.inUse, func(peer *end) bool {
		cut, err := f.cutOf(peer)
		return peer != wrong && !unwritten(peer.place()) && err == nil && cut.Contains(shown)
	})
}

// mayEqualItsSource reports whether a snapshot's guessed source may have had the same drift unseen, and so may still be equal to it.
// One that opens a log is taken at its word while it differs from a lineage in use.
func (f *findings) mayEqualItsSource(found *finding, s sighting) bool {
	if found.load == nil || !found.load.life.Guessed {
		return false
	}
	opensALog := found.load.life.Base == 1
	if opensALog && f.inSight(s.incident, 0) && f.inSight(s.incident, 1) {
		return false
	}
	if convicted, err := f.convicts(found); convicted && err == nil {
		return false
	}
	shared, err := f.mayBeTheSources(found.load)
	return shared || err != nil // nothing unread is a witness
}

// mayBeNoMatch reports whether a side of an incident seems to be behind by an event that it may have had before its log began.
func (f *findings) mayBeNoMatch(incident *judge.Incident) bool {
	if !slices.ContainsFunc(f.inUse, func(e *end) bool { return e.life.Root().Attached && !unwritten(e.place()) }) {
		return false
	}
	for side := range 2 {
		e := f.holderInUse(incident, side)
		if e == nil || e.life.Root().Start != timeline.Born {
			continue
		}
		if doubt, err := f.doubtBehind(e); doubt != nil || err != nil {
			return true
		}
	}
	return false
}

// lostSightOf reports whether a side of a sighting ended, and may have gone on in a lineage of unknown start that isn't seen to differ by it.
func (f *findings) lostSightOf(found *finding, s sighting) bool {
	if f.inSight(s.incident, 0) && f.inSight(s.incident, 1) {
		return false
	}
	unplaced := slices.ContainsFunc(f.inUse, func(e *end) bool {
		return !unwritten(e.place()) && !f.placed(e, s.incident)
	})
	if !unplaced && !f.hasUnrecordedReplica() {
		return false
	}
	return !slices.ContainsFunc(s.incident.Damage, func(key string) bool { return f.differsFromAStart(found, key) })
}

// differsFromAStart reports whether two lineages in use have differed on a split's key ever since an unknown start.
// A difference that began later is another split's, and so may one be that only hashes show.
func (f *findings) differsFromAStart(found *finding, key string) bool {
	another := func(other *finding) bool { return other != found && other.Kind != judge.Earlier }
	if strings.HasPrefix(key, anyKey) && slices.ContainsFunc(f.all, another) {
		return false
	}
	return slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool {
		causes := func(s *judge.Split) bool {
			return s.Kind != judge.Earlier && (len(s.Keys) == 0 || slices.Contains(s.Keys, key))
		}
		fromStart := !slices.ContainsFunc(i.Splits, causes) || f.beginsWith(i, i.Splits[0].Shown())
		return fromStart && f.inSight(i, 0) && f.inSight(i, 1)
	})
}

// heldByAGuess reports whether each lineage in use on a sighting's wrong side is there only by a snapshot whose source is a guess.
func (f *findings) heldByAGuess(s sighting) bool {
	if s.side == judge.Neither || !f.owners(s.incident, s.side).inUse {
		return false
	}
	return !slices.ContainsFunc(f.inUse, func(e *end) bool { return f.holds(e, s.incident, s.side) && !e.guessedSince(s.At[s.side]) })
}

// guessedSince reports whether a lineage descends from a record by way of a guessed source.
func (e *end) guessedSince(at history.Place) bool {
	for life := e.life; life.Source != nil && life.Source.Through(life.From.Pos, at); life = life.Source {
		if life.Guessed {
			return true
		}
	}
	return false
}
