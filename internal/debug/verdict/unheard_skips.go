package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// runsBehindSkip lists where an unheard run may have applied an event that seems skipped. That makes it a late parent, in whatever range.
func (in *inquiry) runsBehindSkip(c *report.Culprit) []unheardRun {
	if c == nil || c.Kind != report.Skipped {
		return nil
	}
	log, err := in.extent.Log(c.Replica)
	if err != nil {
		return nil
	}
	youngHole := in.isYoungSkip(c)
	refusing := in.refusingHole(youngHole)
	endsInHole := log.Unwritten() && c.Healed != report.Healed
	switch {
	case !youngHole && len(in.States) > 0: // later records can't refuse a page
	case endsInHole && in.report.BehindOf(c.Replica) != nil && !in.unloadedTogether(): // it was left behind, which hints at a move
		return []unheardRun{runAfter(log, source.SomeSilent)}
	case endsInHole:
		return []unheardRun{runAfter(log, refusing)}
	case log.Unwritten() && youngHole && in.loadedInSilence(): // it may have come back under another name
		return []unheardRun{runAfter(log, refusing)}
	case youngHole && in.leftWithout(log, *c.ID): // the skip counts as healed only because it has left
		return []unheardRun{runAfter(log, refusing)}
	default:
		soundAt := in.restoreBeforeHole(c)
		for _, pos := range log.Unproved {
			if pos <= soundAt { // whatever a run there did, the restore says what the replica had since
				continue
			}
			if youngHole || pos > 1 { // an old hole hints at nothing before the log, so runsBetween weighs that place
				return []unheardRun{runBefore(log, pos, refusing)}
			}
		}
	}
	return nil
}

// leftWithout reports whether a log has no writer, and may have ended without an event. Later records can't refuse a page.
func (in *inquiry) leftWithout(log *timeline.Log, id history.ID) bool {
	if !log.Unwritten() || len(in.States) > 0 {
		return false
	}
	last, err := log.ProgressAt(log.End)
	return err != nil || !last.Cut.Has(in.origins.Dot(id))
}

// restoreBeforeHole returns the position of the restore with which a skip's life began, if that had yet to hear of the event, or else zero.
func (in *inquiry) restoreBeforeHole(c *report.Culprit) history.Pos {
	claim, err := readProof(c)
	if err != nil || claim.At[1].Replica != c.Replica {
		return 0
	}
	life := in.extent.At(claim.At[1])
	if life == nil || !slices.Contains(life.Log.Restores, life.Base) {
		return 0
	}
	first, err := life.First()
	if err != nil || first.Cut.Filled().Has(in.origins.Dot(*c.ID)) {
		return 0
	}
	return life.Base
}

// runsAfterYoungHoles lists the ends of the logs at which a parent may have been on its way, though the report calls it skipped.
func (in *inquiry) runsAfterYoungHoles() (runs []unheardRun) {
	for _, c := range []*report.Culprit{in.report.Culprit, in.report.Lasting} {
		if log := in.closedInYoungHole(c); log != nil {
			runs = append(runs, runAfter(log, source.SomeSilent))
		}
	}
	return runs
}

// closedInYoungHole returns a skip's log if it has no writer, and ends before the hole had lasted. Later records can't refuse a page.
func (in *inquiry) closedInYoungHole(c *report.Culprit) *timeline.Log {
	if c == nil || c.Kind != report.Skipped || c.Healed == report.Healed || len(in.States) > 0 {
		return nil
	}
	log, err := in.extent.Log(c.Replica)
	if err != nil || !log.Unwritten() || !in.isYoungSkip(c) {
		return nil
	}
	return log
}

// isYoungSkip is isYoungHole for a culprit.
func (in *inquiry) isYoungSkip(c *report.Culprit) bool {
	claim, err := readProof(c)
	return err != nil || in.isYoungHole(lack{dot: in.origins.Dot(*c.ID), shown: claim.At[1], held: claim.At[0]})
}

// isYoungHole reports whether a hole had yet to last when its records ended. That hints at a late parent.
func (in *input) isYoungHole(l lack) bool {
	life := in.extent.At(l.shown)
	return life == nil || !in.holeLasted(life, l.shown.Pos, l)
}

// refusingHole is the least silence that keeps a hole from being called a skip. An old one would be named in a live log too.
func (in *input) refusingHole(young bool) source.Silence {
	if young {
		return source.SomeSilent
	}
	return in.extent.Room.RefusingUntraced()
}

// holeLasted reports whether a life, or one that goes on from it, has lacked an event for the grace by its own records, or does under a running writer.
func (in *input) holeLasted(life *lineage.Life, from history.Pos, l lack) bool {
	log := life.Log
	first, err := log.At(from)
	last, lastErr := log.At(lastMomentOf(life))
	held, heldErr := life.Last()
	if cmp.Or(err, lastErr, heldErr) != nil || held.Cut.Has(l.dot) {
		return false
	}
	stillWritten := life.End == log.End && log.Running && !slices.Contains(log.Unproved, life.End+1)
	if stillWritten || in.graceLiesBetween(first, last, l.held) {
		return !slices.ContainsFunc(log.Unproved, func(pos history.Pos) bool { return from < pos && pos <= life.End })
	}
	return slices.ContainsFunc(life.Copies, func(next *lineage.Life) bool { return next.From.Pos >= from && in.holeLasted(next, next.Base, l) })
}

// graceLiesBetween reports whether two records of a hole are a grace apart, and no step of their clock explains that.
// A clock that lagged and was set right may show no gain, so a peer's record of the event must be as old.
func (in *input) graceLiesBetween(first, last *timeline.Entry, held history.Place) bool {
	apart := timeOf(last).Sub(timeOf(first))
	if apart < holeGrace {
		return false
	}
	if gain, known := first.Log.ClockGain(first.Pos, last.Pos); known && apart-gain >= holeGrace {
		event, err := in.extent.Entry(held)
		if err == nil && last.Log.GivenBetween(last).Through.Sub(event.Log.GivenBetween(event).Through) >= holeGrace-clockSkew {
			return true
		}
	}
	age, err := scope.ProvedAge(first, last.Pos)
	return err == nil && age >= holeGrace
}

// lastMomentOf returns the record until which a life is known to have held its last state: its own last, or a resync in the same run.
func lastMomentOf(life *lineage.Life) history.Pos {
	log, next := life.Log, life.End+1
	runsAreMarked := len(log.Resumes) > 0 // they aren't where the host gives the positions
	if runsAreMarked && slices.Contains(log.Restores, next) && !slices.Contains(log.Resumes, next) {
		return next
	}
	return life.End
}
