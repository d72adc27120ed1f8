package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// The judge compares a key at its events, and leaves the idle ones to the state hashes. A log that began in a running
// room has no such hash until its first check or restore. So its idle keys are held against what the others list,
// and a snapshot that may be its own heals none of them.

// unhashed reports whether nothing says what a lineage's state hash is at a place.
func (f *findings) unhashed(at history.Place) bool {
	life := f.extent.At(at)
	return life != nil && life.Root().Attached && life.Root().Start == timeline.Born &&
		!slices.ContainsFunc(f.gauges, func(check history.Place) bool { return life.Through(at.Pos, check) })
}

// checkListings refuses if a lineage in use first gives a key in a listing, and still differs there from one with no hash.
func (f *findings) checkListings() error {
	for _, y := range f.inUse {
		if !f.unhashed(y.place()) {
			continue
		}
		for _, x := range f.inUse {
			listing, err := f.firstListing(x)
			if err != nil {
				return err
			} else if listing == nil {
				continue
			}
			if key, differs, err := f.contradicted(listing, x, y); err != nil {
				return err
			} else if differs {
				return f.blameRetention(&refusal{reason: source.Earlier, detail: fmt.Sprintf(
					"replicas %q and %q differ on key %q, and the records of the first don't go back to why", x.life.Begins.Replica, y.life.Begins.Replica, key)})
			}
		}
	}
	return nil
}

// firstListing returns the first record that lists a blind lineage's state, or nil.
func (f *findings) firstListing(e *end) (*timeline.Entry, error) {
	if root := e.life.Root(); root.Restored() {
		if restore, err := f.extent.Entry(root.Begins); err != nil || restore.Extra.Listed && !restore.Whole() {
			return restore, err
		}
	}
	if i := slices.IndexFunc(f.listings, func(at history.Place) bool { return e.life.Through(e.pos, at) && !f.extent.expired(at) }); i >= 0 {
		return f.extent.Entry(f.listings[i])
	}
	return nil, nil
}

// contradicted returns a key that x's listing is the first to give, and that y's events left otherwise. Neither has changed it since.
func (f *findings) contradicted(listing *timeline.Entry, x, y *end) (string, bool, error) {
	at := history.Place{Replica: listing.Log.Replica, Pos: listing.Pos}
	events, err := f.listedEvents(listing, x, y)
	if err != nil {
		return "", false, err
	}
	left, err := f.leftBy(y, events, listing.Rounded)
	if err != nil {
		return "", false, err
	}
	for _, key := range slices.Sorted(maps.Keys(left)) {
		listed := lineage.Hash(key, lineage.After(listing, key))
		if listed == left[key] {
			continue
		}
		before, err := f.extent.Recall(key, at)
		if err != nil {
			return "", false, err
		} else if before.Known {
			continue
		}
		ours, err := f.extent.Left(key, x.place())
		if err != nil {
			return "", false, err
		}
		if theirs, err := f.extent.Left(key, y.place()); err != nil || ours.Hash == listed && theirs.Hash == left[key] {
			return key, true, err
		}
	}
	return "", false, nil
}

// listedEvents returns the events whose effects x's listing should hold, or none if y has yet to get one of those late.
func (f *findings) listedEvents(listing *timeline.Entry, x, y *end) (*history.Cut, error) {
	heard, err := f.extent.cutAt(listing.Log.Replica, listing.Pos)
	if err != nil {
		return nil, err
	}
	claimed, err := history.ReadCut(f.origins, listing.Extra.Cut)
	if err != nil {
		return nil, err
	}
	events := heard.Union(claimed.Filled())
	late, err := f.sequel().Applies(x.life, events.Without(x.cut))
	if err != nil {
		return nil, err
	}
	events = events.Without(late)
	if late, err = f.sequel().Applies(y.life, events.Without(y.cut)); err != nil || late.Size() > 0 {
		return history.NewCut(f.origins), err
	}
	return events, nil
}

// leftBy returns the hashes of what some events left in a lineage's keys, where no other event may have had a part in that.
func (f *findings) leftBy(e *end, events *history.Cut, rounded bool) (map[string]uint64, error) {
	left, foreign, applied := map[string]uint64{}, map[string]bool{}, history.NewCut(f.origins)
	lacking, beyond := e.cut.Intersect(events).Size(), false
	for r, err := range f.extent.Between(history.Place{}, e.place()) {
		if err != nil || lacking == 0 || r.Whole() {
			return left, err
		}
		shared := events.Has(r.Dot)
		if beyond = beyond || !shared; applied.Add(r.Dot) && shared {
			lacking--
		}
		for _, c := range r.Changes {
			// One that lists several keys may have done otherwise without the other events.
			if key := strings.Clone(c.Key); foreign[key] || !shared || beyond && len(r.Changes) > 1 || r.Rounded != rounded {
				foreign[key] = true
				delete(left, key)
			} else {
				left[key] = lineage.Hash(key, c.After)
			}
		}
	}
	return left, nil
}

// unmended reports whether a lineage in use began with a snapshot of unknown source that may be the wrong side's own, and shows no healing.
func (f *findings) unmended(s sighting) bool {
	if s.side == judge.Neither {
		return f.unmended(sighting{s.Split, s.incident, 0}) || f.unmended(sighting{s.Split, s.incident, 1})
	} else if !f.inSight(s.incident, 1-s.side) {
		return false
	}
	return slices.ContainsFunc(f.inUse, func(e *end) bool {
		if f.unstated(e, s.incident.Sides[s.side]) {
			return true
		} else if !e.life.Root().Restored() || e.life.Through(e.pos, s.incident.Sides[1-s.side]) {
			return false
		}
		keeps, err := f.keepsDamage(e, s)
		return keeps || err != nil // nothing unread heals
	})
}

// unstated reports whether a lineage ends in the restore that follows some record, of a whole state whose hash and source are both unknown.
func (f *findings) unstated(e *end, after history.Place) bool {
	life := e.life
	if e.pos != life.Base || life.Begins != (history.Place{Replica: after.Replica, Pos: after.Pos + 1}) || !life.Restored() || life.Source != nil && !life.Guessed {
		return false
	}
	restore, err := f.extent.Entry(life.Begins)
	return err != nil || restore.Whole() && len(restore.Changes) == 0 && restore.Extra.From.Pos == 0 // nothing unread heals
}

// keepsDamage reports whether a blind lineage may go on from the end of a split's wrong side, and either lists
// a damaged key just as that left it, or never gives one, and no hash says that it has changed.
func (f *findings) keepsDamage(e *end, s sighting) (bool, error) {
	wrong, right := s.incident.Sides[s.side], s.incident.Sides[1-s.side]
	if goesOn, err := f.mayGoOnFrom(e.life.Root(), wrong); !goesOn {
		return false, err
	}
	compared := !f.unhashed(wrong) || slices.ContainsFunc(f.inUse, func(other *end) bool {
		return other.life.Root() != e.life.Root() && f.holds(other, s.incident, 1-s.side) && !f.unhashed(other.place())
	})
	compared = compared && !f.differsStill(e)
	for _, key := range s.incident.Damage {
		if strings.HasPrefix(key, anyKey) { // only hashes show it, and they would again
			continue
		} else if slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool { return f.parts(i, e) }) { // another split may have taken the blame
			return true, nil
		}
		now, err := f.extent.Left(key, e.place())
		if err != nil || !now.Known && !compared {
			return true, err
		} else if !now.Known {
			if kept, err := f.keptTheRest(e, wrong); kept || err != nil {
				return true, err
			}
		}
		was, err := f.extent.Left(key, wrong)
		if err != nil {
			return false, err
		} else if !now.Known || (!was.Known || now.Hash != was.Hash) && !f.differsStill(e) {
			continue
		}
		// With no later event on either side, the judge had no reason to compare it.
		theirs, err := f.extent.Left(key, right)
		if err != nil {
			return false, err
		} else if last, err := f.extent.Entry(now.At); err != nil || last.Kind != history.Event && theirs.Known && theirs.Hash != now.Hash {
			return true, err
		}
	}
	return false, nil
}

// differsStill reports whether a split lasts between a lineage and another in use. The judge then doesn't compare their hashes.
func (f *findings) differsStill(e *end) bool {
	if _, known := f.differing[e]; !known {
		if f.differing == nil {
			f.differing = map[*end]bool{}
		}
		f.differing[e] = slices.ContainsFunc(f.incidents, func(i *judge.Incident) bool { return !olderThanRecords(i) && f.parts(i, e) })
	}
	return f.differing[e]
}

// parts reports whether an incident still has a lineage apart from another in use.
func (f *findings) parts(i *judge.Incident, e *end) bool {
	apart := func(side int) bool { return f.holds(e, i, side) && f.owners(i, 1-side).inUse }
	return !i.Healed() && !i.Splits[0].Aside && (apart(0) || apart(1))
}

// keptTheRest reports whether the keys on which a blind lineage still differs account for all that its snapshot's hash has changed since a place.
func (f *findings) keptTheRest(e *end, at history.Place) (bool, error) {
	first, err := e.life.Root().First()
	if err != nil {
		return false, err
	}
	last, err := f.extent.At(at).Last()
	if err != nil {
		return false, err
	}
	change := first.State.Lo - last.State.Lo
	for key := range f.unsourced[e.life.Root()] {
		if key == anyKey {
			continue
		}
		found, err := f.firstFind(e, key)
		if err != nil {
			return false, err
		}
		left, err := f.extent.Left(key, at)
		if err != nil || !left.Known || found.at.Pos == 0 {
			return false, err
		}
		change -= found.hash - left.Hash
	}
	return change == 0, nil
}

// mayGoOnFrom reports whether a root's snapshot may have been taken at the last record of another lineage, or merged into its own log's.
func (f *findings) mayGoOnFrom(root *lineage.Life, at history.Place) (bool, error) {
	life := f.extent.At(at)
	if life == nil || life.Root() == root || root.From.Pos != 0 || root.Awaits.Pos != 0 || root.Begins != life.Place(at.Pos+1) && (at.Pos != life.Log.End || root.Log == life.Log) {
		return false, nil
	}
	first, err := root.First()
	if err != nil {
		return false, err
	}
	last, err := life.Last()
	if err != nil {
		return false, err
	}
	for top := range last.Cut.Tops() {
		// Of an origin that a late log has only heard of, it may have had more.
		if first.Cut.Top(top.Origin) < top.Seq || first.Cut.Top(top.Origin) > top.Seq && last.Cut.Has(top) && root.Log != life.Log {
			return false, nil
		}
	}
	return first.Cut.Contains(last.Cut) && (root.Log == life.Log || life.Root().Attached || last.Cut.Filled().Contains(first.Cut)), nil
}
