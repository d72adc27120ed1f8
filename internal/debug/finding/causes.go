package finding

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// causes finds the splits that only echo a drift or a skip, which is then named in their place.
type causes struct {
	*findings
	damage *damage
	drifts *driftIndex
}

// link gives each such finding its cause, and each cause its effects.
func (c *causes) link() error {
	if err := c.excuse(); err != nil {
		return err
	}
	c.explainOwnHashesAtRestores()
	for _, found := range c.All {
		if found.isAside() {
			continue
		}
		found.Cause = cmp.Or(found.Cause, c.trace(found))
		if found.causesItself() { // as two loaders' drifts may, if each lies past the other's snapshot
			found.Cause = nil
		}
		if found.Cause != nil {
			found.Cause.Effects = append(found.Cause.Effects, found)
			found.outdated = found.Kind == judge.OwnDrift && !c.damage.lasts(found.Cause) && c.comparedOnlyBefore(found, found.Cause)
		}
	}
	return nil
}

// excuse turns the split of an event that left a key alone into the drift of that key, if it was next found changed.
func (c *causes) excuse() error {
	drifts := map[string][]*Finding{}
	for _, found := range c.All {
		for _, s := range found.Sightings {
			if found.Kind == judge.Drift && len(s.Keys) > 0 {
				drifts[s.Keys[0]] = append(drifts[s.Keys[0]], &Finding{Split: s.Split, Cause: found})
			}
		}
	}
	for _, found := range c.All {
		for side, keys := range found.Unlisted {
			if found.Kind == judge.Misapplied && side != found.Side { // its own record convicts it, whatever the other side held
				continue
			}
			for i := 0; i < len(keys) && found.Cause == nil; i++ {
				at := found.At[side]
				for _, drift := range drifts[keys[i]] {
					shown := drift.Shown()
					if c.Extent.HasExpired(shown) || c.Extent.HasExpired(at) {
						continue
					}
					shownBeforeByNoEvent := drift.ID.Seq == 0 && c.LeadsTo(shown, at)
					if !c.LeadsTo(at, shown) && !shownBeforeByNoEvent {
						continue
					}
					last, err := c.Extent.Recall(keys[i], at)
					if err != nil {
						return err
					}
					lastGivenByTheDrift := last.At == drift.Left || last.At == shown
					replayedOnAStaleValue := c.LeadsTo(shown, last.At) && assumesOtherwise(found.Split, keys[i], last)
					if lastGivenByTheDrift || replayedOnAStaleValue {
						found.Cause = drift.Cause
					}
				}
			}
		}
	}
	return nil
}

// assumesOtherwise reports whether a misapplied event was replayed on another value of a key than the last that its log gave.
func assumesOtherwise(s *judge.Split, key string, last lineage.Value) bool {
	return s.Kind == judge.Misapplied && slices.ContainsFunc(s.From, func(given judge.Given) bool {
		return given.Key == key && lineage.Hash(key, given.Value) != last.Hash
	})
}

// trace takes a drift that a snapshot may have held back to the snapshot's source, if that later found the very same change. Otherwise it returns nil.
func (c *causes) trace(found *Finding) *Finding {
	if found.Kind == judge.OwnDrift {
		return c.recordedDrift(found)
	}
	if found.Kind == judge.Skip {
		return c.skipBeforeTheMerge(found)
	}
	if len(found.Keys) == 0 {
		if i := slices.IndexFunc(c.All, func(cold *Finding) bool { return c.ShowsAgain(found, cold) }); i >= 0 {
			return c.All[i]
		}
	}
	life := c.Extent.At(found.Blamed)
	if found.Kind != judge.Drift || life == nil || life.Source == nil {
		return nil
	}
	restored := life.Begins == found.Blamed
	// The key must have had its last record before the snapshot was taken.
	spansSnapshot := func(drift *Finding) bool {
		return drift.Left.Replica == "" || life.Source.Through(life.From.Pos, drift.Left)
	}
	mayBeLoaded := len(found.Keys) > 0 && !life.Restarts() && spansSnapshot(found)
	if !restored && !mayBeLoaded {
		return nil
	}
	changes := map[uint64]bool{}
	for _, s := range found.Sightings {
		changes[s.Change] = true
	}
	same := func(s Sighting) bool { return changes[s.Change] }
	for _, other := range c.All {
		at := other.Blamed
		switch {
		case other == found || other.Kind != judge.Drift:
			continue
		case !restored && at.Replica != life.From.Replica:
			continue
		case !slices.ContainsFunc(other.Sightings, same):
			continue
		case c.Extent.HasExpired(at) || c.LeadsTo(found.Blamed, at):
			continue
		}
		// The source must have found it at its first look after the snapshot.
		later := c.Extent.At(at)
		followsSnapshot := at != life.From && later.Begins != at && later.Through(at.Pos, life.From)
		if followsSnapshot && spansSnapshot(other) {
			return other
		}
	}
	return nil
}

// causesItself reports whether a finding's causes lead back to it. They must hold no other circle.
func (found *Finding) causesItself() bool {
	cause := found.Cause
	for cause != nil && cause != found {
		cause = cause.Cause
	}
	return cause == found
}

// skipBeforeTheMerge returns the skip that a log's state already had, if only a restore that may be a merge shows it again. Otherwise it returns nil.
// A merge keeps the holes that the snapshot doesn't fill, so its replica has skipped nothing by that.
func (c *causes) skipBeforeTheMerge(skip *Finding) *Finding {
	shown := skip.Shown()
	life := c.Extent.At(shown)
	if life == nil || life.Begins != shown || life.Source != nil || !c.MayBeAMerge(life) {
		return nil
	}
	before := life.Place(shown.Pos - 1)
	i := slices.IndexFunc(c.All, func(earlier *Finding) bool {
		return earlier.Kind == judge.Skip && earlier.ID == skip.ID && c.Descends(before, earlier.Shown())
	})
	if i < 0 {
		return nil
	}
	return cmp.Or(c.skipBeforeTheMerge(c.All[i]), c.All[i])
}
