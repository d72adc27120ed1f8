package verdict

import (
	"fmt"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/format/source"
)

// missBeforeLoads refuses for a run that begins with a snapshot which points to a run that no node knows.
func (in *inquiry) missBeforeLoads() error {
	var places []source.Missing
	newest := sync.OnceValues(in.extent.newestEvents)
	for _, l := range in.extent.logs {
		for _, pos := range l.Resumes {
			life := in.extent.At(history.Place{Replica: l.Replica, Pos: pos})
			if inside, err := in.takesIn(l, pos); err != nil {
				return err
			} else if !inside || life == nil || life.Base != pos {
				continue
			}
			traced, err := in.extent.namesUnknownRun(life)
			if err == nil && !traced && pos-1 > l.Expired {
				traced, err = in.extent.gainedOwnEvents(l, pos, newest)
			}
			if err != nil {
				return err
			} else if traced && in.mayChangeAfter(l, pos-1) {
				places = append(places, unflushedFrom(l.Replica, pos))
			}
		}
	}
	if len(places) == 0 {
		return nil
	}
	return in.refuseOver(places, source.Unflushed, fmt.Sprintf(
		"the snapshot at position %d of replica %q names a run that isn't saved, or has events of its own that its log lacks; two hashes or a later --since ask about the rest",
		places[0].From, places[0].Replica))
}

// namesUnknownRun reports whether a life's provenance is of a run that no node knows, and that can't have expired.
func (x *extent) namesUnknownRun(life *lineage.Life) (bool, error) {
	if life.Source != nil && !life.Inferred {
		return false, nil
	}
	restore, err := life.Log.At(life.Base)
	if err != nil || restore.Extra.Taken.Run == 0 || restore.Extra.Taken.Number == 0 || restore.Extra.From.Pos != 0 {
		return false, err
	}
	if maker, err := x.Room.Log(restore.Extra.Taken.Replica); err == nil {
		return maker.Expired == 0, nil
	}
	return true, nil
}

// gainedOwnEvents reports whether a replica made events in the pause before a position, as its snapshot there shows.
func (x *extent) gainedOwnEvents(l *comparedLog, pos history.Pos, newest func() (map[string]heldEvent, error)) (bool, error) {
	byOrigin, err := newest()
	if err != nil || byOrigin[l.Replica].holder == nil {
		return false, err
	}
	origin := byOrigin[l.Replica].Origin
	before, err := x.cutAt(l.Replica, pos-1)
	if err != nil {
		return false, err
	}
	after, err := x.cutAt(l.Replica, pos)
	if err != nil || before.Top(origin) == 0 || after.Top(origin) <= before.Top(origin) {
		return false, err
	}
	hadThem := func(life *lineage.Life) bool { // and was rolled back
		last, err := life.Last()
		return life.End < pos && err == nil && last.Cut.Top(origin) >= after.Top(origin)
	}
	if slices.ContainsFunc(x.Of(l.Replica), hadThem) || x.mayHaveHandedOver(l, pos-1, byOrigin) {
		return false, nil
	}
	echoes, err := awaitsEchoes(l, origin)
	return !echoes, err
}
