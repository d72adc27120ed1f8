package listing

import (
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
)

// Unwatched says which replica in use has had no cut since a gap, or nothing. Most of its splits can't be seen.
func Unwatched(x *facts.Extent) string {
	for _, e := range x.Ends {
		log := e.Life.Log
		if !e.InUse || len(x.Room.Logs) < 2 || !e.Life.Root().FollowsGap() {
			continue
		}
		movedTo := func(next *lineage.Life) bool { return next.From == e.Life.Place(log.End) }
		if !log.Ended() || log.End > log.Expired && !slices.ContainsFunc(x.Lives, movedTo) {
			return fmt.Sprintf("replica %q can't be compared since a gap, until it logs a restore or a check with a cut", shorten(log.Replica))
		}
	}
	return ""
}
