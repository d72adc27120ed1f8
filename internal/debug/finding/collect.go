package finding

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// collector makes one finding of each split, however many pairs of lineages have seen it.
type collector struct {
	*findings
	known    map[Identity]*Finding
	private  []Sighting                        // those between two lives of one replica
	finds    map[*facts.End]*firstFinds        // as far as they have been read
	spoilers map[history.Place]*timeline.Entry // the answers of spoiler
	delays   wait.Memo[holeIn, scope.Delay]    // what became of each on the life's replica
	skippers wait.Memo[holeIn, skipper]        // the answers of firstToSkip
	sequel   *scope.Sequel                     // and of pastGaps
}

// collectSightings returns the splits between compared lineages, without those that rest on a parent which only came late.
func collectSightings(f *facts.Facts) (*findings, error) {
	c := &collector{findings: &findings{Facts: f, BySplit: map[*judge.Split]*Finding{}, untimed: map[*judge.Split]bool{}}, known: map[Identity]*Finding{}, finds: map[*facts.End]*firstFinds{}}
	c.luckless = f.Replayer.HasVaried()
	var paired, repeats []*judge.Incident
	for _, incident := range f.Closed {
		if incident.Unpaired {
			repeats = append(repeats, incident)
		} else {
			paired = append(paired, incident)
		}
	}
	if err := c.takeIncidents(paired); err != nil {
		return nil, err
	}
	unjudged, err := c.unjudgedRepeats(repeats)
	if err != nil {
		return nil, err
	}
	if err := c.takeIncidents(unjudged); err != nil {
		return nil, err
	}
	c.completeRepeats(repeats)
	slices.SortFunc(c.All, func(x, y *Finding) int { return cmp.Or(x.Compare(y.Split), compareSightings(x.Split, y.Split)) })
	c.addPrivateSightings()
	return c.findings, nil
}

func (c *collector) takeIncidents(incidents []*judge.Incident) error {
	for _, incident := range incidents {
		x, y := c.Owners(incident, 0), c.Owners(incident, 1)
		ofOneReplica := x.Count == 1 && y.Count == 1 && x.Replica == y.Replica
		switch {
		case x.Count == 0 || y.Count == 0: // a side isn't compared
			continue
		case slices.ContainsFunc(incident.Sides[:], facts.Unwritten):
			continue
		case ofOneReplica && len(c.States) == 0:
			for _, split := range incident.Splits {
				c.private = append(c.private, Sighting{split, incident, split.Side})
			}
			continue
		}
		c.Incidents = append(c.Incidents, incident)
		for _, split := range incident.Splits {
			if err := c.takeSplit(split, incident); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *collector) takeSplit(shown *judge.Split, incident *judge.Incident) error {
	if shown.Kind == judge.Rounding || c.premature(shown, incident) {
		return nil
	}
	if cameLate, err := c.Excuses(shown, incident); cameLate || err != nil {
		return err
	}
	private, err := c.StaysInOneReplica(shown, incident)
	if err != nil {
		return err
	}
	if private {
		c.private = append(c.private, Sighting{shown, incident, shown.Side})
		return nil
	}
	split, err := c.whereItArose(shown, incident)
	if err == nil && c.luckless {
		split, err = c.withoutLuck(split)
	}
	if split == nil || err != nil {
		return err
	}
	id := Identify(split)
	found := c.known[id]
	if found == nil {
		found = &Finding{Split: split}
		c.known[id], c.All = found, append(c.All, found)
	}
	found.Sightings = append(found.Sightings, Sighting{split, incident, split.Side})
	c.BySplit[shown] = found
	if compareSightings(split, found.Split) < 0 {
		found.Split = split
	}
	return nil
}

func (c *collector) addPrivateSightings() {
	for _, s := range c.private {
		if found := c.known[Identify(s.Split)]; found != nil {
			found.Private = append(found.Private, s)
		}
	}
}

// premature reports whether only the end of a lineage shows a split, though its log runs into a gap and the range goes on past that.
func (c *collector) premature(split *judge.Split, incident *judge.Incident) bool {
	endsInAGap := func(side int) bool {
		return c.RunsIntoAGap(incident.Sides[side]) && !slices.ContainsFunc(c.Extent.Ends, func(e *facts.End) bool { return c.Holds(e, incident, side) && !c.RunsIntoAGap(e.Place()) })
	}
	if split.Kind == judge.Skip {
		return endsInAGap(split.Side)
	}
	lacksForAGap := func(side int) bool { return split.Lacking[side] && endsInAGap(side) }
	return lacksForAGap(0) || lacksForAGap(1)
}
