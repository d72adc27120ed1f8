package roster

import (
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// Origins tells from the events in a range when their makers ran. An origin is a replica's own if it has
// its name, and the log has events of it. The replica then ran for as long as it made them.
type Origins struct {
	roster *Roster
	// newest has, by origin, its last event of the range in the compared lineages.
	newest func() (map[string]heldEvent, error)
	// renamed has the replicas from whose last record another log goes on, which may have kept the origin.
	renamed func() map[string]bool
}

// heldEvent is an event, with a lineage that has it.
type heldEvent struct {
	dot    history.Dot
	holder End
	cut    *history.Cut // the holder's; nil if there is no such event
}

// Origins returns those of some compared lineages, and reads nothing yet.
func (r *Roster) Origins(ends []End) *Origins {
	return &Origins{
		roster:  r,
		newest:  sync.OnceValues(func() (map[string]heldEvent, error) { return r.newestEvents(ends) }),
		renamed: sync.OnceValue(func() map[string]bool { return renamed(ends) }),
	}
}

func (r *Roster) newestEvents(ends []End) (map[string]heldEvent, error) {
	tops := map[uint32]heldEvent{}
	for _, e := range ends {
		if e.Continued && !e.InUse || e.Pos <= e.Life.Base {
			continue
		}
		cut, err := r.x.CutAt(e.Life.Log, e.Pos)
		if err != nil {
			return nil, err
		}
		inRange := cut
		if until := r.x.Bounds.Events; until != nil { // a peer may have applied later events before the last of the range
			inRange = cut.Intersect(until)
		}
		for top := range inRange.Tops() {
			if top.Seq > tops[top.Origin].dot.Seq {
				tops[top.Origin] = heldEvent{top, e, cut}
			}
		}
	}
	byOrigin := map[string]heldEvent{}
	for _, top := range tops {
		byOrigin[r.x.Room.Origins.ID(top.dot).Origin] = top
	}
	return byOrigin, nil
}

// recordOf returns the holder's first record of some event, or nil if that is from before its records.
func (h heldEvent) recordOf(dot history.Dot) (*timeline.Entry, error) {
	only := history.NewCut(h.cut.Origins())
	only.Add(dot)
	return h.holder.Life.FirstOf(h.holder.Pos, h.cut, only)
}

func renamed(ends []End) map[string]bool {
	replicas := map[string]bool{}
	for _, e := range ends {
		if e.Pos == e.Life.Log.End {
			replicas[e.Replica()] = e.Continued && !e.InUse && !onlyViewersLoaded(e.Life)
		}
	}
	return replicas
}

// onlyViewersLoaded reports whether each log that seems to go on from a life's end names no source, and ran beside it.
func onlyViewersLoaded(life *lineage.Life) bool {
	heirs := slices.DeleteFunc(slices.Clone(life.Copies), func(next *lineage.Life) bool { return !next.TakesOver() })
	return len(heirs) > 0 && !slices.ContainsFunc(heirs, func(next *lineage.Life) bool { return !next.Inferred || !openedBeside(next.Log, life.Log) })
}

// openedBeside reports whether the nodes saw a log open before another's writer left.
func openedBeside(l, other *timeline.Log) bool {
	return !l.Opened.IsZero() && l.Opened.Before(other.Left)
}

// RanPastEnd reports whether the range holds an event that a replica made after its log's end, and that no heir can have made.
func (o *Origins) RanPastEnd(l *timeline.Log) (bool, error) {
	if o.renamed()[l.Replica] || l.End <= l.Expired {
		return false, nil
	}
	byOrigin, err := o.newest()
	if err != nil {
		return false, err
	}
	wentOn, err := o.wentOnTo(l, byOrigin[l.Replica])
	return err == nil && wentOn && !o.mayHaveHandedOver(l, l.End, byOrigin), err
}

// wentOnTo reports whether an event of a replica's name lies in the range, and was made after its log's end.
func (o *Origins) wentOnTo(l *timeline.Log, newest heldEvent) (bool, error) {
	if newest.cut == nil {
		return false, nil
	}
	x, origin := o.roster.x, newest.dot.Origin
	own, err := x.CutAt(l, l.End)
	if err != nil || own.Top(origin) == 0 || own.Reaches(newest.dot) {
		return false, err
	}
	for _, life := range x.Forest.Of(l.Replica) { // it may have been rolled back since
		if last, err := life.Last(); err != nil || last.Cut.Reaches(newest.dot) {
			return false, err
		}
	}
	record, err := newest.recordOf(newest.dot)
	if record == nil {
		return false, err
	}
	if first, err := x.Bounds.First(record.Log); err != nil || record.Pos < first {
		return false, err
	}
	if slices.ContainsFunc(record.ParentDots, func(parent history.Dot) bool { return parent.Origin != origin && !own.Has(parent) }) {
		return true, nil
	}
	echoes, err := awaitsEchoes(l, origin)
	return !echoes, err
}

// RanBefore reports whether a replica made events in the pause before a position, as its snapshot there shows.
func (o *Origins) RanBefore(l *timeline.Log, pos history.Pos) (bool, error) {
	byOrigin, err := o.newest()
	if err != nil || byOrigin[l.Replica].cut == nil {
		return false, err
	}
	x, origin := o.roster.x, byOrigin[l.Replica].dot.Origin
	before, err := x.CutAt(l, pos-1)
	if err != nil {
		return false, err
	}
	after, err := x.CutAt(l, pos)
	if err != nil || before.Top(origin) == 0 || after.Top(origin) <= before.Top(origin) {
		return false, err
	}
	hadThem := func(life *lineage.Life) bool { // and was rolled back
		last, err := life.Last()
		return life.End < pos && err == nil && last.Cut.Top(origin) >= after.Top(origin)
	}
	if slices.ContainsFunc(x.Forest.Of(l.Replica), hadThem) || o.mayHaveHandedOver(l, pos-1, byOrigin) {
		return false, nil
	}
	echoes, err := awaitsEchoes(l, origin)
	return !echoes, err
}

// mayHaveHandedOver reports whether another log may have kept a log's origin after a position: one that has
// no origin of its own, and was loaded with all that the log had, without the origin's next event.
// If it loaded from another replica, or ran beside the log, a list of members must have it in the log's place.
// An older snapshot leaves the records of a viewer that joined sooner, and two hosts' clocks can't tell those apart.
func (o *Origins) mayHaveHandedOver(l *timeline.Log, pos history.Pos, byOrigin map[string]heldEvent) bool {
	x, origin := o.roster.x, byOrigin[l.Replica].dot.Origin
	had, err := x.CutAt(l, pos)
	if err != nil {
		return false
	}
	return slices.ContainsFunc(x.Room.Logs, func(heir *timeline.Log) bool {
		if byOrigin[heir.Replica].cut != nil || len(heir.Restores) == 0 && heir.Expired == 0 {
			return false
		}
		first, err := heir.At(1)
		named := err == nil && first.Kind == history.Restore && first.Extra.From.Pos != 0
		ranBesideIt := pos == l.End && openedBeside(heir, l)
		likeAViewer := named && first.Extra.From.Replica != l.Replica || !named && ranBesideIt
		if likeAViewer && (pos != l.End || !o.roster.listedInstead(heir.Replica, l)) {
			return false
		} else if err != nil {
			return true
		}
		loaded, err := x.CutAt(heir, 1)
		return err == nil && loaded.Contains(had) && loaded.Top(origin) <= had.Top(origin)
	})
}

// GainedStrangerSince reports whether the room's origins were all its replicas' own until some time, and one with no log has come since.
func (o *Origins) GainedStrangerSince(moment time.Time) bool {
	strangers, err := o.StrangersSince(moment)
	return len(strangers) > 0 || err != nil
}

// StrangersSince lists those that have.
func (o *Origins) StrangersSince(moment time.Time) (strangers []string, _ error) {
	newest, err := o.newest()
	if err != nil {
		return nil, err
	}
	for name, event := range newest {
		if _, err := o.roster.x.Room.Log(name); err == nil {
			continue
		}
		first, err := event.recordOf(history.Dot{Origin: event.dot.Origin, Seq: 1})
		if err == nil && (first == nil || first.Log.GivenAt(first).Before(moment)) {
			return nil, nil
		}
		strangers = append(strangers, name)
	}
	if len(strangers) == len(newest) {
		return nil, nil
	}
	return strangers, nil
}

// echoRecords is how many of a log's last records awaitsEchoes reads.
const echoRecords = 1024

// awaitsEchoes reports whether a replica is seen to apply its own events only when a server sends them back:
// one that names its parents follows another origin's event which is none of them.
func awaitsEchoes(l *timeline.Log, origin uint32) (bool, error) {
	for pos := l.End; pos > l.Expired+1 && l.End-pos < echoRecords && len(l.Lacks(pos-1, pos)) == 0; pos-- {
		record, err := l.At(pos)
		if err != nil {
			return false, err
		} else if record.Kind != history.Event || record.Dot.Origin != origin || len(record.ParentDots) == 0 {
			continue
		}
		before, err := l.At(pos - 1)
		if err != nil {
			return false, err
		} else if before.Kind == history.Event && before.Dot.Origin != origin && !slices.Contains(record.ParentDots, before.Dot) {
			return true, nil
		}
	}
	return false, nil
}
