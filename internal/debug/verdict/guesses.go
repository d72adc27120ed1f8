package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// Two things in a lineage are guesses: that a log with no opening restore began empty, and where a
// snapshot came from if no log held its state. Neither convicts a replica, or shows a split to have healed.

// doubtStarts reports whether a split rests on the empty start of a log that turns out to have begun in a running room.
func (f *findings) doubtStarts() (changed bool, _ error) {
	if !slices.ContainsFunc(f.all, (*finding).restsOnStart) {
		return false, nil
	}
	asked, occupied := map[*lineage.Life]bool{}, f.occupied()
	for _, e := range f.extent.ends {
		root := e.life.Root()
		if asked[root] || root.Blind() || e.cut != nil && !lacksAFirstEvent(e.cut) {
			continue
		}
		asked[root] = true
		attached, err := f.extent.DoubtStart(root, occupied[root], f.book.Linked)
		if changed = changed || attached; err != nil {
			return false, err
		}
	}
	return changed, nil
}

// occupied returns the roots that seem to have skipped an event, and yet find a value at their first use of its key.
func (f *findings) occupied() map[*lineage.Life]bool {
	type use struct {
		root *lineage.Life
		key  string
	}
	skipped, found, either := map[use]bool{}, map[use]bool{}, map[use]bool{}
	note := func(into map[use]bool, at history.Place, keys []string) {
		if life := f.extent.At(at); life != nil {
			for _, key := range keys {
				into[use{life.Root(), key}] = true
			}
		}
	}
	for _, split := range f.all {
		for _, s := range split.sightings {
			switch {
			case s.Kind == judge.Skip:
				note(skipped, s.Shown(), s.Keys)
			case s.Kind == judge.Drift && s.Left.Replica == "":
				note(found, s.Shown(), s.Keys)
			case s.Kind == judge.UnequalStart || s.Kind == judge.Earlier:
				note(either, s.At[0], s.Keys)
				note(either, s.At[1], s.Keys)
			}
		}
	}
	for use := range either {
		found[use] = found[use] || !skipped[use] || findsAValue(use.root, use.key)
	}
	roots := map[*lineage.Life]bool{}
	for use, finds := range found {
		whole, _ := use.root.Whole() // then any event that it lacks has the key. DoubtStart meets an error again.
		roots[use.root] = roots[use.root] || finds && skipped[use] || whole
	}
	return roots
}

// findsAValue reports whether a life's first record of a key shows a value from before it, or may.
func findsAValue(life *lineage.Life, key string) bool {
	for e, err := range life.Log.Scan(life.Base+1, life.End) {
		if err != nil {
			return true // DoubtStart meets it again
		} else if c := e.Change(key); c != nil {
			return e.Kind != history.Event || len(c.Before) > 0
		}
	}
	return false
}

func (found *finding) restsOnStart() bool {
	switch found.Kind { //nolint:exhaustive // any other may
	case judge.Duplicate, judge.Order, judge.Content, judge.Disputed:
		return false
	case judge.Drift:
		return found.Left.Replica == ""
	}
	return true
}

func lacksAFirstEvent(cut *history.Cut) bool {
	for first := range cut.Holes() {
		if first.Seq == 1 {
			return true
		}
	}
	return false
}

// unconvicted reports whether a drift shows only against a snapshot's guessed source. That may be the one
// that is wrong, unless it has no split of its own, and two replicas agree against this one.
func (f *findings) unconvicted(found *finding) bool {
	guessed := f.guessBehind(found)
	if guessed == nil {
		return false
	}
	against := map[string]bool{}
	for _, s := range found.sightings {
		// A copy of the source only repeats what that says.
		if at := s.incident.Sides[1-s.Side]; f.extent.At(at).Through(at.Pos, guessed.From) {
			against[guessed.From.Replica] = true
		} else {
			against[at.Replica] = true
		}
	}
	delete(against, found.blamed.Replica)
	seconds := func(e *end) bool {
		return e.life.Log != guessed.Log && e.life.Through(e.pos, found.blamed) && !f.traced(found.blamed, e.place())
	}
	inSource := func(other *finding) bool {
		return slices.ContainsFunc(other.At[:], func(at history.Place) bool {
			return (other.blamed.Replica == "" || at == other.blamed) && guessed.Source.Through(guessed.From.Pos, at)
		})
	}
	return len(against) < 2 || slices.ContainsFunc(f.extent.ends, seconds) || slices.ContainsFunc(f.all, inSource)
}

// guessBehind returns the life with a guessed source that begins between a drift's two records, or nil.
func (f *findings) guessBehind(found *finding) *lineage.Life {
	if found.Kind != judge.Drift {
		return nil
	}
	for life, left := f.extent.At(found.blamed), f.extent.At(found.Left); life != nil && life != left && life.Source != nil; life = life.Source {
		if len(found.Keys) == 0 && life.Begins != found.blamed { // two of its own hashes show it
			return nil
		} else if life.Guessed {
			return life
		}
	}
	return nil
}

// carriedOver reports whether a split may live on in a snapshot of unknown source: it is
// newer than the split, and its lineage still differs from another on the damaged keys.
func (f *findings) carriedOver(s sighting) bool {
	if f.unsourced == nil {
		f.findUnsourced()
	}
	for life, damage := range f.unsourced {
		if first, err := life.First(); err == nil && s.ID.Seq != 0 && s.Kind != judge.Drift && !first.Cut.Reaches(f.origins.Dot(s.ID)) || life.Begins == s.Shown() {
			continue
		}
		if damage[anyKey] || len(s.Keys) == 0 || slices.ContainsFunc(s.incident.Damage, func(key string) bool { return damage[key] }) {
			return true
		}
	}
	return false
}

// anyKey stands for those of a difference that only hashes show. A real key is valid UTF-8.
const anyKey = "\xff"

// findUnsourced notes the snapshots whose source is unknown or a guess, with the keys that still differ from there on.
func (f *findings) findUnsourced() {
	f.unsourced = map[*lineage.Life]map[string]bool{}
	note := func(life *lineage.Life, found *finding, s sighting) {
		if life == nil || s.incident.Healed() || s.Aside || !f.inSight(s.incident, 0) || !f.inSight(s.incident, 1) {
			return
		}
		if f.unsourced[life] == nil {
			f.unsourced[life] = map[string]bool{}
		}
		f.unsourced[life][anyKey] = f.unsourced[life][anyKey] || len(found.Keys) == 0
		for _, key := range s.incident.Damage {
			f.unsourced[life][key] = true
		}
	}
	if !slices.ContainsFunc(f.extent.Lives, func(life *lineage.Life) bool { return life.Guessed || life.Blind() && life.Source == nil }) {
		return
	}
	for _, found := range f.all {
		guessed := f.guessBehind(found)
		for _, s := range found.sightings {
			note(guessed, found, s)
			for _, at := range s.incident.Sides {
				if life := f.extent.At(at); found.Kind == judge.Earlier && life != nil && life.Root().Restored() {
					note(life.Root(), found, s)
				}
			}
		}
	}
}
