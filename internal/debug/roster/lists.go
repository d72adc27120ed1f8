package roster

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// Lists are weighed in two ways. For who is in use, the latest are those of the logs that have gone furthest, since
// a replica that left long ago still lists its peers of then. For who ran on unheard, they are put in order by time.

// listing is what the other replicas' latest lists say of one.
type listing uint8

const (
	unsaid listing = iota // no other has a list that counts
	listed
	dropped
)

// lists is the last list of each log.
type lists struct {
	x       *scope.Extent
	listers []*lineage.Life // the last life of each log that has a list
	running []*lineage.Life // those of listers whose logs run
	// agree says that each list names just the compared replicas, so that their order doesn't matter.
	agree bool
	// latest has those of listers whose lists count, the furthest first. It is empty if they agree.
	latest []*lineage.Life
}

func readLists(x *scope.Extent) (*lists, error) {
	all := &lists{x: x, agree: true}
	lasts := make([]*lineage.Life, 0, len(x.Room.Logs))
	for _, l := range x.Room.Logs {
		lives := x.Forest.In(l)
		if len(lives) == 0 {
			continue
		}
		last := lives[len(lives)-1]
		if lasts = append(lasts, last); len(l.Members) == 0 {
			continue
		}
		if all.listers = append(all.listers, last); l.Running {
			all.running = append(all.running, last)
		}
		all.agree = all.agree && slices.Equal(slices.Sorted(slices.Values(l.Members)), x.Replicas)
	}
	if all.agree {
		return all, nil
	}
	if err := lineage.MeasureAll(lasts); err != nil {
		return nil, err
	}
	all.findLatest()
	return all, nil
}

// findLatest leaves out the list of a log that has ended in a move, by the word of another that has gone as far and hasn't.
func (all *lists) findLatest() {
	var moved, unmoved []*lineage.Life
	for _, life := range all.listers {
		if life.Log.Ended() && slices.ContainsFunc(life.Copies, (*lineage.Life).TakesOver) {
			moved = append(moved, life)
		} else {
			unmoved = append(unmoved, life)
		}
	}
	slices.SortFunc(unmoved, furthestFirst)
	moved = slices.DeleteFunc(moved, func(life *lineage.Life) bool {
		i := slices.IndexFunc(unmoved, func(other *lineage.Life) bool { return !slices.Contains(other.Log.Members, life.Log.Replica) })
		return i >= 0 && unmoved[i].Reach >= life.Reach
	})
	all.latest = slices.Concat(unmoved, moved)
	slices.SortFunc(all.latest, furthestFirst)
}

func furthestFirst(a, b *lineage.Life) int { return cmp.Compare(b.Reach, a.Reach) }

// of returns what the others say of a log's replica, for a range that stops at some position of it.
func (all *lists) of(l *timeline.Log, stop history.Pos) listing {
	if all.agree {
		if slices.ContainsFunc(all.listers, func(other *lineage.Life) bool { return other.Log != l }) {
			return listed
		}
		return unsaid
	}
	lives := all.x.Forest.In(l)
	if stop == l.End && all.isOutlived(lives[len(lives)-1]) {
		return dropped
	}
	word, furthest := unsaid, uint64(0)
	for _, other := range all.latest {
		if word != unsaid && other.Reach < furthest {
			break
		}
		switch {
		case other.Log == l:
		case slices.Contains(other.Log.Members, l.Replica):
			return listed
		default:
			word, furthest = dropped, other.Reach
		}
	}
	leftAfterRange := stop < l.End
	// The others may have ended before they could hear of it.
	joinedLast := lives[0].Size >= furthest && slices.Contains(l.Members, l.Replica)
	if word == dropped && (leftAfterRange || joinedLast && !all.sawItLeave(l)) {
		return listed
	}
	return word
}

// sawItLeave reports whether a log has no writer, and a running one has listed its replica and dropped it since it last opened.
func (all *lists) sawItLeave(l *timeline.Log) bool {
	return l.Unwritten() && slices.ContainsFunc(all.running, func(other *lineage.Life) bool {
		return other.Log.Dropped[l.Replica].At.After(l.Opened)
	})
}

// isOutlived reports whether a log has no writer, no running replica lists it, and two with lists have gone as far.
// Theirs are then the latest lists, also in a room that has had no event since.
func (all *lists) isOutlived(life *lineage.Life) bool {
	successors := 0
	for _, other := range all.running {
		switch {
		case slices.Contains(other.Log.Members, life.Log.Replica):
			return false
		case other.Reach >= life.Reach:
			successors++
		}
	}
	return life.Log.Unwritten() && successors >= 2
}

// StaysListed reports whether the others' latest lists still have a log's replica, wherever the range ends.
func (r *Roster) StaysListed(l *timeline.Log) (bool, error) {
	all, err := r.lists()
	if err != nil {
		return false, err
	}
	return all.of(l, l.End) == listed && slices.Contains(r.x.Room.Members, l.Replica), nil
}

// ListerOf returns a compared log that lists a replica as a member, and runs, or went on without that one. By its
// word the replica ran too, whatever its own log says. With no such log it returns nil.
func (r *Roster) ListerOf(replica string) *timeline.Log {
	for _, peer := range r.listers()[replica] {
		if peer.Running || r.outlasted(peer, replica) && !r.droppedSince(peer, replica) {
			return peer
		}
	}
	return nil
}

func byMember(logs []*timeline.Log) map[string][]*timeline.Log {
	listers := make(map[string][]*timeline.Log, len(logs))
	for _, l := range logs {
		for _, member := range l.Members {
			listers[member] = append(listers[member], l)
		}
	}
	return listers
}

// outlasted reports whether a log still gained events over a grace after a replica's last writer had left.
func (r *Roster) outlasted(l *timeline.Log, replica string) bool {
	other, err := r.x.Room.Log(replica)
	if err != nil || other.Left.IsZero() || l.Given.Sub(other.Left) <= scope.Grace {
		return false
	}
	gained := l.TimeOfLast(r.mayBringEvents)
	if l.Opened.After(other.Left) && gained.Sub(other.Time).Abs() <= scope.Grace { // the two ended together, and were imported apart
		return false
	}
	return l.Given.Add(gained.Sub(l.Time)).Sub(other.Left) > scope.Grace
}

// mayBringEvents reports whether a record is an event, or a restore that may have brought some.
func (r *Roster) mayBringEvents(record *timeline.Entry) bool {
	if record.Kind != history.Restore {
		return record.Kind == history.Event
	}
	before, err := r.x.CutAt(record.Log, record.Pos-1)
	after, afterErr := r.x.CutAt(record.Log, record.Pos)
	return err != nil || afterErr != nil || !before.Contains(after)
}

// droppedSince reports whether a later list than a log's has neither its replica nor another. Both have then left.
// A list is also later if it names a replica which that log's lacks, and which has outlasted it.
func (r *Roster) droppedSince(l *timeline.Log, replica string) bool {
	isNews := func(member string) bool {
		log, err := r.x.Room.Log(member)
		return err == nil && log.Outlasts(&l.Log) && !slices.Contains(l.Members, member)
	}
	return slices.ContainsFunc(r.x.Room.Logs, func(later *timeline.Log) bool {
		return later.HasDropped(&l.Log, replica) || later.Omits(&l.Log, replica) && slices.ContainsFunc(later.Members, isNews)
	})
}

// listedInstead reports whether a log that has outlasted another lists an heir and not that one, and no peer's list says that it runs.
func (r *Roster) listedInstead(heir string, l *timeline.Log) bool {
	return slices.ContainsFunc(r.x.Room.Logs, func(peer *timeline.Log) bool {
		return peer.Omits(&l.Log, l.Replica) && slices.Contains(peer.Members, heir)
	}) && r.ListerOf(l.Replica) == nil
}

// WasListedAt reports whether a lineage is its replica's last, and that was still a member at some records of others.
// Each of their logs that has a list must say so, and one must have.
func (r *Roster) WasListedAt(e End, records []history.Place) (listed bool) {
	if e.Life.Next() != nil {
		return false
	}
	for _, at := range records {
		switch peer := r.x.Forest.At(at); {
		case peer == nil || peer.Through(at.Pos, e.Place()): // the replica has gone on there
			return false
		case len(peer.Log.Members) == 0:
		case !peer.Log.ListedSince(at.Pos, e.Replica()):
			return false
		default:
			listed = true
		}
	}
	return listed
}
