package verdict

import (
	"cmp"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// Where nothing says which state a snapshot came from, its values can still show that it kept a split's damage.

// seenToLiveOn reports whether a lineage whose start is unknown is seen to have kept a damaged key wrong.
func (f *findings) seenToLiveOn(s sighting) bool {
	for _, wrong := range s.unhealedSides() {
		if slices.ContainsFunc(f.all, func(drift *finding) bool { return f.guessKeepsDamage(drift, s, wrong) }) {
			return true
		}
		for _, heir := range f.inUse {
			keeps := func(key string) bool { return f.keepsDamage(heir, s.incident, wrong, key) }
			if f.mayInherit(heir, s, wrong) && slices.ContainsFunc(s.incident.Damage, keeps) || f.hashKeepsDamage(heir, s.incident) {
				return true
			}
		}
	}
	return false
}

// keepsDamage is seenToLiveOn for one lineage and key. The key still differs, and either the lineage first gave it just as the
// wrong side left it, or it is that replica's own and has differed from its start. What can't be read proves nothing.
func (f *findings) keepsDamage(heir *end, incident *judge.Incident, wrong int, key string) bool {
	if strings.HasPrefix(key, anyKey) {
		return false
	}
	left := func(at history.Place) (hash uint64, known bool) {
		value, err := f.extent.Left(key, at)
		return value.Hash, err == nil && value.Known
	}
	damaged, known := left(f.abandonedAt(incident, wrong))
	first, given := left(heir.life.Root().Begins)
	if !given {
		find, err := f.firstFind(heir, key)
		first, given = find.hash, err == nil && find.at.Pos > 0
	}
	inherited := known && given && first == damaged
	start := heir.life.Root().Begins
	sameLog := start.Replica == incident.Sides[wrong].Replica && heir.life.Root().From.Pos == 0 // it names no other source
	last, _ := left(heir.place())
	return slices.ContainsFunc(f.inUse, func(right *end) bool {
		if !f.holds(right, incident, 1-wrong) {
			return false
		} else if sound, known := left(right.place()); inherited && known && last == damaged {
			return sound != damaged
		}
		return slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool {
			return f.between(i, heir, right) && (inherited || sameLog && f.beginsWith(i, start))
		})
	})
}

// abandonedAt returns the last record of an incident's side, if its life is out of use. If the other side ended
// first, the incident has only how far the pass had read this one.
func (f *findings) abandonedAt(incident *judge.Incident, side int) history.Place {
	life := f.extent.At(incident.Sides[side])
	for _, e := range f.extent.ends {
		if e.life == life && !e.inUse && f.holds(e, incident, side) {
			return e.place()
		}
	}
	return incident.Sides[side]
}

// guessKeepsDamage is seenToLiveOn for a snapshot whose source is a guess. Its drift gives it the
// wrong side's values, or the right side's where it was taken for a copy of the wrong one.
func (f *findings) guessKeepsDamage(drift *finding, s sighting, wrong int) bool {
	guessed := f.guessBehind(drift)
	if guessed == nil {
		return false
	} else if s.At[wrong].Replica != "" && guessed.Source.Through(guessed.From.Pos, s.At[wrong]) {
		return f.driftsToSide(drift, guessed, s.incident, 1-wrong)
	}
	return f.driftsToSide(drift, guessed, s.incident, wrong)
}

// driftsToSide reports whether a snapshot differs from its guessed source by just what one side of an incident left, and two in use still differ so.
func (f *findings) driftsToSide(drift *finding, guessed *lineage.Life, incident *judge.Incident, side int) bool {
	if at := incident.Sides[side]; f.extent.At(at).Through(at.Pos, guessed.Begins) {
		return false
	}
	return slices.ContainsFunc(drift.sightings, func(s sighting) bool {
		if s.unhealedSides() == nil || !f.inSight(s.incident, 0) || !f.inSight(s.incident, 1) {
			return false
		}
		var change uint64
		for _, key := range incident.Damage {
			if len(s.Keys) > 0 && key != s.Keys[0] || strings.HasPrefix(key, anyKey) {
				continue
			}
			left, failed := f.extent.Left(key, incident.Sides[side])
			source, err := f.extent.Left(key, guessed.From)
			if cmp.Or(failed, err) != nil || !left.Known || !source.Known {
				return false
			}
			change += left.Hash - source.Hash
		}
		return change != 0 && change == s.Change
	})
}

// hashKeepsDamage is seenToLiveOn for a lineage that gives none of the keys. One side has ended, and its hash differs from the other's by just as much.
func (f *findings) hashKeepsDamage(heir *end, incident *judge.Incident) bool {
	// Whether a constructed hash counts a drift or a repeat depends on where the checkpoints lie.
	inNoCut := func(found *finding) bool { return found.Kind == judge.Drift || found.Kind == judge.Duplicate }
	unsteady := len(f.older) > 0 || slices.ContainsFunc(f.all, inNoCut)
	if unsteady || f.placed(heir, incident) || !f.differsStill(heir) {
		return false
	}
	for ended := range 2 {
		other := f.holderInUse(incident, 1-ended)
		if other != nil && !f.inSight(incident, ended) {
			gap := f.hashGap(heir.place(), other)
			return gap != history.StateHash{} && gap == f.hashGap(incident.Sides[ended], other) && f.isTheDamage(gap, incident, ended)
		}
	}
	return false
}

// isTheDamage reports whether one side's hash exceeds the other's by just an incident's keys.
func (f *findings) isTheDamage(gap history.StateHash, incident *judge.Incident, side int) bool {
	rest := gap.Lo
	for _, key := range incident.Damage {
		if strings.HasPrefix(key, anyKey) {
			return false
		}
		ours, failed := f.extent.Left(key, incident.Sides[side])
		theirs, err := f.extent.Left(key, incident.Sides[1-side])
		if cmp.Or(failed, err) != nil {
			return false
		}
		rest -= ours.Hash - theirs.Hash
	}
	return rest == 0
}

// hashGap returns by how much a state's hash exceeds a lineage's at the events that both have, or zero if that isn't known.
func (f *findings) hashGap(at history.Place, other *end) history.StateHash {
	pair := [2]history.Place{at, other.place()}
	if gap, known := f.hashGaps[pair]; known {
		return gap
	} else if f.hashGaps == nil {
		f.hashGaps = map[[2]history.Place]history.StateHash{}
	}
	f.hashGaps[pair] = history.StateHash{}
	if life := f.extent.At(at); life != nil {
		p, err := f.construct([2]*end{{life: life, pos: at.Pos}, other}, allEvents, (*history.Cut).Filled)
		if err == nil && p.sure() {
			f.hashGaps[pair] = p.at[0].Hash.Sub(p.at[1].Hash)
		}
	}
	return f.hashGaps[pair]
}
