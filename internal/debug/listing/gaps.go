package listing

import (
	"fmt"

	"example.com/splitpoint/internal/debug/facts"
)

// Unwatched says which replica in use has had no cut since a gap, or nothing. Most of its splits can't be seen.
func Unwatched(x *facts.Extent) string {
	for _, e := range x.Ends {
		log := e.Life.Log
		if !e.InUse || len(x.Room.Logs) < 2 || !e.Life.Root().FollowsGap() {
			continue
		}
		if !x.Roster.IsGone(log) {
			return fmt.Sprintf("replica %q can't be compared since a gap, until it logs a restore or a check with a cut", shorten(log.Replica))
		}
	}
	return ""
}
