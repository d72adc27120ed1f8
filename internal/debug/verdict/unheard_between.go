package verdict

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// runsBeforeBadLoads lists the opening restores at which some culprits are drifts, though each
// may be a faithful load of an unheard run's snapshot. That would blame the wrong replica, so any silence refuses.
func (in *inquiry) runsBeforeBadLoads(culprits ...*report.Culprit) (runs []unheardRun) {
	for _, c := range culprits {
		if c == nil || c.Kind != report.Drift || c.Between == nil {
			continue
		}
		if at := (history.Place{Replica: c.Evidence.Pair[1], Pos: c.Between[1]}); in.mayHaveLoadedUnheard(at) {
			runs = append(runs, unheardRun{unflushedFrom(at.Replica, at.Pos), source.SomeSilent, source.LastRun})
		}
	}
	return runs
}

// mayHaveLoadedUnheard reports whether a place is a run's opening restore, and no provenance ties it to a record at hand.
func (in *input) mayHaveLoadedUnheard(at history.Place) bool {
	log, err := in.extent.Log(at.Replica)
	if err != nil || !slices.Contains(log.Resumes, at.Pos) {
		return false
	}
	life := in.extent.At(at)
	if life == nil || life.Source == nil {
		return true
	}
	restore, err := log.At(at.Pos)
	return err != nil || restore.Extra.Taken.Run == 0 || restore.Extra.From != life.From
}

// runsBetween lists the starts of the range's runs, where some recorder has not vouched since.
func (in *inquiry) runsBetween() (runs []unheardRun, _ error) {
	for _, l := range in.extent.logs {
		for _, pos := range l.StartsInDoubt() {
			inside, err := in.takesIn(l, pos)
			if err != nil {
				return nil, err
			} else if !inside {
				continue
			}
			refusing := onlyListed
			switch lost := l.WriteOffAt(pos); {
			case !in.mayChangeTheReport(l, pos):
			case lost != nil && lost.Restored && !in.opensEmpty(l.Log, pos) && !in.joinsNewRoom(l.Log, pos):
				refusing = source.SomeSilent
			case slices.Contains(l.Unproved, pos) || slices.Contains(l.Unvouched, pos):
				refusing, err = in.refusingPause(l.Log, pos)
			}
			if err != nil {
				return nil, err
			}
			runs = append(runs, runBefore(l.Log, pos, refusing))
		}
	}
	return runs, nil
}

// runsBeforeFirsts lists the starts of the logs that began in doubt, and have no record or lack events.
// With no restore, such a log goes on from any earlier run, and that one may hold what it lacks.
func (in *inquiry) runsBeforeFirsts() (runs []unheardRun) {
	for _, l := range in.extent.logs {
		if l.BeganInDoubt() && (l.End == 0 || in.report.BehindOf(l.Replica) != nil) {
			runs = append(runs, unheardRun{unflushedFrom(l.Replica, 1), onlyListed, source.Lately}) // every newcomer looks so, which is worth no wait
		}
	}
	return runs
}

// refusingPause says what it takes to suspect a run before the one that begins at a position. Any silence does, since the
// state of a stay there may have been thrown away. Only a room's first runs are spared: the empty ones, and for a split all.
func (in *inquiry) refusingPause(log *timeline.Log, pos history.Pos) (source.Silence, error) {
	if pos > 1 || in.report.Outcome == report.Agree && !in.opensEmpty(log, pos) {
		return source.SomeSilent, nil
	}
	if first, err := in.beginsTheRoom(log); first || err != nil {
		return onlyListed, err
	}
	return source.SomeSilent, nil
}

// opensEmpty reports whether a position is a log's first, and holds no events, as in a new room.
func (in *inquiry) opensEmpty(log *timeline.Log, pos history.Pos) bool {
	life := in.extent.At(history.Place{Replica: log.Replica, Pos: pos})
	return pos == 1 && life != nil && life.Size == 0
}

// joinsNewRoom reports whether a position is a log's first, in a room with no run from
// before a restore of all nodes, and loads a snapshot that a record at hand has made.
func (in *inquiry) joinsNewRoom(log *timeline.Log, pos history.Pos) bool {
	life := in.extent.At(history.Place{Replica: log.Replica, Pos: pos})
	if pos != 1 || life == nil || life.Source == nil || life.Guessed || life.Contested || !in.extent.Room.Undone.Through.IsZero() {
		return false
	}
	return in.opensEmpty(life.Root().Log, 1)
}

// beginsTheRoom reports whether a log opens with one of the first snapshots that are known of its room, which had to come from elsewhere.
func (in *inquiry) beginsTheRoom(log *timeline.Log) (bool, error) {
	life := in.extent.At(history.Place{Replica: log.Replica, Pos: 1})
	if life == nil || life.Base != 1 || !slices.Contains(log.Resumes, 1) || life.Guessed || life.Contested {
		return false, nil
	}
	restore, err := log.At(1)
	switch {
	case err != nil:
		return false, err
	case restore.Extra.Taken.Run != 0 && restore.Extra.From.Pos == 0: // its snapshot was taken in a run that no node knows
		return false, nil
	case life.Size > 0 && life.Source != nil && life.From.Pos > life.Source.Base: // a record at hand made its snapshot, and didn't just load the same
		return false, nil
	}
	beganEarlier := func(other *lineage.Life) bool { return other.End > 0 && other.Size < life.Size } // one with no record is still loading
	return !slices.ContainsFunc(in.extent.Lives, beganEarlier), nil
}

// precedesLoad reports whether a run would lie just before an opening restore, which says what its replica held from there on.
func (in *inquiry) precedesLoad(run unheardRun) bool {
	log, err := in.extent.Log(run.Replica)
	return err == nil && slices.Contains(log.Resumes, run.From)
}

// takesIn reports whether a run just before a position would lie in the range. A page has only its states' lineages, which their own content joins.
func (in *inquiry) takesIn(l *comparedLog, pos history.Pos) (bool, error) {
	if l.part == nil {
		return false, nil
	}
	last := l.part.Last()
	if l.part.Open || !in.reachesUntil(l) {
		last++ // the next record lies outside, but such a run needn't
	}
	first, err := in.extent.bounds.First(l.Log)
	return pos <= last && (first <= pos || in.beganInPause(l.Log, pos)), err
}

// beganInPause reports whether the range began before a log went on at a position, or was sealed there. A snapshot
// that lies before the range doesn't show that what is missing before it does, since it may be an old one.
func (in *inquiry) beganInPause(l *timeline.Log, pos history.Pos) bool {
	if in.Since.Replica == l.Replica {
		return false
	} else if pos > l.End {
		return l.Tail == source.Sealed && in.beganBy(l.Left)
	}
	next, err := l.At(pos)
	return err == nil && in.Since.Replica != "" && in.beganBy(l.GivenBetween(next).Through)
}

// beganBy reports whether the range began at some time or before. The zero time is unknown.
func (in *inquiry) beganBy(moment time.Time) bool {
	isOlder := func(l *timeline.Log, pos history.Pos) bool {
		record, err := l.At(pos)
		return err == nil && !l.GivenBetween(record).From.After(moment)
	}
	switch {
	case moment.IsZero():
		return false
	case in.Since.IsZero():
		return moment.After(in.extent.Room.Retained) || slices.ContainsFunc(in.extent.logs, func(l *comparedLog) bool { return isOlder(l.Log, l.Expired+1) })
	case in.Since.Replica == "":
		return !in.Since.Time.After(moment)
	}
	owner, err := in.extent.Room.Log(in.Since.Replica)
	return err == nil && isOlder(owner, in.Since.Pos)
}

// reachesUntil reports whether a log's part has all the events of a position that ends the range.
func (in *inquiry) reachesUntil(l *comparedLog) bool {
	if in.Until.Replica == l.Replica {
		return true
	} else if in.extent.until == nil {
		return false
	}
	cut, err := in.extent.cutAt(l.Replica, l.part.Last())
	return err == nil && cut.Contains(in.extent.until)
}

// mayUndo reports whether a run just before a position may explain a culprit, or go wrong before it.
func (in *inquiry) mayUndo(l *comparedLog, pos history.Pos, c *report.Culprit) bool {
	if c == nil || in.Quick && c.Replica != l.Replica {
		return false
	} else if at, applied := c.Positions[l.Replica]; applied && at < pos {
		return false
	}
	at := c.Positions[c.Replica]
	if c.Kind != report.Misapplied || at == 0 { // any other kind rests on the records before it
		return true
	}
	past, err := in.extent.cutAt(c.Replica, at)
	had, hadErr := in.extent.cutAt(l.Replica, pos-1)
	return err != nil || hadErr != nil || !had.Contains(past)
}

func (in *inquiry) mayChangeTheReport(l *comparedLog, pos history.Pos) bool {
	r := in.report
	return r.Culprit == nil || in.mayUndo(l, pos, r.Culprit) || in.mayUndo(l, pos, r.Lasting)
}
