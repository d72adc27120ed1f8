package finding

import (
	"cmp"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// A replica that migrates a snapshot as it loads it drifts from that snapshot, whether it migrates rightly or not.
// So snapshots take no side between two loaders that both changed theirs, and came to differ: they are rivals.
// As after an unequal start, one of them is named only if all the others, at least two, agree against it.

// standing is what the other loads say of one.
type standing uint8

const (
	unopposed standing = iota // no two loads of its keys are rivals
	contested                 // some are, and nothing says which is wrong
	Upheld                    // some are, and the others agree against one of those
	Outvoted                  // it is that one
)

// poll compares a room's loads.
type poll struct {
	*loads
	// parties has, for each incident with a load's drift, each side's last load by the last match at which the two differed.
	parties map[*judge.Incident][2]*Load
	cuts    map[history.Place]*history.Cut
}

// pollLoaders gives each load its standing.
func (b *blame) pollLoaders() error {
	if err := b.findLoads(); err != nil || len(b.Loads.known) == 0 {
		return err
	}
	p := &poll{b.Loads, map[*judge.Incident][2]*Load{}, map[history.Place]*history.Cut{}}
	if err := cmp.Or(p.compareChanges(), p.compareStates()); err != nil {
		return err
	}
	rivals := slices.DeleteFunc(slices.Clone(p.known), func(l *Load) bool { return l.Standing != contested })
	for _, l := range p.known {
		if slices.ContainsFunc(rivals, l.overlaps) {
			l.Standing = contested
		}
	}
	odd := map[string]bool{}
	for _, l := range p.known {
		if p.isOutvoted(l) {
			odd[l.Life.Begins.Replica] = true
			p.convict(l)
		}
	}
	for _, found := range b.All {
		// The others only began as the old build did, if they went on to migrate too.
		mayBeSound := found.Load != nil && (found.Load.Standing == contested || found.Upheld())
		if found.Kind == judge.UnequalStart && mayBeSound {
			found.Blamed = history.Place{}
		}
	}
	b.All = slices.DeleteFunc(b.All, func(found *Finding) bool { return len(found.Sightings) == 0 })
	// The search for the earliest split begins with the first, so the odd load is chosen among concurrent ones.
	slices.SortStableFunc(b.All, func(x, y *Finding) int {
		return facts.Count(odd[y.Shown().Replica]) - facts.Count(odd[x.Shown().Replica])
	})
	return nil
}

// Rivals returns the loads that may have changed a key of this one's, and left another state, in order.
func (l *Load) Rivals() []*Load {
	differing := slices.SortedFunc(maps.Keys(l.differsFrom), func(x, y *Load) int { return judge.ComparePlaces(x.Life.Begins, y.Life.Begins) })
	return slices.DeleteFunc(differing, func(other *Load) bool { return !l.overlaps(other) })
}

// noteDifference takes two loads that left different states. Either may be nil.
func noteDifference(x, y *Load) {
	if x != nil && y != nil && x.Life.Log != y.Life.Log {
		x.differsFrom[y], y.differsFrom[x] = true, true
		contest(x, y)
	}
}

func contest(x, y *Load) {
	if x.Life.Log != y.Life.Log && x.overlaps(y) {
		x.Standing, y.Standing = contested, contested
	}
}

// compareChanges finds the loads that made different things of one value, though no match may show it.
func (p *poll) compareChanges() error {
	byKey := map[string][]*Load{}
	for _, l := range p.known {
		for key := range l.Changes {
			byKey[key] = append(byKey[key], l)
		}
	}
	for key, loads := range byKey {
		differ := func(x, y *Load) bool { return x.Changes[key].Change != y.Changes[key].Change }
		if !slices.ContainsFunc(loads, func(l *Load) bool { return differ(l, loads[0]) }) {
			continue
		}
		byValue := map[uint64][]*Load{}
		for _, l := range loads {
			value, err := p.ValueLoaded(l, key)
			if err != nil {
				return err
			} else if !value.Known {
				continue
			}
			for _, other := range byValue[value.Hash] {
				if differ(l, other) {
					noteDifference(l, other)
				}
			}
			byValue[value.Hash] = append(byValue[value.Hash], l)
		}
	}
	return nil
}

// compareStates finds the pairs of loads after which two lineages still differed by a load's drift.
func (p *poll) compareStates() error {
	ofALoad := func(s *judge.Split) bool { return !s.Aside && p.BySplit[s] != nil && p.BySplit[s].Load != nil }
	for _, incident := range p.Incidents {
		if !slices.ContainsFunc(incident.Splits, ofALoad) {
			continue
		}
		x, failed := p.lastLoad(incident, 0)
		y, err := p.lastLoad(incident, 1)
		if failed != nil || err != nil {
			return cmp.Or(failed, err)
		}
		parties := [2]*Load{x, y}
		p.parties[incident] = parties
		noteDifference(x, y)
		if err := p.contestUnmatched(incident, parties); err != nil {
			return err
		}
		if x == nil || !x.differsFrom[y] {
			continue
		}
		for _, s := range incident.Splits { // an earlier load of either side may have a part in it
			if ofALoad(s) && s.Side != judge.Neither {
				contest(p.BySplit[s].Load, parties[1-s.Side])
			}
		}
	}
	return nil
}

// contestUnmatched takes a load that still has its side apart from one which made its own load only past their last match.
// Nothing then shows that the two agree.
func (p *poll) contestUnmatched(incident *judge.Incident, parties [2]*Load) error {
	for side, own := range parties {
		if own == nil || parties[1-side] != nil || incident.Healed() {
			continue
		}
		for _, e := range p.InUse {
			if !p.Holds(e, incident, 1-side) {
				continue
			}
			for life := e.Life; life != nil; life = life.Source {
				later, err := p.Of(life)
				if err != nil {
					return err
				} else if later != nil {
					contest(own, later)
				}
			}
		}
	}
	return nil
}

// lastLoad returns the last load that one side of an incident had made when the two last differed, or nil.
func (p *poll) lastLoad(incident *judge.Incident, side int) (*Load, error) {
	at := incident.Sides
	if incident.Healed() {
		at = incident.Apart
	}
	if p.Extent.At(at[1-side]) == nil {
		return nil, nil
	}
	// A load whose drift begins the stretch that healed an incident came after the difference.
	heals := func(drift *Finding) bool { return incident.Healed() && drift.Blamed == at[side] }
	for life := p.Extent.At(at[side]); life != nil; life = life.Source {
		l, err := p.Of(life)
		if err != nil {
			return nil, err
		} else if l == nil || slices.ContainsFunc(l.drifts, heals) {
			continue
		}
		// A side may have been read past the events that both have.
		loaded, failed := p.cutAt(life.Begins)
		reached, err := p.cutAt(at[1-side])
		if failed != nil || err != nil || reached.Contains(loaded) {
			return l, cmp.Or(failed, err)
		}
	}
	return nil, nil
}

func (p *poll) cutAt(at history.Place) (_ *history.Cut, err error) {
	if p.cuts[at] == nil {
		p.cuts[at], err = p.Extent.CutAt(at.Replica, at.Pos)
	}
	return p.cuts[at], err
}

// isOutvoted reports whether the loads that differ from one speak for two replicas or more, and differ from no other replica's.
// One with no `from` has no voice, since it may be a copy of another's work.
// Nor is one outvoted whose source is a guess: the others may differ from it by the snapshot that they share.
func (p *poll) isOutvoted(l *Load) bool {
	voices := map[string]bool{}
	for voter := range l.differsFrom {
		if p.mayHaveLoadedSooner(l, voter) {
			return false
		}
		for third := range voter.differsFrom {
			if third.Life.Log != l.Life.Log {
				return false
			}
		}
		if named, err := p.NamesSource(voter.Life); named && err == nil {
			voices[voter.Life.Begins.Replica] = true
		}
	}
	return len(voices) >= 2 && len(l.drifts) > 0 && !l.Life.Guessed && !p.isSeconded(l.Life) && p.RoomOutvotes(l.drifts[0].Blamed)
}

// mayHaveLoadedSooner reports whether a voter has each of a load's changes too, and no check clears their source.
// That may then have drifted twice, and both loads be faithful.
func (p *poll) mayHaveLoadedSooner(l, voter *Load) bool {
	if l.hidden {
		return false
	}
	for key, own := range l.Changes {
		if theirs := voter.Changes[key]; theirs == nil || theirs.Change != own.Change {
			return false
		}
	}
	check, _ := p.CheckAtSource(l.Life) // nothing unread convicts
	return check == nil
}

// isSeconded reports whether another replica passes for a life's unchanged copy, with no `from`. It may have come to that state by itself.
func (p *poll) isSeconded(life *lineage.Life) bool {
	return slices.ContainsFunc(life.Copies, func(next *lineage.Life) bool {
		if !next.Needed || p.byLife[next] != nil {
			return false
		}
		return next.Inferred && next.Log != life.Log || p.isSeconded(next)
	})
}

// convict puts the differences between an outvoted load and the others down to it alone.
// Their drifts are then splits only against the replicas that kept their snapshots as they were.
func (p *poll) convict(odd *Load) {
	odd.Standing = Outvoted
	for voter := range odd.differsFrom {
		voter.Standing = Upheld
		for _, drift := range voter.drifts {
			drift.Sightings = slices.DeleteFunc(drift.Sightings, func(s Sighting) bool {
				parties := p.parties[s.Incident]
				againstOdd := parties[0] == odd || parties[1] == odd
				if againstOdd {
					p.BySplit[s.Split] = odd.drifts[0]
				}
				return againstOdd
			})
		}
	}
}

// Upheld reports whether a finding is the drift of a loader that agrees with the others against an odd one.
func (found *Finding) Upheld() bool { return found.Load != nil && found.Load.Standing == Upheld }
