package timeline

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// A clock may step back, so records from before a time can follow later ones. Stores index only the
// latest time of each block, so only a reading of all the rest of a log finds them. The sweeper reads
// it anyway, and keeps a Clock that says where they may lie.

const (
	// mostSetbacks bounds those of a Clock. Past it neighbours merge, which costs a search only reads.
	mostSetbacks = 16
	// setbackRecords is how far one grows before the next begins.
	setbackRecords = 2 * blockRead
)

// Clock sums up the times of a log's records through some position. The zero value knows of none.
type Clock struct {
	_        struct{} `cbor:",toarray"`
	Through  history.Pos
	Latest   int64
	Setbacks []Setback        // in order
	Unseen   [][2]history.Pos // the ranges that were missing and may have been filled since, or whose times weren't known
}

// Setback is a range with records that are older than some earlier record.
type Setback struct {
	_        struct{} `cbor:",toarray"`
	From, To history.Pos
	Earliest int64  // of their times
	Lag      uint64 // the most by which one is older
}

func (s Setback) merge(next Setback) Setback {
	return Setback{From: s.From, To: next.To, Earliest: min(s.Earliest, next.Earliest), Lag: max(s.Lag, next.Lag)}
}

// Note takes the time of a log's next saved record, or of a later one if those between are to count as unseen.
func (c *Clock) Note(pos history.Pos, nanoseconds int64) {
	if pos <= c.Through {
		return
	} else if n := len(c.Unseen); pos > c.Through+1 && n >= mostSetbacks && c.Through-c.Unseen[n-1][1] < setbackRecords {
		c.Unseen[n-1][1] = pos - 1
	} else if pos > c.Through+1 {
		c.Unseen = append(c.Unseen, [2]history.Pos{c.Through + 1, pos - 1})
	}
	if c.Through == 0 || nanoseconds >= c.Latest {
		c.Through, c.Latest = pos, nanoseconds
		return
	}
	c.Through = pos
	all := append(c.Setbacks, Setback{From: pos, To: pos, Earliest: nanoseconds, Lag: uint64(c.Latest) - uint64(nanoseconds)}) //nolint:gocritic // it is stored below
	width := func(i int) history.Pos { return all[i+1].To - all[i].From }
	narrowest := len(all) - 2
	if narrowest < 0 || width(narrowest) >= setbackRecords {
		if c.Setbacks = all; len(all) <= mostSetbacks {
			return
		}
		for i := range len(all) - 1 {
			if width(i) < width(narrowest) {
				narrowest = i
			}
		}
	}
	c.Setbacks = slices.Replace(all, narrowest, narrowest+2, all[narrowest].merge(all[narrowest+1]))
}

// NoteAll takes the times of the records from a position on. It leaves them to Wind if the clock has yet to get there.
func (c *Clock) NoteAll(first history.Pos, nanoseconds []int64) {
	if first > c.Through+1 {
		return
	}
	for i, t := range nanoseconds {
		c.Note(first+history.Pos(i), t)
	}
}

// Until returns a clock of only the records through a position. Its Latest may be too late, which costs a search only reads.
func (c Clock) Until(pos history.Pos) Clock {
	until := Clock{Through: min(c.Through, pos), Latest: c.Latest}
	for _, s := range c.Setbacks {
		if s.To = min(s.To, pos); s.From <= pos {
			until.Setbacks = append(until.Setbacks, s)
		}
	}
	for _, r := range c.Unseen {
		if r[0] <= pos {
			until.Unseen = append(until.Unseen, [2]history.Pos{r[0], min(r[1], pos)})
		}
	}
	return until
}

// Wind has a clock take the log's records through a position, and forget those that have expired.
func (l *Log) Wind(c *Clock, through history.Pos) error {
	for _, saved := range l.Saved(c.Through+1, through) {
		for e, err := range l.Scan(saved.From, saved.To) {
			if err != nil {
				return err
			}
			c.Note(e.Pos, e.Time)
		}
	}
	c.Setbacks = slices.DeleteFunc(c.Setbacks, func(s Setback) bool { return s.To <= l.Expired })
	c.Unseen = slices.DeleteFunc(c.Unseen, func(r [2]history.Pos) bool { return r[1] <= l.Expired })
	return nil
}

// SeekTime returns the position of the first retained record at or after t, or one past the end.
func (l *Log) SeekTime(t time.Time) (history.Pos, error) {
	if l.isAllBefore(t) {
		return l.End + 1, nil
	}
	pos, err := l.seeks.Get(t, func() (history.Pos, error) { return l.Room.src.SeekTime(l.Room.ctx, l.Room.Name, l.Replica, t) })
	return min(max(pos, l.Expired+1), l.End+1), err
}

// isAllBefore reports whether the log's clock shows every record to be earlier than some time. That spares
// a call for each of the logs that a room once had. For a few, the calls take less than the clocks do.
func (l *Log) isAllBefore(t time.Time) bool {
	const fewLogs = 32
	if l.Room.Clocks == nil || len(l.Room.Logs) <= fewLogs || !l.Ended() || !l.Time.Before(t) {
		return false
	}
	clock := l.Room.Clocks(l)
	mayBeFilled := func(unseen [2]history.Pos) bool { return len(l.Saved(unseen[0], unseen[1])) > 0 }
	return clock.Through == l.End && time.Unix(0, clock.Latest).Before(t) && !slices.ContainsFunc(clock.Unseen, mayBeFilled)
}

// LastBy returns the position just before the records that are all later than t, or the log's end.
func (l *Log) LastBy(t time.Time) (history.Pos, error) {
	return l.lasts.Get(t, func() (history.Pos, error) {
		later, err := l.SeekTime(t.Add(time.Nanosecond))
		if err != nil || later >= l.End {
			return later - 1, err
		}
		var clock Clock
		if l.Room.Clocks != nil && l.End-later > setbackRecords { // fewer are read sooner than the clock
			clock = l.Room.Clocks(l)
		}
		doubtful, err := l.mayBeBy(clock, t, later)
		if err != nil {
			return 0, err
		}
		lasts := make([]history.Pos, len(doubtful))
		var group errgroup.Group
		group.SetLimit(skipWorkers)
		for i, r := range doubtful {
			group.Go(func() error {
				for e, err := range l.Scan(r.From, r.To) {
					if err != nil {
						return err
					} else if !time.Unix(0, e.Time).After(t) {
						lasts[i] = e.Pos
					}
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		return l.lastStepInGap(slices.Max(append(lasts, later-1)))
	})
}

// lastStepInGap returns the end of the last missing range across which the clock went back, if that is past a position. Nothing says how far it went.
func (l *Log) lastStepInGap(after history.Pos) (history.Pos, error) {
	saved := l.Saved(after+1, l.End)
	steps := make([]history.Pos, len(saved))
	var group errgroup.Group
	group.SetLimit(skipWorkers)
	for i := 1; i < len(saved); i++ {
		group.Go(func() error {
			before, err := l.At(saved[i-1].To)
			if err != nil {
				return err
			}
			next, err := l.At(saved[i].From)
			if err == nil && next.Time < before.Time {
				steps[i] = next.Pos - 1
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Max(append(steps, after)), err
}

// mayBeBy lists the saved ranges in which a record that is no later than t may follow the first that is.
func (l *Log) mayBeBy(c Clock, t time.Time, later history.Pos) ([]source.Range, error) {
	noted := func(pos history.Pos) bool {
		return pos <= c.Through && !slices.ContainsFunc(c.Unseen, func(r [2]history.Pos) bool { return r[0] <= pos && pos <= r[1] })
	}
	if !noted(later) {
		return l.Saved(later, l.End), nil
	}
	doubtful := l.Saved(c.Through+1, l.End)
	for _, r := range c.Unseen {
		doubtful = append(doubtful, l.Saved(max(r[0], later), r[1])...)
	}
	for _, s := range c.Setbacks {
		if s.To < later || time.Unix(0, s.Earliest).After(t) {
			continue
		}
		// Once the clock has passed t by the lag, it never falls back to it here.
		past, err := l.SeekTime(t.Add(time.Duration(min(s.Lag, math.MaxInt64))).Add(time.Nanosecond))
		if err != nil {
			return nil, err
		} else if s.Lag <= math.MaxInt64 && noted(past) {
			s.To = min(s.To, past)
		}
		doubtful = append(doubtful, l.Saved(max(s.From, later), s.To)...)
	}
	return doubtful, nil
}
