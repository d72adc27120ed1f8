package silence

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Hole is an event that a lineage has gone on without. If an unheard run applied it, it only came late.
type Hole struct {
	Event history.Dot
	// Shown is that lineage's record which shows the hole, and Held another's which has the event.
	Shown, Held history.Place

	arrived map[string]*history.Cut // as in Compared
}

// hasSinceComeTo reports whether a log has applied the event past its last record at hand.
func (h Hole) hasSinceComeTo(log *timeline.Log) bool {
	came := h.arrived[log.Replica]
	return came != nil && came.Has(h.Event)
}

// IsYoung reports whether a hole had yet to last when its records ended. That hints at a late parent.
func (h Hole) IsYoung(forest *lineage.Forest) bool {
	life := forest.At(h.Shown)
	return life == nil || !h.lasted(forest, life, h.Shown.Pos)
}

// refusingHole is the least silence that keeps a hole from being called a skip. An old one would be named in a live log too.
func refusingHole(room *timeline.Room, young bool) source.Silence {
	if young {
		return source.SomeSilent
	}
	return room.RefusingUntraced()
}

// lasted reports whether a life, or one that goes on from it, has lacked the event for the grace by its own records or until its close, or does under a running writer.
func (h Hole) lasted(forest *lineage.Forest, life *lineage.Life, from history.Pos) bool {
	log := life.Log
	first, err := log.At(from)
	last, lastErr := log.At(lastMomentOf(life))
	held, heldErr := life.Last()
	if cmp.Or(err, lastErr, heldErr) != nil || held.Cut.Has(h.Event) {
		return false
	}
	stillWritten := life.End == log.End && log.Running && !h.hasSinceComeTo(log) && !slices.Contains(log.Unproved, life.End+1)
	heldOpen := first.Kind != history.Check && log.IdleAfter(life.End) >= scope.Grace // so it was a skip under a running writer
	if stillWritten || heldOpen || scope.GraceLiesBetween(first, last, forest, h.Event, h.Held) {
		return !slices.ContainsFunc(log.Unproved, func(pos history.Pos) bool { return from < pos && pos <= life.End })
	}
	return slices.ContainsFunc(life.Copies, func(next *lineage.Life) bool { return next.From.Pos >= from && h.lasted(forest, next, next.Base) })
}

// closedIn returns the logs with no writer that end without the event, in a life or in one that goes on from it.
func (h Hole) closedIn(life *lineage.Life, from history.Pos) (closed []*timeline.Log) {
	if life == nil {
		return nil
	}
	lacks := func(progress *history.Progress, err error) bool { return err != nil || !progress.Cut.Has(h.Event) }
	if life.End == life.Log.End && life.Log.Unwritten() && lacks(life.Last()) {
		closed = append(closed, life.Log)
	}
	for _, next := range life.Copies {
		if next.From.Pos >= from && lacks(next.First()) {
			closed = append(closed, h.closedIn(next, next.Base)...)
		}
	}
	return closed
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

// MayBeFilledPast reports whether an unheard run may have applied the event just past a place to which a sweeper has followed the
// hole's lineage, and how much silence then holds the skip back. A query knows where its logs end, and asks behindSkip.
func (h Hole) MayBeFilledPast(end history.Place, forest *lineage.Forest, members *roster.Roster) (bool, source.Silence) {
	young := h.IsYoung(forest)
	refusing := refusingHole(forest.Room, young)
	log, err := forest.Log(end.Replica)
	if err != nil {
		return false, refusing
	}
	mayGoOn := log.Unwritten() && end.Pos == log.End
	if mayGoOn && young && members.ListerOf(end.Replica) != nil { // as in Review.Traced
		refusing = source.AllHeard
	}
	return mayGoOn || slices.Contains(log.Unproved, end.Pos+1), refusing
}

// MayBeFilledByLostRun is MayBeFilledPast for the runs that are written off. The place is in a joiner's log, if that inherited the hole.
func (h Hole) MayBeFilledByLostRun(end history.Place, forest *lineage.Forest) bool {
	mayHaveGoneOn := LostRunAt(forest.Room, end.Replica, end.Pos+1) != nil && h.IsYoung(forest)
	return mayHaveGoneOn || h.LostRun(forest) != nil
}
