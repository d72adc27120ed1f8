package verdict

import "fmt"

// unwatched says which replica in use has had no cut since a gap, or nothing. Most of its splits can't be seen.
func (x *extent) unwatched() string {
	for _, e := range x.ends {
		if log := e.life.Log; e.inUse && len(x.Room.Logs) > 1 && e.life.Root().FollowsGap() && (!ended(log) || log.End > log.Expired) {
			return fmt.Sprintf("replica %q can't be compared since a gap, until it logs a restore or a check with a cut", shorten(log.Replica))
		}
	}
	return ""
}
