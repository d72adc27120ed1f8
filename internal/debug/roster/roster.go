// Package roster says what became of each replica of a room: it stays, it has left, or nothing proves either.
// No other package works that out from closes, lists of members, restores or origins.
//
// A log that ends says little by itself, since a replica closes its log both when it leaves and when it moves to
// another server. Each file weighs one kind of evidence:
//
//	lists.go     What the other replicas' `members` lines say of it.
//	ends.go      Its Standing at the end of a range, from those lines, its writer's vouch and the restores that follow it.
//	closes.go    What the way its log ended says by itself: a seal, a last check, or expiry.
//	expired.go   Whether it may be in use though nothing is left of its log.
//	bounds.go    How --until changes that, for a replica that may have left only after the bound.
//	heirs.go     Who may have gone on from its last state, under another name.
//	origins.go   Whether its own events show that it ran on where its log doesn't.
//	loading.go   Whether it may only be between two servers just now.
//
// The package reads records, but never waits, reads the clock or asks a recorder. Its values are read-only.
package roster

import (
	"slices"
	"sync"

	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// Roster is the replicas of a room, as one question's extent shows them.
type Roster struct {
	x     *scope.Extent
	lists func() (*lists, error) // read only if they are asked for
	// listers has, by replica, the compared logs that list it.
	listers func() map[string][]*timeline.Log
}

// New reads nothing yet.
func New(x *scope.Extent) *Roster {
	return &Roster{
		x:       x,
		lists:   sync.OnceValues(func() (*lists, error) { return readLists(x) }),
		listers: sync.OnceValue(func() map[string][]*timeline.Log { return byMember(x.Logs) }),
	}
}

// Present lists a room's replicas, in order. It returns apart the logs that ended, and have
// since expired whole, if two other replicas remain. Such a one has nothing in any range.
func Present(room *timeline.Room) (replicas []string, departed []*timeline.Log) {
	replicas = make([]string, 0, len(room.Logs)+len(room.Members))
	hasDeparted := map[string]bool{}
	for _, l := range room.Logs {
		replicas = append(replicas, l.Replica)
		if l.HasDeparted() {
			departed, hasDeparted[l.Replica] = append(departed, l), true
		}
	}
	for _, member := range room.Members {
		if room.Find(member) == nil {
			replicas = append(replicas, member)
		}
	}
	slices.Sort(replicas)
	replicas = slices.Compact(replicas)
	if len(departed) == 0 || len(replicas)-len(departed) < 2 {
		return replicas, nil
	}
	return slices.DeleteFunc(replicas, func(replica string) bool { return hasDeparted[replica] }), departed
}
