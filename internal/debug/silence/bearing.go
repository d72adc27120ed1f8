package silence

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A missing run bears on an answer only if it lies in the range, and could change what is said. This file has those two tests.

// mayGoOn reports whether the range takes in whatever follows a log that has no writer.
func mayGoOn(x *scope.Extent, l *timeline.Log) bool { return x.IsOpen(l) && l.Unwritten() }

// takesIn reports whether a run just before a position would lie in a log's part of the range.
// A page has no parts: it has only its states' lineages, which their own content joins.
func (r *Review) takesIn(l *timeline.Log, part *scope.Part, pos history.Pos) (bool, error) {
	if part == nil {
		return false, nil
	}
	last := part.Last()
	if part.Open || !r.reachesUntil(l, part) {
		last++ // the next record lies outside, but such a run needn't
	}
	first, err := r.x.Bounds.First(l)
	return pos <= last && (first <= pos || r.beganInPause(l, pos)), err
}

// reachesUntil reports whether a log's part has all the events of a position that ends the range.
func (r *Review) reachesUntil(l *timeline.Log, part *scope.Part) bool {
	if r.q.Until.Replica == l.Replica {
		return true
	} else if r.x.Bounds.Events == nil {
		return false
	}
	cut, err := r.x.CutAt(l, part.Last())
	return err == nil && cut.Contains(r.x.Bounds.Events)
}

// beganInPause reports whether the range began before a log went on at a position, or was sealed there. A snapshot
// that lies before the range doesn't show that what is missing before it does, since it may be an old one.
func (r *Review) beganInPause(l *timeline.Log, pos history.Pos) bool {
	if r.q.Since.Replica == l.Replica {
		return false
	} else if pos > l.End {
		return l.Tail == source.Sealed && r.beganBy(l.Left)
	} else if r.q.Since.Replica == "" {
		return false
	} else if latest := l.GivenBy(pos); !latest.IsZero() && !r.beganBy(latest.Add(scope.ClockSkew)) { // an old room has thousands of such pauses
		return false
	}
	next, err := l.At(pos)
	return err == nil && r.beganBy(l.GivenBetween(next).Through)
}

// beganBy reports whether the range began at some time or before. The zero time is unknown.
func (r *Review) beganBy(moment time.Time) bool {
	isOlder := func(l *timeline.Log, pos history.Pos) bool {
		record, err := l.At(pos)
		return err == nil && !l.GivenBetween(record).From.After(moment)
	}
	since := r.q.Since
	switch {
	case moment.IsZero():
		return false
	case since.IsZero():
		return moment.After(r.x.Room.Retained) || slices.ContainsFunc(r.x.Logs, func(l *timeline.Log) bool { return isOlder(l, l.Expired+1) })
	case since.Replica == "":
		return !since.Time.After(moment)
	}
	owner, err := r.x.Room.Log(since.Replica)
	return err == nil && isOlder(owner, since.Pos)
}

// endsAfter reports whether a range that is no page's may reach past some time.
func (r *Review) endsAfter(moment time.Time) bool {
	moment = moment.Add(-scope.ClockSkew)
	return slices.ContainsFunc(r.x.Logs, func(l *timeline.Log) bool {
		if r.x.IsOpen(l) {
			return true
		}
		last, err := l.At(r.x.Parts[l].Last())
		return r.q.Until.Time.After(moment) || err == nil && l.GivenBetween(last).Through.After(moment)
	})
}

// mayChangeAfter reports whether a run just after a position could change the answer: any agreement, or a split whose ancestors the log lacks there.
func (r *Review) mayChangeAfter(l *timeline.Log, pos history.Pos) bool {
	c := r.claim.Culprit
	if c == nil {
		return true
	} else if at := c.Positions[l.Replica]; r.q.AnySplit || 0 < at && at <= pos {
		return false
	}
	shown := c.ShownAt()
	past, err := r.x.Bounds.CutAt(shown.Replica, max(shown.Pos, 1)-1)
	had, hadErr := r.x.CutAt(l, pos)
	return err != nil || hadErr != nil || !had.Contains(past)
}

// mayChangeInPause is mayChangeAfter for a run that a later one follows at a position. That may also undo the lasting split.
func (r *Review) mayChangeInPause(l *timeline.Log, pos history.Pos) bool {
	return r.claim.Culprit == nil || r.mayUndo(l, pos, r.claim.Culprit) || r.mayUndo(l, pos, r.claim.Lasting)
}

// mayUndo reports whether a run just before a position may explain a culprit, or go wrong before it.
func (r *Review) mayUndo(l *timeline.Log, pos history.Pos, c *report.Culprit) bool {
	if c == nil || r.q.AnySplit && c.Replica != l.Replica {
		return false
	} else if at, applied := c.Positions[l.Replica]; applied && at < pos {
		return false
	}
	at := c.Positions[c.Replica]
	if c.Kind != report.Misapplied || at == 0 { // any other kind rests on the records before it
		return true
	}
	past, err := r.x.Bounds.CutAt(c.Replica, at)
	had, hadErr := r.x.CutAt(l, pos-1)
	return err != nil || hadErr != nil || !had.Contains(past)
}

// mayPrecedeCulprit reports whether a lineage may yet go wrong on an event before the culprit.
func (r *Review) mayPrecedeCulprit(e roster.End) bool {
	c, behind, cut := r.claim.Culprit, r.claim.BehindOf(e.Replica()), r.cuts[e.Place()]
	switch {
	case c == nil || behind == nil || r.q.AnySplit:
		return false
	case cut == nil:
		return true
	case c.ID == nil:
		shown := c.ShownAt()
		past, err := r.x.Bounds.CutAt(shown.Replica, shown.Pos)
		return err != nil || shown.Pos == 0 || !cut.Contains(past)
	}
	return behind.First != *c.ID && !cut.Has(cut.Origins().Dot(*c.ID))
}

// lacksEvents reports whether a log may end short of one that is compared.
func (r *Review) lacksEvents(l *timeline.Log) bool {
	own, err := r.x.CutAt(l, l.End)
	return err != nil || slices.ContainsFunc(r.x.Logs, func(peer *timeline.Log) bool {
		cut, err := r.x.CutAt(peer, max(r.x.Stop(peer), peer.Expired))
		return err != nil || !own.Contains(cut)
	})
}
