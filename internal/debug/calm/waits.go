package calm

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// An event that some log lacks can't be compared there. If that lasts, a visit must look: the pass can judge two
// logs that never meet. But most such logs are only behind, as when their recorder is silent, and hide nothing.
const (
	// levelFor is how much longer a log is waited for that is only behind. It must leave a visit time to list it as that.
	levelFor = time.Minute
	// excusedFor is how long the events are kept that an excused log lacks, in case it comes back.
	excusedFor = 2 * time.Minute
)

// Lack says since when a log has lacked some event.
type Lack struct {
	history.Place // its last record that the room has taken
	Since         time.Time
}

// AppendLacks appends one for each log that is waited for.
func (r *Room) AppendLacks(lacks []Lack) []Lack {
	for _, l := range r.lanes {
		if since := r.lacksSince(l); !since.IsZero() && !l.excused {
			lacks = append(lacks, Lack{history.Place{Replica: l.replica, Pos: l.pos}, since})
		}
	}
	return lacks
}

// WaitsSince is from when to count the wait of the oldest thing that has yet to be compared on every log, or zero. It may lie ahead.
func (r *Room) WaitsSince() time.Time {
	since := r.strangers
	note := func(t time.Time) {
		if !t.IsZero() && (since.IsZero() || t.Before(since)) {
			since = t
		}
	}
	if len(r.held) > 0 {
		note(r.held[0].At)
	}
	for _, l := range r.lanes {
		switch lacked := r.lacksSince(l); {
		case lacked.IsZero() || l.excused:
		case l.level:
			note(lacked.Add(levelFor))
		default:
			note(lacked)
		}
	}
	return since
}

func (r *Room) lacksSince(l *lane) time.Time {
	if l.retired {
		return time.Time{}
	}
	switch first := r.firstLacked(l); {
	case l.lacks > 0:
		return r.seeded
	case first < len(r.events):
		return time.Unix(0, r.events[first].came)
	}
	return time.Time{}
}

// findLevel works out which logs are only behind. It needs the tables of the last block.
func (c *comparison) findLevel() {
	isCompared := func(l *lane) bool { return !l.retired && !l.stateless }
	for _, l := range c.lanes {
		isBehind := isCompared(l) && !c.warming && !l.cut.contains(c.known)
		l.level = isBehind && !slices.ContainsFunc(c.lanes, func(other *lane) bool { return other != l && isCompared(other) && c.areCrossed(l, other) })
	}
}

// areCrossed reports whether, on some key, neither of two logs has been where the other is.
func (c *comparison) areCrossed(x, y *lane) bool {
	xs, ys := c.sumsOf(x), c.sumsOf(y)
	hasBeenAt := func(l *lane, key int, events tally) bool {
		number, isShown := c.pointIndex.find(c.keyIndex.hashes[key] + events.sum)
		return isShown && c.points[number].shownBy&l.bit != 0
	}
	for key := wholeState + 1; key < len(xs); key++ {
		if xs[key].sum != ys[key].sum && !hasBeenAt(y, key, xs[key]) && !hasBeenAt(x, key, ys[key]) {
			return true
		}
	}
	return false
}

// giveBit gives a lane its place in point.shownBy, if one is free. Those of retired lanes are.
func (r *Room) giveBit(l *lane) {
	var taken uint32
	for _, other := range r.lanes {
		if other.retired {
			other.bit = 0
		}
		taken |= other.bit
	}
	l.bit = ^taken & (taken + 1)
	for i := range r.points {
		r.points[i].shownBy &^= l.bit
	}
}

// Excuse ends the wait for the logs that have been still, and have lacked some event, since before a time.
// It is for when a visit has since found the room clear, as far as it has read. A log is still waited for
// if that visit has found more of it, or has listed it as behind.
func (r *Room) Excuse(before time.Time, read []history.Place, behind []string) {
	for _, end := range read {
		l := r.laneOf(end.Replica)
		if l == nil || l.pos != end.Pos || !l.heard.Before(before) || slices.Contains(behind, l.replica) {
			continue
		}
		if since := r.lacksSince(l); !since.IsZero() && since.Before(before) {
			l.excused = true
		}
	}
}

// WaitsFor reports whether WaitsSince would tell if some logs stayed behind.
func (r *Room) WaitsFor(replicas []string) bool {
	return !slices.ContainsFunc(replicas, func(replica string) bool {
		l := r.laneOf(replica)
		return l == nil || l.stateless || l.retired || l.excused
	})
}

// noteClosed takes the ends of some closed logs.
func (r *Room) noteClosed(ends []history.Place) {
	for _, end := range ends {
		if l := r.laneOf(end.Replica); l != nil && l.pos == end.Pos {
			l.closed = true
		}
	}
}

// retire lets go of the logs that have moved as the guide says, and of the excused that won't come back, or not before some time.
func (r *Room) retire(lackedBefore time.Time) {
	for _, l := range r.lanes {
		hasMoved := l.closed && l.checked && l.continued
		isGone := l.excused && (l.closed || l.stateless || l.lacks > 0 || r.lacksSince(l).Before(lackedBefore))
		l.retired = l.retired || hasMoved || isGone
	}
}

// HasAllOf reports whether a head shows no record but those that the room has taken, and nothing else for a visit to see to.
func (r *Room) HasAllOf(head source.Head) bool {
	for _, log := range head.Logs {
		l := r.laneOf(log.Replica)
		isWhole := len(log.Missing) == 0 && log.Expired == 0 && log.Tail != source.Sealed
		if l == nil && log.End == 0 && isWhole {
			continue
		} else if l == nil || l.pos != log.End || l.chain != log.Chain || !isWhole {
			return false
		}
		l.closed = log.Tail == source.Closed
	}
	r.retire(time.Time{})
	return !r.warming
}
