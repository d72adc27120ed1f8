package roster

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A replica that moves has no writer until its next server has loaded the room. For those seconds it looks just like
// one that has gone on at a silent server.

// AllAreLoading reports whether at each of some places a run has opened, and has yet to say what it begins with, or has only just stopped.
func AllAreLoading(room *timeline.Room, places []source.Missing) bool {
	return !slices.ContainsFunc(places, func(m source.Missing) bool {
		l, err := room.Log(m.Replica)
		if err != nil || !l.Running || l.Tail != source.Live || m.From <= l.End {
			return true
		}
		return l.Idle >= scope.Grace && !slices.Contains(l.Unvouched, m.From)
	})
}

// AwaitsMember reports whether a running replica lists a member that has no writer, unless it has run without that one for longer than a loading takes.
func AwaitsMember(head source.Head, now time.Time) bool {
	isOld := func(t time.Time) bool { return !t.IsZero() && now.Sub(t) > scope.Grace }
	waking := slices.ContainsFunc(head.Logs, func(l source.Log) bool { return l.Running && !isOld(l.Opened) })
	settled := map[string]bool{}
	for _, l := range head.Logs {
		if l.Tail == source.Closed {
			settled[l.Replica] = !waking && isOld(l.Left)
		} else {
			settled[l.Replica] = !l.Inherited
		}
	}
	return ListsMember(head, func(member string) bool { return !settled[member] })
}

// IsBeingLoaded reports whether some logs are running, and none for longer than a loading takes.
func IsBeingLoaded(head source.Head, now time.Time) bool {
	running := slices.DeleteFunc(slices.Clone(head.Logs), func(l source.Log) bool { return !l.Running })
	return len(running) > 0 && !slices.ContainsFunc(running, func(l source.Log) bool { return now.Sub(l.Opened) > scope.Grace })
}

// ListsMember reports whether a running replica lists a member of some sort.
func ListsMember(head source.Head, is func(member string) bool) bool {
	return slices.ContainsFunc(head.Logs, func(l source.Log) bool {
		return l.Running && l.Tail == source.Live && slices.ContainsFunc(l.Members, is)
	})
}

// AllStayAt reports whether a head shows no replica in use that may hold a state from outside some lineages. Read has where each of those ends.
func AllStayAt(read map[string]history.Pos, head source.Head, now time.Time) bool {
	if AwaitsMember(head, now) || ListsMember(head, func(member string) bool { return read[member] == 0 }) {
		return false
	}
	return !slices.ContainsFunc(head.Logs, func(l source.Log) bool {
		pos, inUse := read[l.Replica]
		silent := l.Tail == source.Silent || l.Tail == source.Unreachable
		reloaded := len(l.Restores) > 0 && slices.Max(l.Restores) > pos
		loading := slices.Contains(l.Unvouched, l.End+1)
		return inUse && (silent || reloaded || loading)
	})
}
