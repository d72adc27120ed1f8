package verdict

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// A replica that moves has no writer until its next server has loaded the room. For those seconds it looks just like
// one that has gone on at a silent server.

// mayBeMoving reports whether a split was refused for a run that no node knows, while a member is between servers.
// An agreement past a close is refused at once, and waits only for the runs that have opened.
func (in *inquiry) mayBeMoving(outcome error) bool {
	refused, is := errors.AsType[*refusal](outcome)
	switch {
	case !is || refused.reason != source.Unflushed || len(refused.missing) == 0:
		return false
	case in.extent.allAreLoading(refused.missing):
		return true
	case refused.suspect == nil && in.Until.IsZero():
		return false
	case awaitsMember(in.extent.Room.Head()):
		return true
	}
	head, err := in.src.Head(in.ctx, in.Room) // the roll call may have seen a later move
	return err == nil && awaitsMember(head)
}

// allAreLoading reports whether at each of some places a run has opened, and has yet to say what it begins with, or has only just stopped.
func (x *extent) allAreLoading(places []source.Missing) bool {
	return !slices.ContainsFunc(places, func(m source.Missing) bool {
		l, err := x.Log(m.Replica)
		return err != nil || !l.Running || l.Tail != source.Live || m.From <= l.End || l.Idle >= scope.Grace && !slices.Contains(l.Unvouched, m.From)
	})
}

// awaitsMember reports whether a running replica lists a member that has no writer, unless it has run without that one for longer than a loading takes.
func awaitsMember(head source.Head) bool {
	isOld := func(t time.Time) bool { return !t.IsZero() && time.Since(t) > scope.Grace }
	waking := slices.ContainsFunc(head.Logs, func(l source.Log) bool { return l.Running && !isOld(l.Opened) })
	settled := map[string]bool{}
	for _, l := range head.Logs {
		if l.Tail == source.Closed {
			settled[l.Replica] = !waking && isOld(l.Left)
		} else {
			settled[l.Replica] = !l.Inherited
		}
	}
	return listsMember(head, func(member string) bool { return !settled[member] })
}

// listsMember reports whether a running replica lists a member of some sort.
func listsMember(head source.Head, is func(member string) bool) bool {
	return slices.ContainsFunc(head.Logs, func(l source.Log) bool { return l.Running && isLive(l) && slices.ContainsFunc(l.Members, is) })
}
