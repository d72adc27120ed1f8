package roster

import (
	"slices"

	"example.com/splitpoint/internal/debug/lineage"
)

// Heirs are the replicas that may load the last state of a life.
type Heirs struct {
	Replicas []string
	IsRead   bool // the question reads one that is linked to it
}

// Heirs returns those of a life.
func (r *Roster) Heirs(life *lineage.Life) (heirs Heirs, _ error) {
	for _, next := range life.Copies {
		if next.From.Pos == life.End || life.ReachedAt == life.End && next.Near >= life.Had {
			heirs.Replicas, heirs.IsRead = append(heirs.Replicas, next.Log.Replica), heirs.IsRead || next.Needed
		}
	}
	guessed, err := life.MayHaveLoaded()
	if life.TwinsItsSource() && life.Reach == life.Size {
		guessed = append(guessed, life.Source)
	}
	for _, next := range guessed {
		if !next.Compared {
			heirs.Replicas = append(heirs.Replicas, next.Log.Replica)
		}
	}
	if w := r.x.Room.Window; w != nil {
		for replica, sources := range w.Sources {
			if slices.Contains(sources, life.Place(life.End)) {
				heirs.Replicas = append(heirs.Replicas, replica)
			}
		}
		if heir := w.Continued[life.Log.Replica]; heir != "" {
			heirs.Replicas = append(heirs.Replicas, heir)
		}
	}
	return heirs, err
}

// A move with no `from` may be linked to another replica that held the same state. With no members to say
// otherwise, the old log then passes for in use, though nobody may be left in its last state.

// MayHaveMoved reports whether nothing keeps a replica in its log's last state, and a compared log may have opened with that.
// A record that can't be read counts as saying so, since nothing unread is a witness.
func (r *Roster) MayHaveMoved(e End) bool {
	if !r.isLoose(e) {
		return false
	}
	heirs, err := e.Life.MayHaveLoaded()
	opensWithIt := func(heir *lineage.Life) bool { return r.mayOpenWith(heir, e) }
	return err != nil || slices.ContainsFunc(heirs, opensWithIt) || r.MovedUnlinked(e)
}

// MovedUnlinked is the case of MayHaveMoved in which a `from` names the state, and can't be borne out.
func (r *Roster) MovedUnlinked(e End) bool {
	if !r.isLoose(e) {
		return false
	}
	named, err := e.Life.NamedUnlinked()
	return named || err != nil
}

// isLoose reports whether a state is its log's last, and no replica is known to stay in it. A page's states were reported, so someone held them.
func (r *Roster) isLoose(e End) bool {
	return !r.x.IsPage && e.endsItsLog() && r.Standing(e) != Stays
}

// mayOpenWith reports whether a life that fits a lineage's last cut opens a compared log, with what may be that very state.
func (r *Roster) mayOpenWith(heir *lineage.Life, e End) bool {
	if !heir.Needed || heir.Base != 1 || heir.Guessed {
		return false
	} else if heir.Size <= e.Life.Size && heir.Reach <= e.Life.Reach { // two idle copies of one snapshot can't each have moved to the other
		return false
	}
	return r.x.Room.MayShareOwnHash(e.Place(), heir.Begins)
}
