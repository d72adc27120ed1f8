package timeline

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/wait"
)

// Checkpoint returns the log's last checkpoint at or before pos.
func (l *Log) Checkpoint(pos history.Pos) (history.Checkpoint, error) {
	if pos == 0 {
		return history.Checkpoint{}, nil
	}
	l.Room.mu.Lock()
	i := slices.IndexFunc(l.checkpoints, func(c *askedCheckpoint) bool { return c.from <= pos && pos <= c.to })
	if i < 0 {
		asked := &askedCheckpoint{from: pos, to: pos}
		asked.get = wait.Once(func() (history.Checkpoint, error) {
			checkpoint, err := l.Room.src.Checkpoint(l.Room.ctx, l.Room.Name, l.Replica, pos)
			if err == nil && pos >= l.Expired && checkpoint.Pos < l.Expired { // retention has moved on since the head
				expired := source.Range{Replica: l.Replica, From: 1, To: pos}
				err = &source.MissingError{Missing: []source.Missing{{Range: expired, Reason: source.Expired}}}
			}
			if err == nil {
				l.Room.mu.Lock()
				defer l.Room.mu.Unlock()
				asked.from = checkpoint.Pos
			}
			return checkpoint, err
		})
		l.checkpoints = append(l.checkpoints[max(len(l.checkpoints)-keptCheckpoints, 0):], asked)
		i = len(l.checkpoints) - 1
	}
	get := l.checkpoints[i].get
	l.Room.mu.Unlock()
	return get()
}

const keptCheckpoints = 32

// askedCheckpoint is the answer for every position in a range.
type askedCheckpoint struct {
	from, to history.Pos
	get      func() (history.Checkpoint, error)
}

// SeekTime returns the position of the first retained record at or after t, or one past the end.
func (l *Log) SeekTime(t time.Time) (history.Pos, error) {
	pos, err := l.Room.src.SeekTime(l.Room.ctx, l.Room.Name, l.Replica, t)
	return min(pos, l.End+1), err
}

// ProgressAt returns the log's cut and state hash after pos. Missing ranges
// are stepped over, and leave it Blind.
func (l *Log) ProgressAt(pos history.Pos) (*history.Progress, error) {
	checkpoint, err := l.Checkpoint(pos)
	if err != nil {
		return nil, err
	}
	progress, err := history.Resume(l.Room.Origins, checkpoint)
	if err != nil {
		return nil, err
	}
	return progress, l.follow(progress, pos)
}

// Advance returns the progress at pos, from an earlier one if that is near.
func (l *Log) Advance(from *history.Progress, pos history.Pos) (*history.Progress, error) {
	if pos < from.Pos || pos-from.Pos > longRead {
		return l.ProgressAt(pos)
	}
	progress := *from
	progress.Cut = from.Cut.Clone()
	return &progress, l.follow(&progress, pos)
}

func (l *Log) follow(progress *history.Progress, pos history.Pos) error {
	for progress.Pos < pos {
		last, resume := pos, pos
		if lacking := l.Lacks(progress.Pos+1, pos); len(lacking) > 0 {
			if last = lacking[0].From - 1; lacking[0].To != 0 {
				resume = min(lacking[0].To, pos)
			}
		}
		entries, err := l.Range(progress.Pos+1, last)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if err := e.advance(progress); err != nil {
				return err
			}
		}
		progress.Blind, progress.Pos = progress.Blind || last != resume, resume
	}
	return nil
}

func (e *Entry) advance(progress *history.Progress) error {
	if e.Kind != history.Event {
		_, err := progress.Advance(e.Record)
		return err
	}
	progress.Pos, progress.State = e.Pos, progress.State.After(e.Record)
	progress.Cut.Apply(e.Dot, e.ParentDots)
	return nil
}
