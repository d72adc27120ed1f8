package verdict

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
	for _, found := range c.all {
		if found.isAside() {
			continue
		}
		found.cause = cmp.Or(found.cause, c.trace(found))
		if found.causesItself() { // as two loaders' drifts may, if each lies past the other's snapshot
			found.cause = nil
		}
		if found.cause != nil {
			found.cause.effects = append(found.cause.effects, found)
			found.outdated = found.Kind == judge.OwnDrift && !c.damage.lasts(found.cause) && c.comparedOnlyBefore(found, found.cause)
		}
	}
	return nil
}

// excuse turns the split of an event that left a key alone into the drift of that key, if it was next found changed.
func (c *causes) excuse() error {
	drifts := map[string][]*finding{}
	for _, found := range c.all {
		for _, s := range found.sightings {
			if found.Kind == judge.Drift && len(s.Keys) > 0 {
				drifts[s.Keys[0]] = append(drifts[s.Keys[0]], &finding{Split: s.Split, cause: found})
			}
		}
	}
	for _, found := range c.all {
		for side, keys := range found.Unlisted {
			if found.Kind == judge.Misapplied && side != found.Side { // its own record convicts it, whatever the other side held
				continue
			}
			for i := 0; i < len(keys) && found.cause == nil; i++ {
				at := found.At[side]
				for _, drift := range drifts[keys[i]] {
					shown := drift.Shown()
					if c.extent.expired(shown) || c.extent.expired(at) {
						continue
					}
					shownBeforeByNoEvent := drift.ID.Seq == 0 && c.leadsTo(shown, at)
					if !c.leadsTo(at, shown) && !shownBeforeByNoEvent {
						continue
					}
					last, err := c.extent.Recall(keys[i], at)
					if err != nil {
						return err
					}
					lastGivenByTheDrift := last.At == drift.Left || last.At == shown
					replayedOnAStaleValue := c.leadsTo(shown, last.At) && assumesOtherwise(found.Split, keys[i], last)
					if lastGivenByTheDrift || replayedOnAStaleValue {
						found.cause = drift.cause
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
func (c *causes) trace(found *finding) *finding {
	if found.Kind == judge.OwnDrift {
		return c.recordedDrift(found)
	}
	if found.Kind == judge.Skip {
		return c.skipBeforeTheMerge(found)
	}
	if len(found.Keys) == 0 {
		if i := slices.IndexFunc(c.all, func(cold *finding) bool { return c.showsAgain(found, cold) }); i >= 0 {
			return c.all[i]
		}
	}
	life := c.extent.At(found.blamed)
	if found.Kind != judge.Drift || life == nil || life.Source == nil {
		return nil
	}
	restored := life.Begins == found.blamed
	// The key must have had its last record before the snapshot was taken.
	spansSnapshot := func(drift *finding) bool {
		return drift.Left.Replica == "" || life.Source.Through(life.From.Pos, drift.Left)
	}
	mayBeLoaded := len(found.Keys) > 0 && !life.Restarts() && spansSnapshot(found)
	if !restored && !mayBeLoaded {
		return nil
	}
	changes := map[uint64]bool{}
	for _, s := range found.sightings {
		changes[s.Change] = true
	}
	same := func(s sighting) bool { return changes[s.Change] }
	for _, other := range c.all {
		at := other.blamed
		switch {
		case other == found || other.Kind != judge.Drift:
			continue
		case !restored && at.Replica != life.From.Replica:
			continue
		case !slices.ContainsFunc(other.sightings, same):
			continue
		case c.extent.expired(at) || c.leadsTo(found.blamed, at):
			continue
		}
		// The source must have found it at its first look after the snapshot.
		later := c.extent.At(at)
		followsSnapshot := at != life.From && later.Begins != at && later.Through(at.Pos, life.From)
		if followsSnapshot && spansSnapshot(other) {
			return other
		}
	}
	return nil
}

// causesItself reports whether a finding's causes lead back to it. They must hold no other circle.
func (found *finding) causesItself() bool {
	cause := found.cause
	for cause != nil && cause != found {
		cause = cause.cause
	}
	return cause == found
}

// skipBeforeTheMerge returns the skip that a log's state already had, if only a restore that may be a merge shows it again. Otherwise it returns nil.
// A merge keeps the holes that the snapshot doesn't fill, so its replica has skipped nothing by that.
func (c *causes) skipBeforeTheMerge(skip *finding) *finding {
	shown := skip.Shown()
	life := c.extent.At(shown)
	if life == nil || life.Begins != shown || life.Source != nil || !c.mayBeAMerge(life) {
		return nil
	}
	before := life.Place(shown.Pos - 1)
	i := slices.IndexFunc(c.all, func(earlier *finding) bool {
		return earlier.Kind == judge.Skip && earlier.ID == skip.ID && c.extent.At(before).Through(before.Pos, earlier.Shown())
	})
	if i < 0 {
		return nil
	}
	return cmp.Or(c.skipBeforeTheMerge(c.all[i]), c.all[i])
}
