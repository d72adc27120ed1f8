package verdict

import (
	"errors"
	"slices"

	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/report"
)

// followHeirs keeps a split from passing for healed only because a named replica has moved to one that isn't named.
// It passes over the range again, with those too. If that can't be done, nothing shows that the split healed.
func (d *decision) followHeirs() error {
	x := d.extent
	if len(d.Replicas) == 0 || len(d.States) > 0 || len(d.all) == 0 {
		return nil
	}
	var moved []*end
	for _, e := range x.ends {
		if e.inUse || e.pos < e.life.Log.End {
			continue
		}
		if heirs, err := x.roster.Heirs(e.life); err != nil {
			return err
		} else if slices.ContainsFunc(heirs.Replicas, func(heir string) bool { return !slices.Contains(d.Replicas, heir) }) {
			moved = append(moved, e)
		}
	}
	retired := slices.DeleteFunc(slices.Clone(d.all), func(found *finding) bool {
		return !slices.ContainsFunc(found.sightings, func(s sighting) bool { return d.goesOn(s, moved) }) || !d.damage.seemsHealed(found)
	})
	if len(retired) == 0 {
		return nil
	}
	q := Query{Room: d.Room, Replicas: slices.Clone(d.Replicas), Since: d.Since, Until: d.Until, Reducer: d.Reducer, Exhaustive: d.Exhaustive, Oracle: d.Oracle, Pace: d.Pace, Clocks: d.Clocks}
	linked := true // a file may have left out an heir's restore
	for i := 0; i < len(q.Replicas); i++ {
		if lives := x.Of(q.Replicas[i]); len(lives) > 0 {
			heirs, err := x.roster.Heirs(lives[len(lives)-1])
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
	healings, alike, wider := map[identity]report.Healing{}, map[identity]report.Healing{}, newInquiry(d.ctx, d.src, q)
	wider.replayer, wider.asked, wider.holesDue = d.replayer, d.inquiry.asked, d.inquiry.holesDue
	wider.borrowBook(d.inquiry)
	d.inquiry.sat += wider.sat
	if linked && wider.measure(x.Room.Head()) == nil && len(wider.extent.missing) == 0 {
		wider.needsEverySplit = true
		all, err := wider.findSurely()
		if errors.Is(err, marks.ErrUnusable) {
			wider.book = marks.New(d.src, d.Room)
			all, err = wider.findSurely()
		}
		if err != nil {
			return err
		}
		for _, found := range all.all {
			healings[identify(found.Split)] = all.healer.healing(found)
		}
		// An heir with no `from` may be linked to another replica that got the same event wrong in the same way.
		own := map[identity]bool{}
		for _, found := range d.all {
			own[identify(found.Split)] = true
		}
		for _, found := range all.all {
			if id := identify(found.Split); healings[id] != report.Healed && !own[id] && found.ID.Seq != 0 {
				alike[identity{kind: found.Kind, x: found.ID}] = healings[id]
			}
		}
	}
	for _, found := range retired {
		healing, followed := healings[identify(found.Split)]
		if !followed {
			healing = report.HealingUnknown
		}
		if other, exists := alike[identity{kind: found.Kind, x: found.ID}]; exists {
			healing = healing.And(other)
		}
		found.lasts, found.onHeirs = healing != report.Healed, &healing
	}
	return nil
}

// goesOn reports whether a side that was never seen to heal is held by one of some lineages. The right one matters while the other is in use.
func (d *decision) goesOn(s sighting, moved []*end) bool {
	return !s.incident.Healed() && !s.Aside && slices.ContainsFunc(moved, func(e *end) bool {
		matters := func(side int) bool {
			return d.holds(e, s.incident, side) && (s.mayBeWrong(side) || d.inSight(s.incident, 1-side))
		}
		return matters(0) || matters(1)
	})
}
