package roster

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file has what the way a log ended says by itself, with no list of members.

// inFlight is how long an event may take to reach a replica, with room for clocks that differ.
const inFlight = time.Minute

// LeftBeforeItLagged reports whether a replica that lacks an event has only left the room: its log was sealed or has expired, or
// it checked its state and closed that before the event was overdue. Since is when another first applied the event.
func LeftBeforeItLagged(l *timeline.Log, since time.Time) (bool, error) {
	switch {
	case l.Tail == source.Sealed || l.HasDeparted():
		return true, nil
	case l.Tail != source.Closed || l.End <= l.Expired:
		return false, nil
	}
	last, err := l.At(l.End)
	return err == nil && last.Kind == history.Check && time.Unix(0, last.Time).Before(since.Add(inFlight)), err
}

// HasOutlivedItsEvents reports whether a closed log has only checks left. It has left the room, like one that has expired whole.
func HasOutlivedItsEvents(l *timeline.Log) bool {
	return l.Tail == source.Closed && HasNothingToCompare(l)
}

// IsGone reports whether a log has ended, and has either expired whole or a restore that names its last record.
// That holds also past a gap, where no cut links the two.
func (r *Roster) IsGone(l *timeline.Log) bool {
	return l.Ended() && (l.End <= l.Expired || r.isNamedAsASource(l))
}

func (r *Roster) isNamedAsASource(l *timeline.Log) bool {
	return slices.ContainsFunc(r.x.Forest.Lives, func(next *lineage.Life) bool { return next.From == history.Place{Replica: l.Replica, Pos: l.End} })
}

// MayMoveNext reports whether a closed log may be about to go on at another server: it closed with a check, or only just.
// Where recorders write to the source, no clock of theirs can say how long ago that was.
func MayMoveNext(l *timeline.Log, hasRecorders bool, now time.Time) (bool, error) {
	if l.Tail != source.Closed || l.End <= l.Expired {
		return false, nil
	}
	last, err := l.At(l.End)
	if err != nil {
		return false, err
	}
	return hasRecorders || last.Kind == history.Check || now.Sub(time.Unix(0, last.Time)).Abs() < scope.Grace, nil
}

// HasUnrecorded reports whether some log has expired whole, or a member has no record. That replica may hold any state. A page asks about neither.
func (r *Roster) HasUnrecorded() bool {
	room := r.x.Room
	expired := func(l *timeline.Log) bool { return l.End > 0 && l.End <= l.Expired }
	unrecorded := func(member string) bool { l, err := room.Log(member); return err != nil || l.End == 0 }
	return !r.x.IsPage && (slices.ContainsFunc(room.Logs, expired) || slices.ContainsFunc(room.Members, unrecorded))
}
