package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// collector makes one finding of each split, however many pairs of lineages have seen it.
type collector struct {
	*findings
	known    map[identity]*finding
	private  []sighting                        // those between two lives of one replica
	spoilers map[history.Place]*timeline.Entry // the answers of spoiler
	applies  wait.Memo[holeIn, bool]           // whether a life's replica goes on to apply an event
	skippers wait.Memo[holeIn, *lineage.Life]  // the answers of firstNeverToApply
}

// collect returns the splits between compared lineages, without those that rest on a parent which only came late.
func collect(f *facts, late *lateParents) (*findings, error) {
	c := &collector{findings: &findings{facts: f, lateParents: late, bySplit: map[*judge.Split]*finding{}}, known: map[identity]*finding{}}
	c.luckless = f.replayer.HasVaried()
	var paired, repeats []*judge.Incident
	for _, incident := range f.closed {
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
	slices.SortFunc(c.all, func(x, y *finding) int { return cmp.Or(x.Compare(y.Split), compareSightings(x.Split, y.Split)) })
	c.addPrivateSightings()
	return c.findings, nil
}

func (c *collector) takeIncidents(incidents []*judge.Incident) error {
	for _, incident := range incidents {
		x, y := c.owners(incident, 0), c.owners(incident, 1)
		ofOneReplica := x.count == 1 && y.count == 1 && x.replica == y.replica
		switch {
		case x.count == 0 || y.count == 0: // a side isn't compared
			continue
		case slices.ContainsFunc(incident.Sides[:], unwritten):
			continue
		case ofOneReplica && len(c.States) == 0:
			for _, split := range incident.Splits {
				c.private = append(c.private, sighting{split, incident, split.Side})
			}
			continue
		}
		c.incidents = append(c.incidents, incident)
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
	if cameLate, err := c.lateParents.excuses(shown, incident); cameLate || err != nil {
		return err
	}
	private, err := c.lateParents.staysInOneReplica(shown, incident)
	if err != nil {
		return err
	}
	if private {
		c.private = append(c.private, sighting{shown, incident, shown.Side})
		return nil
	}
	split, err := c.whereItArose(shown, incident)
	if err == nil && c.luckless {
		split, err = c.withoutLuck(split)
	}
	if split == nil || err != nil {
		return err
	}
	id := identify(split)
	found := c.known[id]
	if found == nil {
		found = &finding{Split: split}
		c.known[id], c.all = found, append(c.all, found)
	}
	found.sightings = append(found.sightings, sighting{split, incident, split.Side})
	c.bySplit[shown] = found
	if compareSightings(split, found.Split) < 0 {
		found.Split = split
	}
	return nil
}

func (c *collector) addPrivateSightings() {
	for _, s := range c.private {
		if found := c.known[identify(s.Split)]; found != nil {
			found.private = append(found.private, s)
		}
	}
}

// premature reports whether only the end of a lineage shows a split, though its log runs into a gap and the range goes on past that.
func (c *collector) premature(split *judge.Split, incident *judge.Incident) bool {
	endsInAGap := func(side int) bool {
		return c.runsIntoAGap(incident.Sides[side]) && !slices.ContainsFunc(c.extent.ends, func(e *end) bool { return c.holds(e, incident, side) && !c.runsIntoAGap(e.place()) })
	}
	if split.Kind == judge.Skip {
		return endsInAGap(split.Side)
	}
	lacksForAGap := func(side int) bool { return split.Lacking[side] && endsInAGap(side) }
	return lacksForAGap(0) || lacksForAGap(1)
}
