package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
)

// unjudgedRepeats holds each repeat that the judge made nothing of against the lineages that are behind, first those in use.
// One that has the event and didn't repeat it differs there, whatever else it lacks.
func (c *collector) unjudgedRepeats(repeats []*judge.Incident) (unjudged []*judge.Incident, _ error) {
	// One that has left says nothing of whether it lasts.
	settles := func(s Sighting) bool { return s.Incident.Healed() || c.Owners(s.Incident, 1-s.Side).InUse }
	places := map[history.ID][]history.Place{}
	for _, repeat := range repeats {
		places[repeat.Splits[0].ID] = append(places[repeat.Splits[0].ID], repeat.Splits[0].At[0])
	}
	for _, repeat := range repeats {
		split := repeat.Splits[0]
		dot := c.Origins.Dot(split.ID)
		if c.Extent.Until != nil && !c.Extent.Until.Has(dot) { // its event lies past the range
			continue
		}
		found := c.known[Identify(split)]
		if found != nil && slices.ContainsFunc(found.Sightings, settles) {
			continue
		}
		right, err := c.WithoutRepeat(c.InUse, dot, places[split.ID])
		if right == nil && err == nil && found == nil {
			right, err = c.WithoutRepeat(c.strangersTo(split.At[0], places[split.ID]), dot, places[split.ID])
		}
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(c.Extent.Ends) && right != nil; i++ {
			wrong := c.Extent.Ends[i]
			if wrong.Life.Root().FollowsGap() || !wrong.Life.Through(wrong.Pos, split.At[0]) {
				continue
			}
			cut, err := c.CutOf(wrong)
			if err != nil {
				return nil, err
			} else if !right.Cut.Filled().Contains(cut) {
				sides := [2]history.Place{wrong.Life.Place(wrong.Stop()), right.Life.Place(right.Stop())}
				unjudged = append(unjudged, &judge.Incident{Splits: repeat.Splits, Damage: repeat.Damage, Sides: sides, Ended: [2]bool{true, true}})
			}
		}
	}
	return unjudged, nil
}

// strangersTo returns the compared lineages of other replicas than a record's, but for those that only led to it.
// Where several replicas made the repeat, one that was left might have too. It then counts only if its replica was still there at the repeats.
func (c *collector) strangersTo(at history.Place, repeats []history.Place) []*facts.End {
	life := c.Extent.At(at)
	several := slices.ContainsFunc(repeats, func(other history.Place) bool { return other.Replica != at.Replica })
	return slices.DeleteFunc(slices.Clone(c.Extent.Ends), func(e *facts.End) bool {
		if life == nil || e.Life.Log == life.Log || life.Through(at.Pos, e.Place()) {
			return true
		}
		return several && !onlyLoads(e, repeats) && !c.Extent.Roster.WasListedAt(e.ForRoster(), repeats)
	})
}

// onlyLoads reports whether a lineage's replica made none of some repeats, and next restored a state that holds one.
func onlyLoads(e *facts.End, repeats []history.Place) bool {
	next := e.Life.Next()
	made := func(at history.Place) bool { return at.Replica == e.Life.Log.Replica }
	loaded := func(at history.Place) bool { return next.Through(next.Base, at) }
	return next != nil && !slices.ContainsFunc(repeats, made) && slices.ContainsFunc(repeats, loaded)
}

// completeRepeats gives each duplicate the other keys that it changed, if they still differ from a lineage that it was held against.
// Where that one has lost its records of a key, the judge sees only a difference that may be older.
func (c *collector) completeRepeats(repeats []*judge.Incident) {
	for _, repeat := range repeats {
		if c.known[Identify(repeat.Splits[0])] == nil {
			continue
		}
		found, at := c.known[Identify(repeat.Splits[0])], repeat.Splits[0].At[0]
		opponents, named := map[history.Place]bool{}, map[string]bool{}
		for _, s := range found.Sightings {
			opponents[s.Incident.Sides[1-s.Side]] = true
			for _, key := range s.Keys {
				named[key] = true
			}
		}
		opposes := func(end history.Place) bool {
			for earlier := range opponents {
				if c.Descends(end, earlier) {
					return true
				}
			}
			return false
		}
		for _, key := range repeat.Damage {
			if named[key] {
				continue
			}
			for _, incident := range c.Damagers(key) {
				for side, end := range incident.Sides {
					if OlderThanRecords(incident) && c.Descends(end, at) && opposes(incident.Sides[1-side]) {
						split := &judge.Split{Kind: judge.Duplicate, Side: side, ID: found.ID, Keys: []string{key}, Witnessed: true}
						split.At[side] = at
						found.Sightings = append(found.Sightings, Sighting{split, incident, side})
					}
				}
			}
		}
	}
}

// OlderThanRecords reports whether some of an incident's damage may come from before a blind start.
func OlderThanRecords(incident *judge.Incident) bool {
	return slices.ContainsFunc(incident.Splits, func(s *judge.Split) bool { return s.Kind == judge.Earlier })
}
