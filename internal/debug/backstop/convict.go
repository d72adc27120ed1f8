package backstop

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// MayOnlyHaveLoaded reports whether a drift that shows at a position may have come with a snapshot that the replica loaded faithfully.
func MayOnlyHaveLoaded(log *timeline.Log, shown history.Pos, keys []string, unflushed func(*timeline.Log) bool) (bool, error) {
	life := lifeAt(log, shown)
	if life == nil || life.Start != timeline.Restored || shown > life.Base+reach {
		return false, nil
	}
	restore, err := log.At(life.Base)
	if err != nil || restore.Kind != history.Restore || restore.Whole() {
		return false, err
	}
	if shown > life.Base { // it has, if a check shows it that is just what the snapshot and the events give
		own, err := read(life, shown)
		return len(own.breaks) == 0 && slices.Contains(own.checks, shown), err
	}
	from := restore.Extra.From
	if from.Replica == log.Replica {
		return false, nil
	} else if from.Replica != "" {
		sound, err := provedSound(log.Room, from, keys)
		return !sound, err
	}
	cut, err := history.ReadCut(log.Room.Origins, restore.Extra.Cut)
	if err != nil || life.Base-1 <= log.Expired {
		return err == nil && cut.Size() > 0, err
	}
	if before, err := log.ProgressAt(life.Base - 1); err != nil || !before.Cut.Filled().Contains(cut) {
		return err == nil, err // it is no restart or rollback, so it came from elsewhere
	}
	return mayHaveAnotherSource(restore, cut, shown == life.Base, unflushed)
}

// provedSound reports whether a snapshot's source checked its state there, or its next word on some keys shows that they hadn't drifted.
func provedSound(room *timeline.Room, from history.Place, keys []string) (bool, error) {
	donor, err := room.Log(from.Replica)
	if err != nil {
		return false, nil //nolint:nilerr // it has no log
	}
	life := lifeAt(donor, from.Pos)
	if life == nil {
		return false, nil
	}
	for e, err := range donor.Scan(from.Pos, min(life.End, from.Pos+reach/2)) {
		if err != nil {
			return false, err
		}
		findsOne := e.Pos > from.Pos && slices.ContainsFunc(keys, func(key string) bool { return e.Change(key) != nil })
		if e.Kind != history.Event || findsOne {
			r, err := read(life, e.Pos)
			return e.Pos == from.Pos || !slices.Contains(r.breaks, e.Pos), err
		}
	}
	return false, nil
}

// mayHaveAnotherSource reports whether another log has checked a restore's very state, or is open and has yet to pass its cut.
func mayHaveAnotherSource(restore *timeline.Entry, cut *history.Cut, showsIt bool, unflushed func(*timeline.Log) bool) (bool, error) {
	for _, other := range restore.Log.Room.Logs {
		if other == restore.Log {
			continue
		}
		for _, life := range other.Lives(other.End) {
			first, err := life.First()
			if err != nil {
				return false, err
			} else if !cut.Contains(first.Cut) || life.Start == timeline.Restored && first.State == restore.Extra.State {
				continue // it began later, or may be a copy
			}
			last, err := life.Last()
			if err != nil {
				return false, err
			}
			if life.End == other.End && unflushed(other) && cut.Contains(last.Cut) {
				return true, nil
			}
			near, err := life.Seek(life.Base+history.Pos(cut.Size()-first.Cut.Size()), func(c *history.Cut) bool { return c.Contains(cut) || !cut.Contains(c) })
			if err != nil {
				return false, err
			}
			r, err := read(life, min(life.End, near.Pos+reach))
			events := digest(cut)
			checkedIt := func(w word) bool { return w.stated && w.events == events && w.state == restore.Extra.State }
			if err != nil || showsIt && slices.ContainsFunc(r.words, checkedIt) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// OpenedHole reports whether one of a log's lives ends without an event that it has heard of. If none does, only a snapshot says that it was skipped.
func OpenedHole(log *timeline.Log, id history.ID) (bool, error) {
	dot := log.Room.Origins.Dot(id)
	claimed := false
	for _, life := range log.Lives(log.End) {
		first, err := life.First()
		if err != nil {
			return false, err
		}
		last, err := life.Last()
		if err != nil {
			return false, err
		}
		if !first.Cut.Has(dot) && last.Cut.Reaches(dot) {
			if claimed, err = copiedALastingHole(life, first.Cut, dot); !claimed || err != nil {
				return true, err
			}
		}
		claimed = claimed || life.Start == timeline.Restored && first.Cut.Has(dot)
	}
	return !claimed, nil
}

// copiedALastingHole reports whether a life began with a hole that the replica which its `from` names never filled either.
func copiedALastingHole(life *timeline.Life, began *history.Cut, hole history.Dot) (bool, error) {
	if life.Start != timeline.Restored || !began.Reaches(hole) {
		return false, nil
	}
	restore, err := life.Log.At(life.Base)
	if err != nil {
		return false, err
	}
	donor, err := life.Log.Room.Log(restore.Extra.From.Replica)
	if err != nil || donor == life.Log || len(donor.Lacks(restore.Extra.From.Pos, donor.End)) > 0 {
		return false, nil //nolint:nilerr // it names no other log that can be read
	}
	last, err := donor.ProgressAt(donor.End)
	return err == nil && !last.Cut.Has(hole), err
}

func lifeAt(log *timeline.Log, pos history.Pos) *timeline.Life {
	for _, life := range slices.Backward(log.Lives(log.End)) {
		if life.FirstRecord() <= pos && pos <= life.End {
			return life
		}
	}
	return nil
}
