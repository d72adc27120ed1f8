package timeline

import (
	"cmp"

	"example.com/splitpoint/history"
)

// ProgressAt returns the log's cut and state hash after pos. Missing ranges
// are stepped over, and leave it Blind.
func (l *Log) ProgressAt(pos history.Pos) (*history.Progress, error) {
	for _, near := range []history.Pos{pos, pos - 1} {
		if l.approached.Has(near) && len(l.Lacks(near, pos)) == 0 {
			if progress, err := l.approached.Get(near, nil); err == nil {
				return l.Advance(progress, pos)
			}
		}
	}
	return l.workOut(pos)
}

func (l *Log) workOut(pos history.Pos) (*history.Progress, error) {
	if first, _ := l.Room.between(pos); first < pos && l.Expired < pos {
		l.approach(pos, pos)
	}
	progress, _, err := l.checkpointed(pos)
	if err != nil {
		return nil, err
	}
	return progress, l.follow(progress, pos)
}

// checkpointed returns the progress at what checkpointThrough does.
func (l *Log) checkpointed(pos history.Pos) (_ *history.Progress, through history.Pos, _ error) {
	asked, through := l.checkpointThrough(pos)
	progress, err := asked.resume()
	if err != nil {
		return nil, 0, err
	}
	if l.Room.spacing.Load() == 0 && progress.Pos > 0 {
		l.Room.NoteSpacing(progress)
	}
	return clone(progress), through, nil
}

// Advance returns the progress at pos, from an earlier one if that is near.
func (l *Log) Advance(from *history.Progress, pos history.Pos) (*history.Progress, error) {
	if pos < from.Pos || pos-from.Pos > longRead {
		return l.ProgressAt(pos)
	}
	progress := clone(from)
	return progress, l.follow(progress, pos)
}

func clone(from *history.Progress) *history.Progress {
	progress := *from
	progress.Cut = from.Cut.Clone()
	return &progress
}

func (l *Log) follow(progress *history.Progress, pos history.Pos) error {
	for progress.Pos < pos {
		last := min(pos, progress.Pos+4*longRead) // checkpoints lie far apart where cuts are large
		resume := last
		if lacking := l.Lacks(progress.Pos+1, last); len(lacking) > 0 {
			last, resume = lacking[0].From-1, min(cmp.Or(lacking[0].To, pos), pos)
		}
		for e, err := range l.short(progress.Pos+1, last) {
			if err == nil {
				err = e.Advance(progress)
			}
			if err != nil {
				return err
			}
		}
		if progress.Pos = resume; last != resume {
			progress.PassGap()
		}
	}
	return nil
}

// Advance is history.Progress.Advance, for ids that are numbered already.
func (e *Entry) Advance(progress *history.Progress) error {
	if e.Kind != history.Event {
		_, err := progress.Advance(e.Record)
		return err
	}
	progress.Pos, progress.State = e.Pos, progress.State.After(e.Record)
	progress.Cut.Apply(e.Dot, e.ParentDots)
	return nil
}
