package silence

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file suspects runs just before those with automatic positions, where no gap would show one.

// inPauses lists the starts of the range's runs, where some recorder has not vouched since.
func (r *Review) inPauses() (all Suspicions, _ error) {
	for _, l := range r.x.Logs {
		for _, pos := range l.StartsInDoubt() {
			inside, err := r.takesIn(l, r.x.Parts[l], pos)
			if err != nil {
				return nil, err
			} else if !inside {
				continue
			}
			refusing, bears := OnlyListed, r.mayChangeInPause(l, pos)
			switch lost := l.WriteOffAt(pos); {
			case !bears && !r.mayLoadOneLeftOut():
			case bears && lost != nil && lost.Restored && !r.opensEmpty(l, pos) && !r.joinsNewRoom(l, pos):
				refusing = source.SomeSilent
			case slices.Contains(l.Unproved, pos) || slices.Contains(l.Unvouched, pos):
				refusing, err = r.refusingPause(l, pos)
			}
			if err != nil {
				return nil, err
			}
			all = append(all, before(l, pos, refusing))
		}
	}
	return all, nil
}

// beforeFirsts lists the starts of the logs that began in doubt, and have no record or lack events.
// With no restore, such a log goes on from any earlier run, and that one may hold what it lacks.
func (r *Review) beforeFirsts() (all Suspicions) {
	for _, l := range r.x.Logs {
		if l.BeganInDoubt() && (l.End == 0 || r.isBehind(l)) {
			all = append(all, Suspicion{scope.UnflushedFrom(l.Replica, 1), OnlyListed, source.Lately}) // every newcomer looks so, which is worth no wait
		}
	}
	return all
}

// refusingPause says what it takes to suspect a run before the one that begins at a position. Any silence does, since the
// state of a stay there may have been thrown away. Only a room's first runs are spared: the empty ones, and for a split all.
func (r *Review) refusingPause(l *timeline.Log, pos history.Pos) (source.Silence, error) {
	if pos > 1 || r.agrees() && !r.opensEmpty(l, pos) {
		return source.SomeSilent, nil
	}
	if first, err := r.beginsTheRoom(l); first || err != nil {
		return OnlyListed, err
	}
	return source.SomeSilent, nil
}

func (r *Review) lifeAt(l *timeline.Log, pos history.Pos) *lineage.Life {
	return r.x.Forest.At(history.Place{Replica: l.Replica, Pos: pos})
}

// opensEmpty reports whether a position is a log's first, and holds no events, as in a new room.
func (r *Review) opensEmpty(l *timeline.Log, pos history.Pos) bool {
	life := r.lifeAt(l, pos)
	return pos == 1 && life != nil && life.Size == 0
}

// joinsNewRoom reports whether a position is a log's first, in a room with no run from
// before a restore of all nodes, and loads a snapshot that a record at hand has made.
func (r *Review) joinsNewRoom(l *timeline.Log, pos history.Pos) bool {
	life := r.lifeAt(l, pos)
	hasSureSource := life != nil && life.Source != nil && !life.Guessed && !life.Contested
	return pos == 1 && hasSureSource && r.x.Room.Undone.Through.IsZero() && r.opensEmpty(life.Root().Log, 1)
}

// beginsTheRoom reports whether a log opens with one of the first snapshots that are known of its room, which had to come from elsewhere.
func (r *Review) beginsTheRoom(l *timeline.Log) (bool, error) {
	life := r.lifeAt(l, 1)
	opensWithSnapshot := life != nil && life.Base == 1 && slices.Contains(l.Resumes, 1)
	if !opensWithSnapshot || life.Guessed || life.Contested {
		return false, nil
	}
	restore, err := l.At(1)
	switch {
	case err != nil:
		return false, err
	case restore.Extra.Taken.Run != 0 && restore.Extra.From.Pos == 0: // its snapshot was taken in a run that no node knows
		return false, nil
	case life.Size > 0 && life.Source != nil && life.From.Pos > life.Source.Base: // a record at hand made its snapshot, and didn't just load the same
		return false, nil
	}
	beganEarlier := func(other *lineage.Life) bool { return other.End > 0 && other.Size < life.Size } // one with no record is still loading
	return !slices.ContainsFunc(r.x.Forest.Lives, beganEarlier), nil
}
