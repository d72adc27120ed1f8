package verdict

import (
	"fmt"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// An origin is a replica's own if it has its name, and the log has events of it. The replica then ran for as long as it made them.

// missOwnEvents refuses for a log that has stopped, while the range holds later events of its own origin.
func (in *inquiry) missOwnEvents() error {
	x := in.extent
	renamed := map[string]bool{} // another log goes on from its last record, and may have kept its origin
	for _, e := range x.ends {
		if e.pos == e.life.Log.End {
			renamed[e.life.Log.Replica] = e.continued && !e.inUse && !onlyViewersLoaded(e.life)
		}
	}
	newest := sync.OnceValues(x.newestEvents)
	var places []source.Missing
	for _, l := range x.logs {
		stopped := in.mayGoOn(l) || l.sealed() || l.Idle >= scope.Grace && in.standsStill(l) && in.asked.Sub(in.report.BehindOf(l.Replica).Since) >= scope.Grace
		if !stopped || renamed[l.Replica] || l.End <= l.Expired {
			continue
		}
		byOrigin, err := newest()
		if err != nil {
			return err
		}
		wentOn, err := x.wentOnTo(l, byOrigin[l.Replica])
		if err != nil {
			return err
		} else if !wentOn || !in.mayChangeAfter(l, l.End) || x.mayHaveHandedOver(l, l.End, byOrigin) {
			continue
		}
		if places = append(places, unflushedFrom(l.Replica, l.End+1)); l.sealed() {
			places[len(places)-1].Reason = source.Gap
		}
	}
	if len(places) == 0 {
		return nil
	}
	return in.refuseOver(places, places[0].Reason, fmt.Sprintf(
		"its peers hold events of replica %q that its log lacks: it went on in a run that isn't saved, or left before they came back to it; --until asks about the range before that", places[0].Replica))
}

// mayHaveHandedOver reports whether another log may have kept a log's origin after a position: one that has
// no origin of its own, and was loaded with all that the log had, without the origin's next event.
// If it loaded from another replica, or ran beside the log, a list of members must have it in the log's place.
// An older snapshot leaves the records of a viewer that joined sooner, and two hosts' clocks can't tell those apart.
func (x *extent) mayHaveHandedOver(l *comparedLog, pos history.Pos, byOrigin map[string]heldEvent) bool {
	had, err := x.cutAt(l.Replica, pos)
	if err != nil {
		return false
	}
	origin := byOrigin[l.Replica].Origin
	return slices.ContainsFunc(x.Room.Logs, func(heir *timeline.Log) bool {
		if byOrigin[heir.Replica].holder != nil || len(heir.Restores) == 0 && heir.Expired == 0 {
			return false
		}
		first, err := heir.At(1)
		named := err == nil && first.Kind == history.Restore && first.Extra.From.Pos != 0
		ranBesideIt := pos == l.End && openedBeside(heir, l.Log)
		likeAViewer := named && first.Extra.From.Replica != l.Replica || !named && ranBesideIt
		if likeAViewer && (pos != l.End || !x.listedInstead(heir.Replica, l)) {
			return false
		} else if err != nil {
			return true
		}
		loaded, err := x.cutAt(heir.Replica, 1)
		return err == nil && loaded.Contains(had) && loaded.Top(origin) <= had.Top(origin)
	})
}

// listedInstead reports whether a log that has outlasted another lists an heir and not that one, and no peer's list says that it runs.
func (x *extent) listedInstead(heir string, l *comparedLog) bool {
	return slices.ContainsFunc(x.Room.Logs, func(peer *timeline.Log) bool {
		return peer.Omits(&l.Log.Log, l.Replica) && slices.Contains(peer.Members, heir)
	}) && x.listerOf(l.Replica) == nil
}

// openedBeside reports whether the nodes saw a log open before another's writer left.
func openedBeside(l, other *timeline.Log) bool {
	return !l.Opened.IsZero() && l.Opened.Before(other.Left)
}

// onlyViewersLoaded reports whether each log that seems to go on from a life's end names no source, and ran beside it.
func onlyViewersLoaded(life *lineage.Life) bool {
	heirs := slices.DeleteFunc(slices.Clone(life.Copies), func(next *lineage.Life) bool { return !next.TakesOver() })
	return len(heirs) > 0 && !slices.ContainsFunc(heirs, func(next *lineage.Life) bool { return !next.Inferred || !openedBeside(next.Log, life.Log) })
}

// heldEvent is an event, with a lineage that has it.
type heldEvent struct {
	history.Dot
	holder *end
}

// newestEvents returns each origin's last event of the range in the compared lineages.
func (x *extent) newestEvents() (map[string]heldEvent, error) {
	tops := map[uint32]heldEvent{}
	for _, e := range x.ends {
		if e.continued && !e.inUse || e.pos <= e.life.Base {
			continue
		}
		cut, err := x.cutAt(e.life.Log.Replica, e.pos)
		if err != nil {
			return nil, err
		}
		holder := &end{life: e.life, pos: e.pos, cut: cut}
		if x.until != nil { // a peer may have applied later events before the last of the range
			cut = cut.Intersect(x.until)
		}
		for top := range cut.Tops() {
			if top.Seq > tops[top.Origin].Seq {
				tops[top.Origin] = heldEvent{top, holder}
			}
		}
	}
	byOrigin := map[string]heldEvent{}
	for _, top := range tops {
		byOrigin[x.Room.Origins.ID(top.Dot).Origin] = top
	}
	return byOrigin, nil
}

// wentOnTo reports whether an event of a replica's name lies in the range, and was made after its log's end.
func (x *extent) wentOnTo(l *comparedLog, newest heldEvent) (bool, error) {
	if newest.holder == nil {
		return false, nil
	}
	own, err := x.cutAt(l.Replica, l.End)
	if err != nil || own.Top(newest.Origin) == 0 || own.Reaches(newest.Dot) {
		return false, err
	}
	for _, life := range x.Of(l.Replica) { // it may have been rolled back since
		if last, err := life.Last(); err != nil || last.Cut.Reaches(newest.Dot) {
			return false, err
		}
	}
	only := history.NewCut(x.Room.Origins)
	only.Add(newest.Dot)
	record, err := firstOf(newest.holder, only)
	if record == nil { // it is from before the holder's records
		return false, err
	}
	if first, err := x.bounds.First(record.Log); err != nil || record.Pos < first {
		return false, err
	}
	if slices.ContainsFunc(record.ParentDots, func(parent history.Dot) bool { return parent.Origin != newest.Origin && !own.Has(parent) }) {
		return true, nil
	}
	echoes, err := awaitsEchoes(l, newest.Origin)
	return !echoes, err
}

// echoRecords is how many of a log's last records awaitsEchoes reads.
const echoRecords = 1024

// awaitsEchoes reports whether a replica is seen to apply its own events only when a server sends them back:
// one that names its parents follows another origin's event which is none of them.
func awaitsEchoes(l *comparedLog, origin uint32) (bool, error) {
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
