package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
)

// This file has the gate's premises about a split that shows at a restore, and may belong to the snapshot's source.

// onlyOwnHashesDiffer is the premise of a drift in unrecorded state: the recorded states were equal where it shows.
// A restore and its guessed source have different ones, which would part their own hashes anyway.
func (g *Gate) onlyOwnHashesDiffer(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.OwnDrift {
		return nil, nil
	}
	for side := range found.At {
		if restore := g.GuessSinceAgreed(found, side); restore.Pos > 0 {
			return ruling.Undecided("the restore at position %d of replica %q differs from %q in its recorded state, which may be all that the own hashes show: `from` on that restore settles it",
				restore.Pos, restore.Replica, g.Extent.At(restore).From.Replica), nil
		}
	}
	return nil, nil
}

// noLoadPartedOwnHashes is the premise of a lasting drift in unrecorded state: neither side has changed a snapshot since the
// own hashes were equal. They may show only that, and the other side may have made the same change since it last gave one.
func (g *Gate) noLoadPartedOwnHashes(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.OwnDrift || g.Damage.SeemsHealed(found) {
		return nil, nil
	}
	for side, at := range found.At {
		loader, err := g.ChangedLoadBetween(found.Agreed[side], at)
		if err != nil {
			return nil, err
		} else if loader != nil {
			return ruling.Undecided("the restore at position %d of replica %q changed its snapshot, which may be all that the own hashes show: an own hash from each replica at their next event settles it",
				loader.Base, loader.Begins.Replica), nil
		}
	}
	return nil, nil
}

// noLateLogGaveTheHole is the premise of a skip that a restore may have brought: its cut shows it, or its source is unknown. A log that
// began late can't be linked to that snapshot, even by a `from`. So if it seems to skip the event too, the skip may be its alone.
func (g *Gate) noLateLogGaveTheHole(found *finding.Finding) (*ruling.Doubt, error) {
	life := g.Extent.At(found.Shown())
	if found.Kind != judge.Skip || life == nil || life.Begins != found.Shown() && life.Source != nil {
		return nil, nil
	}
	unnamed, err := life.SourceUnnamed()
	if unlinked := life.Inferred && life.Restored() && !life.Restarts(); err != nil || !unnamed && !unlinked {
		return nil, err
	}
	remedy := "an opening restore settles it"
	if unnamed {
		remedy = "`from` on that restore settles it"
	}
	for _, late := range g.Extent.Lives {
		if !late.Attached || late.Log == life.Log {
			continue
		}
		if lacks, err := g.seemsToSkip(late, found.ID); err != nil {
			return nil, err
		} else if lacks {
			return ruling.Earlier("the snapshot at position %d of replica %q may be that of %q, whose log began in a running room and lacks event %s too: %s",
				life.Base, life.Begins.Replica, late.Begins.Replica, found.ID, remedy), nil
		}
	}
	return nil, nil
}

// noOtherOpenedWithTheHole is the premise of a skip that a snapshot of unknown source may hold. If another log opens with that hole too,
// at that cut or a later one, its replica may have made the snapshot before its log began.
func (g *Gate) noOtherOpenedWithTheHole(found *finding.Finding) (*ruling.Doubt, error) {
	life := g.Extent.At(found.Shown())
	if found.Kind != judge.Skip || life == nil || !life.Root().Restored() {
		return nil, nil
	}
	life = life.Root()
	loaded, err := life.First()
	if err != nil || life.Begins != found.Shown() && !g.mayFollowTheSkip(loaded.Cut, found) {
		return nil, err
	}
	for _, other := range g.Extent.Lives {
		unsourced := other.Source == nil || other.TwinsItsSource()
		if other.Log == life.Log || other.Base != 1 || !other.Restored() || !other.Inferred || !unsourced {
			continue
		}
		opening, err := other.First()
		if err != nil {
			return nil, err
		} else if opening.Cut.Contains(loaded.Cut) && !opening.Cut.Has(g.Origins.Dot(found.ID)) {
			return ruling.Earlier("the snapshot at position %d of replica %q may be one that %q took before its log began, since that opens without event %s too: `from` on that restore settles it",
				life.Base, life.Begins.Replica, other.Begins.Replica, found.ID), nil
		}
	}
	return nil, nil
}

// mayFollowTheSkip reports whether a cut has events that a skip's witness applied only after the skipped one.
// A cut names no parents, so it may then have the hole, and only a later record show that.
func (g *Gate) mayFollowTheSkip(cut *history.Cut, skip *finding.Finding) bool {
	held := skip.At[1-skip.Side]
	if g.Extent.At(held) == nil {
		return false
	}
	had, err := g.Extent.CutAt(held.Replica, held.Pos)
	return err != nil || !had.Contains(cut) // nothing unread convicts
}

// seemsToSkip reports whether a late log's lineage has gone past an event, and no record or cut says that it had it.
func (g *Gate) seemsToSkip(late *lineage.Life, id history.ID) (bool, error) {
	isItsSkip := func(found *finding.Finding) bool {
		return found.Kind == judge.Skip && found.ID == id && g.Unstarted(found.Shown()) == late
	}
	if slices.ContainsFunc(g.All, isItsSkip) {
		return true, nil
	}
	last, err := late.Last()
	dot := g.Origins.Dot(id)
	return err == nil && last.Cut.Reaches(dot) && !last.Cut.Has(dot), err
}

// noLateLogCopiedIt is the premise of a drift with no key: some other replica is without it.
// One whose log began afterwards, and has given no hash, may have begun as a copy of the drifted state.
func (g *Gate) noLateLogCopiedIt(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Drift || len(found.Keys) > 0 || g.Extent.HasExpired(found.Shown()) {
		return nil, nil
	}
	var told *ruling.Doubt
	for _, s := range found.Sightings {
		other := s.Incident.Sides[1-s.Side]
		if copied, err := g.mayBeginAsACopy(other, found.Shown()); !copied || err != nil {
			return nil, err
		} else if told == nil {
			told = g.SearchStart(other).refuse("another replica may have begun with the state of %q after its drift", found.Shown().Replica)
		}
	}
	return told, nil
}

// mayBeginAsACopy reports whether a place's lineage began late, has given no hash, and has no record of an event that a state had.
func (g *Gate) mayBeginAsACopy(at, state history.Place) (bool, error) {
	root := g.Unstarted(at)
	if root == nil || !root.Attached || root == g.Unstarted(state) {
		return false, nil
	}
	if whole, err := root.Whole(); whole || err != nil { // each such record has a hash
		return false, err
	}
	if slices.ContainsFunc(g.Gauges, func(check history.Place) bool { return g.Unstarted(check) == root }) {
		return false, nil
	}
	had, err := g.Extent.CutAt(state.Replica, state.Pos)
	if err != nil {
		return false, err
	}
	last, err := root.Last()
	return err == nil && last.Cut.Intersect(had).Size() == 0, err
}

// sourceHashWasSound is the premise of a drift with no key, at a snapshot of a log that opens blind: its running hash was of a real state.
// That may keep the trace of a drift which was overwritten at once, and every other log may have begun as a copy from after that.
func (g *Gate) sourceHashWasSound(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Load == nil || len(found.Keys) > 0 {
		return nil, nil
	}
	life := found.Load.Life
	if !life.Root().Restored() || !g.HashMayMissADrift(life.From) {
		return nil, nil
	}
	if convicted, err := g.Blame.Convicts(found); convicted || err != nil {
		return nil, err
	}
	if sound, err := g.Blame.SourceWentOnSound(found.Load); sound || err != nil {
		return nil, err
	}
	return ruling.Earlier("the snapshot at position %d of replica %q isn't what the records of %q lead to, but a drift that all share may be why: a check at each snapshot settles it",
		life.Base, life.Begins.Replica, life.From.Replica), nil
}
