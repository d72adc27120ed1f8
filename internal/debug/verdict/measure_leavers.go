package verdict

import (
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// standIn keeps a state in use that goes on under another name, if that begins past the range.
// The members lines say only that the old name has gone.
func (x *extent) standIn() error {
	for _, e := range x.leavers() {
		heirs, read, err := x.heirs(e.life)
		if err != nil {
			return err
		}
		e.inUse = !read && slices.ContainsFunc(heirs, func(heir string) bool { return slices.Contains(x.replicas, heir) })
	}
	// A replica that begins past the range is compared by the lineage that it loaded.
	for _, l := range x.logs {
		lives := x.Of(l.Replica)
		if len(lives) == 0 || slices.ContainsFunc(lives, func(life *lineage.Life) bool { return life.Compared }) {
			continue
		}
		life := lives[0].Source
		if w := x.Room.Window; life == nil && w != nil && len(w.Sources[l.Replica]) > 0 {
			life = x.At(w.Sources[l.Replica][0])
		}
		for life != nil && !life.Compared {
			life = life.Source
		}
		for _, e := range x.ends {
			e.inUse = e.inUse || e.life == life && !slices.Contains(x.replicas, life.Begins.Replica)
		}
	}
	return x.keepLeavers()
}

// leavers lists the last states of the compared replicas that are out of use, and that no restore is seen to go on from.
func (x *extent) leavers() []*end {
	return slices.DeleteFunc(slices.Clone(x.ends), func(e *end) bool {
		return e.inUse || e.continued || e.pos < e.life.Log.End || !slices.Contains(x.replicas, e.life.Begins.Replica)
	})
}

// keepLeavers keeps a replica in use that may have left after a range which the logs go on past. A members line
// has no time, so only an event that it lacks, or a successor, can show it to have left before the bound.
func (x *extent) keepLeavers() error {
	events, leavers := history.NewCut(x.Room.Origins), x.leavers()
	if len(leavers) == 0 {
		return nil
	} else if goesOn, err := x.goesOnPastRange(); !goesOn || err != nil {
		return err
	}
	for i := 0; i < len(x.ends); i++ {
		if e := x.ends[i]; e.inUse {
			cut, err := x.cutAt(e.life.Begins.Replica, e.pos)
			if err != nil {
				return err
			}
			events = events.Union(cut)
		}
	}
	if x.until != nil {
		events = events.Intersect(x.until)
	}
	return each(leavers, func(e *end) error {
		if e.life.ReachedAt == e.pos && e.life.Reach < events.Size() {
			return nil
		}
		cut, err := x.cutAt(e.life.Begins.Replica, e.pos)
		if err != nil || !cut.Contains(events) {
			return err
		}
		replaced, err := x.replaced(e.life.Log)
		e.inUse = !replaced
		return err
	})
}

// goesOnPastRange reports whether any of the room's logs does, be it named or not.
func (x *extent) goesOnPastRange() (bool, error) {
	if slices.ContainsFunc(x.logs, func(l *log) bool { return l.stop < l.End }) {
		return true, nil
	}
	for _, l := range x.Room.Logs {
		if lives := x.Of(l.Replica); len(lives) > 0 && l.End > l.Expired && !slices.Contains(x.replicas, l.Replica) {
			last := lives[len(lives)-1]
			if pos, inside, err := x.bounds.StopIn(last, last.End); !inside || pos < last.End || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// replaced reports whether a replica that one never knew of, and that doesn't list it, begins inside the range.
// It must be a member still, or it may have left before that one came.
func (x *extent) replaced(old *timeline.Log) (bool, error) {
	current, err := x.members()
	if err != nil {
		return false, err
	}
	for _, l := range x.Room.Logs {
		lives := x.Of(l.Replica)
		if l == old || len(lives) == 0 || len(old.Members) == 0 || len(l.Members) == 0 || slices.Contains(old.Members, l.Replica) || slices.Contains(l.Members, old.Replica) {
			continue
		}
		if listed, said := current(&log{Log: l, stop: l.End}); !listed || !said {
			continue
		}
		if pos, inside, err := x.bounds.StopIn(lives[0], lives[0].End); inside && pos > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// heirs lists the replicas that may load the last state of a life, and reports whether the query reads one that is linked to it.
func (x *extent) heirs(life *lineage.Life) (heirs []string, read bool, _ error) {
	for _, next := range life.Copies {
		if next.From.Pos == life.End || life.ReachedAt == life.End && next.Size >= life.Reach {
			heirs, read = append(heirs, next.Begins.Replica), read || next.Needed
		}
	}
	guessed, err := life.MayHaveLoaded()
	// Of two restores of one state with no `from`, nothing says which is the copy.
	if from := life.Source; from != nil && life.Inferred && from.Inferred && from.Restored() && life.From.Pos == from.Base && life.Reach == life.Size {
		guessed = append(guessed, from)
	}
	for _, next := range guessed {
		if !next.Compared {
			heirs = append(heirs, next.Begins.Replica)
		}
	}
	if w := x.Room.Window; w != nil {
		for replica, sources := range w.Sources {
			if slices.Contains(sources, life.Place(life.End)) {
				heirs = append(heirs, replica)
			}
		}
		if heir := w.Continued[life.Begins.Replica]; heir != "" {
			heirs = append(heirs, heir)
		}
	}
	return heirs, read, err
}

// followHeirs keeps a split from passing for healed only because a named replica has moved to one that isn't named.
// It passes over the range again, with those too. If that can't be done, nothing shows that the split healed.
func (f *findings) followHeirs() error {
	x := f.extent
	if len(f.Replicas) == 0 || len(f.States) > 0 || len(f.all) == 0 {
		return nil
	}
	var moved []*end
	for _, e := range x.ends {
		if e.inUse || e.pos < e.life.Log.End {
			continue
		}
		if heirs, _, err := x.heirs(e.life); err != nil {
			return err
		} else if slices.ContainsFunc(heirs, func(heir string) bool { return !slices.Contains(f.Replicas, heir) }) {
			moved = append(moved, e)
		}
	}
	retired := slices.DeleteFunc(slices.Clone(f.all), func(found *finding) bool {
		return !slices.ContainsFunc(found.sightings, func(s sighting) bool { return f.goesOn(s, moved) }) || !f.healed(found)
	})
	if len(retired) == 0 {
		return nil
	}
	q := Query{Room: f.Room, Replicas: slices.Clone(f.Replicas), Since: f.Since, Until: f.Until, Reducer: f.Reducer, Exhaustive: f.Exhaustive, Oracle: f.Oracle, Pace: f.Pace, Clocks: f.Clocks}
	linked := true // a file may have left out an heir's restore
	for i := 0; i < len(q.Replicas); i++ {
		if lives := x.Of(q.Replicas[i]); len(lives) > 0 {
			heirs, _, err := x.heirs(lives[len(lives)-1])
			if err != nil {
				return err
			}
			for _, heir := range heirs {
				if !slices.Contains(q.Replicas, heir) {
					q.Replicas = append(q.Replicas, heir)
				}
			}
		}
		linked = linked && (x.Room.Window == nil || x.Room.Window.Continued[q.Replicas[i]] == "")
	}
	healings, alike, wider := map[identity]Healing{}, map[identity]Healing{}, newInquiry(f.ctx, f.src, q)
	wider.replayer, wider.asked, wider.holesDue = f.replayer, f.asked, f.holesDue
	_ = wider.readBook(nil) // it can do without marks
	if f.sat += wider.sat; linked && wider.measure(x.Room.Head()) == nil && len(wider.extent.missing) == 0 {
		wider.lasting = 0 // or the judge would make haste
		all, err := wider.findSurely()
		if errors.Is(err, marks.ErrUnusable) {
			wider.book = marks.New(f.src, f.Room)
			all, err = wider.findSurely()
		}
		if err != nil {
			return err
		}
		for _, found := range all.all {
			healings[identify(found.Split)] = all.healing(found)
		}
		// An heir with no `from` may be linked to another replica that got the same event wrong in the same way.
		own := map[identity]bool{}
		for _, found := range f.all {
			own[identify(found.Split)] = true
		}
		for _, found := range all.all {
			if id := identify(found.Split); healings[id] != Healed && !own[id] && found.ID.Seq != 0 {
				alike[identity{kind: found.Kind, x: found.ID}] = healings[id]
			}
		}
	}
	for _, found := range retired {
		healing, followed := healings[identify(found.Split)]
		if !followed {
			healing = HealingUnknown
		}
		if other, exists := alike[identity{kind: found.Kind, x: found.ID}]; exists {
			healing = healing.And(other)
		}
		found.lasts, found.onHeirs = healing != Healed, &healing
	}
	return nil
}

// goesOn reports whether a side that was never seen to heal is held by one of some lineages.
func (f *findings) goesOn(s sighting, moved []*end) bool {
	return !s.incident.Healed() && !s.Aside && slices.ContainsFunc(moved, func(e *end) bool {
		return s.side != 1 && f.holds(e, s.incident, 0) || s.side != 0 && f.holds(e, s.incident, 1)
	})
}
