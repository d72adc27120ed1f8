package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A replica's last lineage is in use if its log is open and its own writer vouches for it, or if the logs
// that have gone furthest list it in their `members` lines. With no such lines, it is in use unless a restore
// continues from its last record. The lines have no time, so under `--until` a replica also counts if it
// moved after the bound, or has all the events through it and no successor yet. If it moved to a replica that
// isn't named, its split has healed only if it has there too.

// members returns a test of whether the other replicas' latest members lines list one, and of whether they say.
// The latest are those of the logs that have gone furthest, since a replica that left long ago still lists its peers of then.
func (x *extent) members() (func(*comparedLog) (listed, said bool), error) {
	type line struct {
		log   *timeline.Log
		reach uint64
	}
	var lines []line
	var lasts []*lineage.Life
	differ := false
	for _, l := range x.Room.Logs {
		if lives := x.Of(l.Replica); len(lives) > 0 {
			lasts = append(lasts, lives[len(lives)-1])
			if !differ && len(l.Members) > 0 {
				differ = !slices.Equal(slices.Sorted(slices.Values(l.Members)), x.replicas)
			}
		}
	}
	if !differ {
		return func(l *comparedLog) (bool, bool) {
			return true, slices.ContainsFunc(lasts, func(life *lineage.Life) bool { return life.Log != l.Log && len(life.Log.Members) > 0 })
		}, nil
	}
	err := each(lasts, (*lineage.Life).Measure)
	for _, life := range lasts {
		if len(life.Log.Members) > 0 && !hasLeft(life, lasts) {
			lines = append(lines, line{life.Log, life.Reach})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(b.reach, a.reach) })
	return func(l *comparedLog) (listed, said bool) {
		lives := x.Of(l.Replica)
		if l.stop == l.End && isOutlived(lives[len(lives)-1], lasts) {
			return false, true
		}
		var furthest uint64
		for _, line := range lines {
			if said && line.reach < furthest {
				break
			} else if line.log != l.Log {
				listed, said, furthest = listed || slices.Contains(line.log.Members, l.Replica), true, line.reach
			}
		}
		if listed || l.stop < l.End {
			return true, said
		}
		// The others may have ended before they could hear of it.
		return lives[0].Size >= furthest && slices.Contains(l.Members, l.Replica), said
	}, err
}

// isOutlived reports whether a log has no writer, no running replica lists it, and two with lists have gone as far.
// Theirs are then the latest lines, also in a room that has had no event since.
func isOutlived(life *lineage.Life, lasts []*lineage.Life) bool {
	successors := 0
	for _, other := range lasts {
		switch {
		case !other.Log.Running || len(other.Log.Members) == 0:
		case slices.Contains(other.Log.Members, life.Log.Replica):
			return false
		case other.Reach >= life.Reach:
			successors++
		}
	}
	return life.Log.Unwritten() && successors >= 2
}

// hasLeft reports whether a log has ended in a move, by the word of another that has gone as far and hasn't.
func hasLeft(life *lineage.Life, lasts []*lineage.Life) bool {
	moved := func(life *lineage.Life) bool {
		return ended(life.Log) && slices.ContainsFunc(life.Copies, (*lineage.Life).TakesOver)
	}
	return moved(life) && slices.ContainsFunc(lasts, func(other *lineage.Life) bool {
		return other.Reach >= life.Reach && len(other.Log.Members) > 0 && !slices.Contains(other.Log.Members, life.Log.Replica) && !moved(other)
	})
}
