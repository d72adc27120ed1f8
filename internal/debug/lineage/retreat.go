package lineage

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// A late run changes the end of one log. The links and recollections of all that came before still hold, and a forest
// that is grown from them takes the changed records for new ones.

// Unchanged says, of each log that has changed, through which position it hasn't.
type Unchanged map[string]history.Pos

// Lacks reports whether the record at a place may have changed.
func (u Unchanged) Lacks(at history.Place) bool {
	through, hasChanged := u[at.Replica]
	return hasChanged && at.Pos > through
}

// Keep returns what is left of some links and recollections without all that rests on changed records.
func (u Unchanged) Keep(room *timeline.Room, links []Link, recalled map[string][]Recollection) (kept []Link, _ map[string][]Recollection, _ error) {
	relinked := false // some life that began before the changes
	for _, link := range links {
		if holds, err := u.takeBack(room, &link); err != nil {
			return nil, nil, err
		} else if holds {
			kept = append(kept, link)
		} else if !u.Lacks(link.Begins) {
			relinked = true
		}
	}
	if relinked {
		return kept, nil, nil
	}
	recalled = maps.Clone(recalled)
	for key, all := range recalled {
		all = slices.DeleteFunc(slices.Clone(all), func(r Recollection) bool { return u.Lacks(r.Through) || u.Lacks(r.At) })
		if recalled[key] = all; len(all) == 0 {
			delete(recalled, key)
		}
	}
	return kept, recalled, nil
}

// takeBack leaves in a link only what unchanged records gave it. It reports false if it must be made anew.
func (u Unchanged) takeBack(room *timeline.Room, link *Link) (bool, error) {
	own := func(pos history.Pos) history.Place { return history.Place{Replica: link.Begins.Replica, Pos: pos} }
	if slices.ContainsFunc([]history.Place{link.Begins, link.From, link.Awaits, own(max(link.Rereads, 1) - 1)}, u.Lacks) {
		return false, nil
	}
	if u.Lacks(link.Sound) {
		link.Sound = history.Place{}
	}
	if u.Lacks(link.Hider) {
		link.Hider.Pos = u[link.Hider.Replica]
	}
	through, hasChanged := u[link.Begins.Replica]
	if !hasChanged {
		return true, nil
	}
	l, err := room.Log(link.Begins.Replica)
	if err != nil || through <= l.Expired {
		return false, nil //nolint:nilerr // its log is gone
	}
	next, _ := slices.BinarySearch(l.Restores, link.Begins.Pos+1)
	if endsEarlier := next < len(l.Restores) && l.Restores[next] <= through || len(l.Lacks(link.Begins.Pos+1, through)) > 0; endsEarlier {
		return max(link.ReachedAt, link.Footing.Pos) <= through, nil
	}
	then, err := l.ProgressAt(through)
	if err != nil {
		return false, err
	}
	if link.ReachedAt > through {
		link.measureAt(then)
	}
	if link.Footing.Pos > through {
		link.Footing = Footing{}
	}
	return link.Rereads != 0 || then.Cut.Size() > link.Size, nil // or else a changed record has said how it began
}
