package verdict

import (
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/report"
)

// followHeirs keeps a split from passing for healed only because a named replica has moved to one that isn't named.
// It passes over the range again, with those too. If that can't be done, nothing shows that the split healed.
func (d *draft) followHeirs() error {
	x := d.Extent
	if len(d.Replicas) == 0 || len(d.States) > 0 || len(d.All) == 0 {
		return nil
	}
	var moved []*facts.End
	for _, e := range x.Ends {
		if e.InUse || e.Pos < e.Life.Log.End {
			continue
		}
		if heirs, err := x.Roster.Heirs(e.Life); err != nil {
			return err
		} else if slices.ContainsFunc(heirs.Replicas, func(heir string) bool { return !slices.Contains(d.Replicas, heir) }) {
			moved = append(moved, e)
		}
	}
	retired := slices.DeleteFunc(slices.Clone(d.All), func(found *finding.Finding) bool {
		return !slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool { return d.goesOn(s, moved) }) || !d.Damage.SeemsHealed(found)
	})
	if len(retired) == 0 {
		return nil
	}
	q := Query{Replicas: slices.Clone(d.Replicas), Since: d.Since, Until: d.Until}
	linked := true // a file may have left out an heir's restore
	for i := 0; i < len(q.Replicas); i++ {
		if lives := x.Of(q.Replicas[i]); len(lives) > 0 {
			heirs, err := x.Roster.Heirs(lives[len(lives)-1])
			if err != nil {
				return err
			}
			for _, heir := range heirs.Replicas {
				if !slices.Contains(q.Replicas, heir) {
					q.Replicas = append(q.Replicas, heir)
				}
			}
		}
		linked = linked && (x.Room.Window == nil || x.Room.Window.Continued[q.Replicas[i]] == "")
	}
	healings, alike, wider := map[finding.Identity]report.Healing{}, map[finding.Identity]report.Healing{}, d.inquiry.sibling(q)
	if linked && wider.measure(x.Room.Head()) == nil && len(wider.extent.Missing) == 0 {
		wider.needsEverySplit = true
		all, err := wider.findSurelyWithAnyBook()
		if err != nil {
			return err
		}
		for _, found := range all.All {
			healings[finding.Identify(found.Split)] = all.Healer.Healing(found)
		}
		// An heir with no `from` may be linked to another replica that got the same event wrong in the same way.
		own := map[finding.Identity]bool{}
		for _, found := range d.All {
			own[finding.Identify(found.Split)] = true
		}
		for _, found := range all.All {
			if id := finding.Identify(found.Split); healings[id] != report.Healed && !own[id] && found.ID.Seq != 0 {
				alike[finding.Identity{Kind: found.Kind, X: found.ID}] = healings[id]
			}
		}
	}
	for _, found := range retired {
		healing, followed := healings[finding.Identify(found.Split)]
		if !followed {
			healing = report.HealingUnknown
		}
		if other, exists := alike[finding.Identity{Kind: found.Kind, X: found.ID}]; exists {
			healing = healing.And(other)
		}
		found.FollowOnHeirs(healing)
	}
	return nil
}

// goesOn reports whether a side that was never seen to heal is held by one of some lineages. The right one matters while the other is in use.
func (d *draft) goesOn(s finding.Sighting, moved []*facts.End) bool {
	return !s.Incident.Healed() && !s.Aside && slices.ContainsFunc(moved, func(e *facts.End) bool {
		matters := func(side int) bool {
			return d.Holds(e, s.Incident, side) && (s.MayBeWrong(side) || d.InSight(s.Incident, 1-side))
		}
		return matters(0) || matters(1)
	})
}
