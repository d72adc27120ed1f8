package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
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
	if slices.ContainsFunc(x.logs, func(l *comparedLog) bool { return l.stop < l.End }) {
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
		bothList := len(old.Members) > 0 && len(l.Members) > 0
		strangers := bothList && !slices.Contains(old.Members, l.Replica) && !slices.Contains(l.Members, old.Replica)
		if l == old || len(lives) == 0 || !strangers {
			continue
		}
		if listed, said := current(&comparedLog{Log: l, stop: l.End}); !listed || !said {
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
		if next.From.Pos == life.End || life.ReachedAt == life.End && next.Near >= life.Reach {
			heirs, read = append(heirs, next.Begins.Replica), read || next.Needed
		}
	}
	guessed, err := life.MayHaveLoaded()
	// Of two restores of one state with no `from`, nothing says which is the copy.
	from := life.Source
	bothUnnamed := from != nil && life.Inferred && from.Inferred && from.Restored()
	if bothUnnamed && life.From.Pos == from.Base && life.Reach == life.Size {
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
