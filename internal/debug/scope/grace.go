package scope

import (
	"cmp"
	"sort"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// AwaitParents gives the holes at the end of a log the rest of their Grace, and returns those that it fills.
// If events is set, only those count. The log's head was read by the given time. With a young hole in a log
// whose recorder isn't heard, the error is a *source.MissingError.
func AwaitParents(l *timeline.Log, events *history.Cut, seen time.Time) (*history.Cut, error) {
	came, _, err := settle(l, events, seen, true)
	return came, err
}

// SettleHoles is AwaitParents for the holes that a log's last life has opened itself. It also returns those that it saw a live log keep to the end of their Grace, or nil.
func SettleHoles(l *timeline.Log, events *history.Cut, seen time.Time) (came, overdue *history.Cut, _ error) {
	return settle(l, events, seen, false)
}

func settle(l *timeline.Log, events *history.Cut, seen time.Time, loadedToo bool) (came, overdue *history.Cut, _ error) {
	came = history.NewCut(l.Room.Origins)
	madeLive := l.Tail == source.Excerpt && l.Room.Window != nil && l.Room.Window.Until.IsZero() && !l.Room.Window.Through.IsZero()
	if l.Tail == source.Closed || l.Tail == source.Excerpt && !madeLive {
		return came, nil, nil
	}
	holes, opened, left, err := youngHoles(l, events, loadedToo)
	if err != nil || left <= 0 {
		return came, nil, err
	}
	ctx, _ := l.Room.Source()
	defer source.Await(ctx, "an event that seems skipped, and may only be late")()
	for began, due := time.Now(), seen.Add(GraceLeft(l, opened, left)); ; {
		last := !time.Now().Before(due)
		room, err := l.Room.Fresh([]string{l.Replica})
		if err != nil {
			return nil, nil, err
		}
		now, err := room.Log(l.Replica)
		if err != nil {
			return nil, nil, err
		}
		reached, err := now.ProgressAt(now.End)
		if err == nil {
			came, err = history.ReadCut(l.Room.Origins, reached.Cut.Bytes())
		}
		switch {
		case err != nil:
			return nil, nil, err
		case came.Contains(holes) || now.Tail == source.Closed:
			return came.Intersect(holes), nil, nil
		case now.Tail == source.Live && last:
			return came.Intersect(holes), holes.Without(came), nil
		case now.Tail != source.Live:
			return nil, nil, &source.MissingError{Missing: []source.Missing{Tail(now, 0)}}
		}
		if err := wait.For(ctx, min(NextPoll(began), time.Until(due))); err != nil {
			return nil, nil, err
		}
	}
}

// ClosedInYoungHoles returns the holes that a log with no writer has opened, if it ends before they had lasted, or nil. A run that no node knows may have filled them.
func ClosedInYoungHoles(l *timeline.Log) (*history.Cut, error) {
	if !l.Unwritten() {
		return nil, nil
	}
	holes, _, left, err := youngHoles(l, nil, false)
	if left <= 0 {
		return nil, err
	}
	return holes, err
}

// Overdue returns the holes of an export's log that were seen to outlast their Grace while the file was made.
func Overdue(l *timeline.Log) *history.Cut {
	if w := l.Room.Window; w != nil && w.Overdue[l.Replica] != nil {
		if holes, err := history.ReadCut(l.Room.Origins, w.Overdue[l.Replica]); err == nil { // nothing unread convicts
			return holes
		}
	}
	return history.NewCut(l.Room.Origins)
}

// youngHoles returns the holes that a log's last life has opened and not filled, where the newest opened, and how much of Grace it isn't proved to have lasted.
// With loadedToo, one that came with its restore counts as opened there.
func youngHoles(l *timeline.Log, events *history.Cut, loadedToo bool) (holes *history.Cut, opened history.Pos, left time.Duration, err error) {
	lives := l.Lives(l.End)
	if len(lives) == 0 || lives[len(lives)-1].FollowsGap() {
		return nil, 0, 0, nil
	}
	life := lives[len(lives)-1]
	first, err := life.First()
	if err != nil {
		return nil, 0, 0, err
	}
	last, err := life.Last()
	if err != nil {
		return nil, 0, 0, err
	}
	holes = last.Cut.Filled().Without(last.Cut).Without(Overdue(l))
	switch holes = holes.Intersect(cmp.Or(events, holes)); {
	case !first.Cut.Filled().Contains(holes):
		opened = life.Base + 1 + history.Pos(sort.Search(int(life.End-life.Base-1), func(i int) bool {
			at, failed := l.ProgressAt(life.Base + 1 + history.Pos(i))
			err = cmp.Or(err, failed)
			return err != nil || at.Cut.Filled().Contains(holes)
		}))
	case loadedToo && holes.Size() > 0 && life.Start == timeline.Restored:
		opened = life.Base
	default:
		return nil, 0, 0, nil
	}
	shown, failed := l.At(opened)
	if err = cmp.Or(err, failed); err != nil {
		return nil, 0, 0, err
	}
	lasted, err := ProvedAge(shown, l.End)
	return holes, opened, Grace - lasted, err
}
