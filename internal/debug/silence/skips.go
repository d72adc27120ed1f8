package silence

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// behindSkip lists where an unheard run may have applied an event that seems skipped. That makes it a late parent, in whatever range.
func (r *Review) behindSkip(c *report.Culprit) Suspicions {
	if c == nil || c.Kind != report.Skipped {
		return nil
	}
	log, err := r.x.Room.Log(c.Replica)
	if err != nil {
		return nil
	}
	young := r.isYoungSkip(c)
	refusing := refusingHole(r.x.Room, young)
	endsInHole := log.Unwritten() && c.Healed != report.Healed
	switch {
	case !young && r.x.IsPage: // later records can't refuse a page
		return nil
	case endsInHole && r.isBehind(log) && !r.unloadedTogether(): // it was left behind, which hints at a move
		return Suspicions{after(log, source.SomeSilent)}
	case endsInHole:
		return Suspicions{after(log, refusing)}
	case log.Unwritten() && young && r.loadedInSilence(): // it may have come back under another name
		return Suspicions{after(log, refusing)}
	case young && r.leftWithout(log, *c.ID): // the skip counts as healed only because it has left
		return Suspicions{after(log, refusing)}
	}
	soundAt := r.restoreBeforeHole(c) // whatever a run before it did, the restore says what the replica had since
	for _, pos := range log.Unproved {
		if pos > soundAt && (young || pos > 1) { // an old hole hints at nothing before the log, so inPauses weighs that place
			return Suspicions{before(log, pos, refusing)}
		}
	}
	return nil
}

// holeOf returns a skip's hole, unless its proof can't be read.
func (r *Review) holeOf(c *report.Culprit) (Hole, bool) {
	claim, _, err := proof.Read(c.Proof, c.Kind, c.Cause)
	if err != nil {
		return Hole{}, false
	}
	return Hole{Event: r.x.Room.Origins.Dot(*c.ID), Shown: claim.At[1], Held: claim.At[0], arrived: r.arrived}, true
}

func (r *Review) isYoungSkip(c *report.Culprit) bool {
	hole, known := r.holeOf(c)
	return !known || hole.IsYoung(r.x.Forest)
}

// leftWithout reports whether a log has no writer, and may have ended without an event. Later records can't refuse a page.
func (r *Review) leftWithout(log *timeline.Log, id history.ID) bool {
	if !log.Unwritten() || r.x.IsPage {
		return false
	}
	last, err := log.ProgressAt(log.End)
	return err != nil || !last.Cut.Has(r.x.Room.Origins.Dot(id))
}

// restoreBeforeHole returns the position of the restore with which a skip's life began, if that had yet to hear of the event, or else zero.
func (r *Review) restoreBeforeHole(c *report.Culprit) history.Pos {
	hole, known := r.holeOf(c)
	if !known || hole.Shown.Replica != c.Replica {
		return 0
	}
	life := r.x.Forest.At(hole.Shown)
	if life == nil || !slices.Contains(life.Log.Restores, life.Base) {
		return 0
	}
	first, err := life.First()
	if err != nil || first.Cut.Filled().Has(hole.Event) {
		return 0
	}
	return life.Base
}

// closedInYoungHole returns the logs that have no writer, and end in a skip's hole before that had lasted: its replica's, or
// one that went on from there. A later write may have hidden the hole meanwhile. Later records can't refuse a page.
func (r *Review) closedInYoungHole(c *report.Culprit) (closed []*timeline.Log) {
	if c == nil || c.Kind != report.Skipped || r.x.IsPage || !r.isYoungSkip(c) {
		return nil
	}
	if hole, known := r.holeOf(c); known {
		closed = hole.closedIn(r.x.Forest.At(hole.Shown), hole.Shown.Pos)
	}
	if log := r.x.Room.Find(c.Replica); log != nil && log.Unwritten() && c.Healed != report.Healed && !slices.Contains(closed, log) {
		closed = append(closed, log)
	}
	return closed
}

// ListedInYoungHole reports whether a split is such a skip, and a peer's list says that one of those replicas ran on. It is then Traced.
func (r *Review) ListedInYoungHole(c *report.Culprit) bool {
	return slices.ContainsFunc(r.closedInYoungHole(c), func(l *timeline.Log) bool { return r.roster.ListerOf(l.Replica) != nil })
}
