package roster

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// AtBound returns some ends as they stood at --until. The latest lists may be from after it, so a replica also
// counts if it moved only then, or has all the events through the bound and no successor yet.
func (r *Roster) AtBound(ends []End) ([]End, error) {
	ends = slices.Clone(ends)
	// A state stays in use if it goes on under a name that begins past the range. The lists say only that the old name has gone.
	for _, e := range r.leavers(ends) {
		heirs, err := r.Heirs(e.Life)
		if err != nil {
			return nil, err
		}
		e.InUse = !heirs.IsRead && slices.ContainsFunc(heirs.Replicas, r.x.Compares)
	}
	for _, l := range r.x.Logs {
		if life := r.standIn(l); life != nil && !r.x.Compares(life.Log.Replica) {
			for i := range ends {
				ends[i].InUse = ends[i].InUse || ends[i].Life == life
			}
		}
	}
	return ends, r.keepLeavers(ends)
}

// standIn returns the life by which a replica is compared that begins past the range: the one that it loaded. Or else it returns nil.
func (r *Roster) standIn(l *timeline.Log) *lineage.Life {
	lives := r.x.Forest.In(l)
	if len(lives) == 0 || slices.ContainsFunc(lives, func(life *lineage.Life) bool { return life.Compared }) {
		return nil
	}
	life := lives[0].Source
	if w := r.x.Room.Window; life == nil && w != nil && len(w.Sources[l.Replica]) > 0 {
		life = r.x.Forest.At(w.Sources[l.Replica][0])
	}
	for life != nil && !life.Compared {
		life = life.Source
	}
	return life
}

// leavers points to the last states of the compared replicas that are out of use, and that no restore is seen to go on from.
func (r *Roster) leavers(ends []End) (leavers []*End) {
	for i, e := range ends {
		if !e.InUse && !e.Continued && e.endsItsLog() && r.x.Compares(e.Replica()) {
			leavers = append(leavers, &ends[i])
		}
	}
	return leavers
}

// keepLeavers keeps a replica in use that may have left after a range which the logs go on past.
// Only an event that it lacks, or a successor, is taken to show that it left before the bound.
func (r *Roster) keepLeavers(ends []End) error {
	leavers := r.leavers(ends)
	if len(leavers) == 0 {
		return nil
	} else if goesOn, err := r.goesOnPastRange(); !goesOn || err != nil {
		return err
	}
	events, err := r.eventsInUse(ends)
	if err != nil {
		return err
	}
	return wait.Each(leavers, func(e *End) error {
		if e.Life.ReachedAt == e.Pos && e.Life.Reach < events.Size() {
			return nil
		}
		cut, err := r.x.CutAt(e.Life.Log, e.Pos)
		if err != nil || !cut.Contains(events) {
			return err
		}
		replaced, err := r.isReplaced(e.Life.Log)
		e.InUse = !replaced
		return err
	})
}

// eventsInUse returns those of the range that any state in use has.
func (r *Roster) eventsInUse(ends []End) (*history.Cut, error) {
	events := history.NewCut(r.x.Room.Origins)
	for _, e := range ends {
		if e.InUse {
			cut, err := r.x.CutAt(e.Life.Log, e.Pos)
			if err != nil {
				return nil, err
			}
			events = events.Union(cut)
		}
	}
	if until := r.x.Bounds.Events; until != nil {
		events = events.Intersect(until)
	}
	return events, nil
}

// goesOnPastRange reports whether any of the room's logs does, be it named or not.
func (r *Roster) goesOnPastRange() (bool, error) {
	if slices.ContainsFunc(r.x.Logs, func(l *timeline.Log) bool { return r.x.Stop(l) < l.End }) {
		return true, nil
	}
	for _, l := range r.x.Room.Logs {
		if lives := r.x.Forest.In(l); len(lives) > 0 && l.End > l.Expired && !r.x.Compares(l.Replica) {
			last := lives[len(lives)-1]
			if pos, inside, err := r.x.Bounds.StopIn(last, last.End); !inside || pos < last.End || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// isReplaced reports whether a replica that one never knew of, and that doesn't list it, begins inside the range.
// It must be a member still, or it may have left before that one came.
func (r *Roster) isReplaced(old *timeline.Log) (bool, error) {
	all, err := r.lists()
	if err != nil {
		return false, err
	}
	for _, l := range r.x.Room.Logs {
		lives := r.x.Forest.In(l)
		bothList := len(old.Members) > 0 && len(l.Members) > 0
		strangers := bothList && !slices.Contains(old.Members, l.Replica) && !slices.Contains(l.Members, old.Replica)
		if l == old || len(lives) == 0 || !strangers || all.of(l, l.End) != listed {
			continue
		}
		if pos, inside, err := r.x.Bounds.StopIn(lives[0], lives[0].End); inside && pos > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
