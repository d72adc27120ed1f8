package inspect

import (
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// Point is a replica brought to a cut, which it may never have passed through.
type Point struct {
	replay.AtCut
	Events uint64 // the size of the cut

	life     *timeline.Life
	replayer *replay.Replayer
}

// Match brings logs to the largest cut that they all hold and that lies within every bound.
// A log is read no further than a bound that names it, so a later restore has no part.
// An event that one has skipped is in the cut if its descendants are, or the skip wouldn't show.
func Match(logs []*timeline.Log, r *replay.Replayer, within ...timeline.Bound) ([]*Point, error) {
	var cut *history.Cut
	narrow := func(log *timeline.Log, pos history.Pos) error {
		progress, err := log.ProgressAt(pos)
		if err != nil {
			return err
		}
		if cut == nil {
			cut = progress.Cut.Filled()
		}
		cut = cut.Intersect(progress.Cut.Filled())
		return nil
	}
	for _, bound := range within {
		if bound.Replica == "" {
			continue
		}
		owner, err := logs[0].Room.Log(bound.Replica)
		if err == nil {
			err = CheckPos(owner, bound.Pos)
		}
		if err == nil {
			err = narrow(owner, bound.Pos)
		}
		if err != nil {
			return nil, err
		}
	}
	ends := make([]history.Pos, len(logs))
	for i, log := range logs {
		ends[i] = log.End
		for _, bound := range within {
			if log.Replica == bound.Replica {
				ends[i] = min(ends[i], bound.Pos)
			} else if !bound.Time.IsZero() {
				after, err := log.SeekTime(bound.Time.Add(time.Nanosecond))
				if err != nil {
					return nil, err
				}
				ends[i] = min(ends[i], after-1)
			}
		}
		if err := narrow(log, ends[i]); err != nil {
			return nil, err
		}
	}
	return bringAll(logs, ends, cut, r)
}

func bringAll(logs []*timeline.Log, ends []history.Pos, cut *history.Cut, r *replay.Replayer) ([]*Point, error) {
	points := make([]*Point, len(logs))
	for i, log := range logs {
		var err error
		if points[i], err = bring(log, ends[i], cut, r); err != nil {
			return nil, err
		}
	}
	return points, nil
}

// unreachableError says that no life of a replica passes around a cut.
type unreachableError struct{ replica string }

func (e unreachableError) Error() string {
	return fmt.Sprintf("replica %q can't be brought to that cut: its saved history starts after it, or never holds all of it", e.replica)
}

// bring finds a log's state at a cut, from its records up to end.
func bring(log *timeline.Log, end history.Pos, cut *history.Cut, r *replay.Replayer) (*Point, error) {
	if err := Lacking(log.Lacks(max(end, 1), end)); err != nil {
		return nil, err
	}
	for _, life := range slices.Backward(log.Lives(end)) {
		first, err := life.First()
		if err != nil {
			return nil, err
		}
		last, err := life.Last()
		if err != nil {
			return nil, err
		}
		if !cut.Contains(first.Cut) || !last.Cut.Filled().Contains(cut) {
			continue
		}
		p := &Point{Events: cut.Size(), life: life, replayer: r}
		if cut.Contains(last.Cut) { // this takes in the repeats and checks after the cut's last event
			p.Pos, p.Hash, p.Sure = last.Pos, last.State, !last.Blind
		} else {
			p.AtCut, err = r.HashAt(life, cut, life.End)
		}
		return p, err
	}
	if err := Lacking(log.Lacks(1, end)); err != nil {
		return nil, err
	}
	return nil, unreachableError{log.Replica}
}
