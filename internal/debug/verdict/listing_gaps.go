package verdict

import (
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/lineage"
)

// unwatched says which replica in use has had no cut since a gap, or nothing. Most of its splits can't be seen.
func (x *extent) unwatched() string {
	for _, e := range x.ends {
		log := e.life.Log
		if !e.inUse || len(x.Room.Logs) < 2 || !e.life.Root().FollowsGap() {
			continue
		}
		movedTo := func(next *lineage.Life) bool { return next.From == e.life.Place(log.End) }
		if !log.Ended() || log.End > log.Expired && !slices.ContainsFunc(x.Lives, movedTo) {
			return fmt.Sprintf("replica %q can't be compared since a gap, until it logs a restore or a check with a cut", shorten(log.Replica))
		}
	}
	return ""
}
