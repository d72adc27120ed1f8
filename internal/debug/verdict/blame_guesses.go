package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// Two things in a lineage are guesses: that a log with no opening restore began empty, and where a
// snapshot came from if no log held its state. Neither convicts a replica, or shows a split to have healed.

// doubtStarts reports whether a split rests on the empty start of a log that turns out to have begun in a running room.
func (f *findings) doubtStarts() (changed bool, _ error) {
	if !slices.ContainsFunc(f.all, (*finding).restsOnStart) {
		return false, nil
	}
	asked := map[*lineage.Life]bool{}
	for _, e := range f.extent.ends {
		root := e.life.Root()
		if asked[root] || root.Blind() {
			continue
		}
		unseen, err := f.lackedPastTheRange(e)
		if err != nil {
			return false, err
		} else if e.cut != nil && !lacksAFirstEvent(e.cut) && unseen.Size() == 0 {
			continue
		}
		asked[root] = true
		occupied, err := f.occupied(root, unseen)
		if err != nil {
			return false, err
		}
		attached, err := f.extent.DoubtStart(root, e.cut, occupied, f.book.Linked)
		if changed = changed || attached; err != nil {
			return false, err
		}
	}
	return changed, nil
}

// lackedPastTheRange returns the origins' first events that a lineage's root never applies, and only hears of past the end of the range.
func (f *findings) lackedPastTheRange(e *end) (*history.Cut, error) {
	root := e.life.Root()
	if !f.endsEarly() || e.cut == nil || root.Stop == root.End {
		return history.NewCut(f.origins), nil
	}
	lacked, err := root.LackedFirsts()
	if err != nil {
		return nil, err
	}
	return lacked.Without(e.cut.Filled()), nil
}

// occupied reports whether a root seems to have skipped an event, and yet finds a value at its first use of that key, in the range or past it.
// The pass hasn't seen it skip the unseen events.
func (f *findings) occupied(root *lineage.Life, unseen *history.Cut) (bool, error) {
	skipped, err := f.extent.KeysChangedBy(unseen, root)
	if err != nil {
		return false, err
	}
	found, differs := map[string]bool{}, map[string]bool{}
	note := func(into map[string]bool, at history.Place, keys []string) {
		if life := f.extent.At(at); life != nil && life.Root() == root {
			for _, key := range keys {
				into[key] = true
			}
		}
	}
	for _, split := range f.all {
		for _, s := range split.sightings {
			switch {
			case s.Kind == judge.Skip:
				if later, err := f.followsCapture(s.Split, root); err != nil {
					return false, err
				} else if !later {
					note(skipped, s.Shown(), s.Keys)
				}
			case s.Kind == judge.Drift && s.Left.Replica == "":
				note(found, s.Shown(), s.Keys)
			case s.Kind == judge.UnequalStart || s.Kind == judge.Earlier:
				note(differs, s.At[0], s.Keys)
				note(differs, s.At[1], s.Keys)
			}
		}
	}
	if whole, err := root.Whole(); whole || err != nil { // then any event that it lacks has the key
		return len(found)+len(differs) > 0, err
	}
	for key := range found {
		if skipped[key] {
			return true, nil
		}
	}
	written, err := root.ValuesFound(skipped, 0)
	return len(written) > 0, err
}

// followsCapture reports whether a skipped event is a child of one of a root's records, so that it can't precede its capture.
func (f *findings) followsCapture(skip *judge.Split, root *lineage.Life) (bool, error) {
	if life := f.extent.At(skip.Shown()); life == nil || life.Root() != root || root.Start != timeline.Born {
		return false, nil
	}
	event, err := f.retained(skip.At[1-skip.Side])
	if event == nil || event.Kind != history.Event || event.Dot != f.origins.Dot(skip.ID) {
		return false, err
	}
	last, err := root.Last()
	return err == nil && slices.ContainsFunc(event.ParentDots, last.Cut.Has), err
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

// unconvicted reports whether a drift may be its snapshot's source's. A guessed source may be the one that is wrong,
// unless its records go back to the room's start and hold no split, and two replicas agree against this one.
func (f *findings) unconvicted(found *finding) bool {
	guessed := f.guessBehind(found)
	switch {
	case found.sideIsGuessed():
		return true
	case guessed == nil:
		return f.beforeAnyHash(found)
	case guessed.Root().Blind(): // all that agree with it may be copies of one wrong state
		return true
	}
	against := map[string]bool{}
	for _, s := range found.sightings {
		// A copy of the source only repeats what that says, and one that began blind may be a copy.
		at := s.incident.Sides[1-s.Side]
		switch life := f.extent.At(at); {
		case s.Aside || life == nil || life.Root().Blind():
		case life.Through(at.Pos, guessed.From):
			against[guessed.From.Replica] = true
		default:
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
	return len(against) < 2 || slices.ContainsFunc(f.extent.ends, seconds) || slices.ContainsFunc(f.all, inSource) || f.spoiledSource(guessed, found)
}

// beforeAnyHash reports whether a drift's two records lie in two replicas' logs, and the first began in a running room and had
// stated no hash by then. The snapshot's hash then can't show on which side of it the key changed.
func (f *findings) beforeAnyHash(found *finding) bool {
	left := f.extent.At(found.Left)
	if found.Kind != judge.Drift || left == nil || !left.Root().Attached || found.Left.Replica == found.blamed.Replica {
		return false
	}
	for e, err := range f.extent.Between(history.Place{}, found.Left) {
		if err != nil || e.Kind != history.Event {
			return err != nil // nothing unread convicts
		}
	}
	return true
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

// showsOlder reports whether two own hashes may differ only by what a restore since their last equal pair has shown, and that is older than a blind start.
func (f *findings) showsOlder(own *finding) bool {
	return own.Kind == judge.OwnDrift && slices.ContainsFunc(own.At[:], func(at history.Place) bool {
		agreed := own.Agreed[slices.Index(own.At[:], at)]
		return slices.ContainsFunc(f.older, func(older *finding) bool {
			return f.leadsTo(agreed, older.blamed) && (older.blamed == at || f.leadsTo(older.blamed, at))
		})
	})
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

func (f *findings) hasUnsourced() bool {
	return slices.ContainsFunc(f.extent.Lives, func(life *lineage.Life) bool { return life.Guessed || life.Blind() && life.Source == nil })
}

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
	if !f.hasUnsourced() {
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
