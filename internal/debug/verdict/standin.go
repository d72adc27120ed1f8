package verdict

import (
	"errors"
	"slices"

	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
)

// standIn keeps a state in use that goes on under another name, if that begins past the range.
// The members lines say only that the old name has gone.
func (x *extent) standIn() {
	for _, e := range x.ends {
		if l := e.life.Log; !e.inUse && !e.continued && e.pos == l.End && slices.Contains(x.replicas, l.Replica) {
			e.inUse = slices.ContainsFunc(x.unseenHeirs(e.life), func(heir string) bool { return slices.Contains(x.replicas, heir) })
		}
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
}

// unseenHeirs lists the replicas that load the last state of a life, unless the query reads one of them.
func (x *extent) unseenHeirs(life *lineage.Life) (heirs []string) {
	for _, next := range life.Copies {
		if next.From.Pos == life.End || life.ReachedAt == life.End && next.Size >= life.Reach {
			if next.Needed {
				return nil
			}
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
	return heirs
}

// followHeirs keeps a split from passing for healed only because a named replica has moved to one that isn't named.
// It passes over the range again, with those too. If that can't be done, nothing shows that the split healed.
func (f *findings) followHeirs() error {
	x := f.extent
	retired := slices.DeleteFunc(slices.Clone(f.all), func(found *finding) bool {
		return len(f.Replicas) == 0 || len(f.States) > 0 || !f.healed(found) || !slices.ContainsFunc(found.sightings, f.hasMoved)
	})
	if len(retired) == 0 {
		return nil
	}
	q := Query{Room: f.Room, Replicas: slices.Clone(f.Replicas), Since: f.Since, Until: f.Until, Reducer: f.Reducer, Exhaustive: f.Exhaustive, Oracle: f.Oracle, Pace: f.Pace, Clocks: f.Clocks}
	linked := true // a file may have left out an heir's restore
	for i := 0; i < len(q.Replicas); i++ {
		if lives := x.Of(q.Replicas[i]); len(lives) > 0 {
			for _, heir := range x.unseenHeirs(lives[len(lives)-1]) {
				if !slices.Contains(q.Replicas, heir) {
					q.Replicas = append(q.Replicas, heir)
				}
			}
		}
		linked = linked && (x.Room.Window == nil || x.Room.Window.Continued[q.Replicas[i]] == "")
	}
	healed, wider := map[identity]bool{}, newInquiry(f.ctx, f.src, q)
	wider.replayer, wider.asked = f.replayer, f.asked
	_ = wider.readBook(nil) // it can do without marks
	if f.sat += wider.sat; linked && wider.measure(x.Room.Head()) == nil && len(wider.extent.missing) == 0 {
		wider.lasting = 0 // or the judge would make haste
		all, err := wider.find()
		if errors.Is(err, marks.ErrUnusable) {
			wider.book = marks.New(f.src, f.Room)
			all, err = wider.find()
		}
		if err != nil {
			return err
		}
		for _, found := range all.all {
			healed[identify(found.Split)] = all.healed(found)
		}
	}
	for _, found := range retired {
		found.lasts = !healed[identify(found.Split)]
	}
	return nil
}

// hasMoved reports whether a side that was never seen to heal is held by a lineage that goes on unseen.
func (f *findings) hasMoved(s sighting) bool {
	return !s.incident.Healed() && !s.Aside && slices.ContainsFunc(f.extent.ends, func(e *end) bool {
		holds := s.side != 1 && f.holds(e, s.incident, 0) || s.side != 0 && f.holds(e, s.incident, 1)
		return holds && !e.inUse && e.pos == e.life.Log.End && len(f.extent.unseenHeirs(e.life)) > 0
	})
}
