package timeline

import (
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// A clock may step back, so records from before a time can follow later ones. Stores index
// only the latest time of each block, and to read all the rest of a long log would take as
// long as to sweep it. So the rest is sampled, at distances that grow by half. After a clock
// has stepped back over the time, the next sample is older than the one before it.

// closeRecords is how many records past a time are all read, before the sampling begins.
const closeRecords = 2 * blockRead

// SeekTime returns the position of the first retained record at or after t, or one past the end.
func (l *Log) SeekTime(t time.Time) (history.Pos, error) {
	pos, err := l.seeks.Get(t, func() (history.Pos, error) { return l.Room.src.SeekTime(l.Room.ctx, l.Room.Name, l.Replica, t) })
	return min(max(pos, l.Expired+1), l.End+1), err
}

// LastBy returns the position just before the records that are all later than t, or the log's end.
func (l *Log) LastBy(t time.Time) (history.Pos, error) {
	return l.lasts.Get(t, func() (history.Pos, error) {
		later, err := l.SeekTime(t.Add(time.Nanosecond))
		for err == nil && later <= l.End {
			var early history.Pos
			if early, err = l.sampleBy(t, later); early == 0 {
				break
			}
			later, err = l.laterThan(t, early)
		}
		return later - 1, err
	})
}

// sample is some records that lie together.
type sample struct {
	from, to    history.Pos
	first, last int64       // their times
	by          history.Pos // the last that is no later than the time sought, or zero
}

func (l *Log) sample(t time.Time, from, to history.Pos) (sample, error) {
	s := sample{from: from, to: to}
	for i, part := range l.Saved(from, to) {
		for e, err := range l.Scan(part.From, part.To) {
			if err != nil {
				return s, err
			}
			if s.last = e.Time; i == 0 && e.Pos == part.From {
				s.first = e.Time
			}
			if !time.Unix(0, e.Time).After(t) {
				s.by = e.Pos
			}
		}
	}
	return s, nil
}

// sampleBy looks for a record that is no later than t, past one that is. It returns the last that it meets, or zero.
func (l *Log) sampleBy(t time.Time, later history.Pos) (history.Pos, error) {
	samples := []sample{{from: later, to: min(later+closeRecords, l.End)}}
	for to := samples[0].to; to < l.End; {
		to = l.savedFrom(min(to+(to-later)/2, l.End))
		samples = append(samples, sample{from: to, to: to})
	}
	var group errgroup.Group
	group.SetLimit(skipWorkers)
	for i, s := range samples {
		group.Go(func() (err error) {
			samples[i], err = l.sample(t, s.from, s.to)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	for i := len(samples) - 1; i >= 0; i-- {
		if samples[i].by != 0 {
			return samples[i].by, nil
		}
		if i > 0 && samples[i].first < samples[i-1].last {
			if between, err := l.sample(t, samples[i-1].to+1, samples[i].from-1); between.by != 0 || err != nil {
				return between.by, err
			}
		}
	}
	return 0, nil
}

// laterThan bisects from a record that is no later than t, for one that is and whose predecessor isn't. It may return one past the end.
func (l *Log) laterThan(t time.Time, early history.Pos) (history.Pos, error) {
	late := l.End + 1
	for stride := history.Pos(1); early+1 < late; stride = min(2*stride, history.MaxPos) {
		middle := early + min(stride, (late-early)/2)
		pos := l.savedFrom(middle)
		s, err := l.sample(t, pos, pos)
		if err != nil {
			return 0, err
		} else if s.by != 0 {
			early = pos
		} else {
			late = middle
		}
	}
	return late, nil
}

// savedFrom returns the first saved position from pos on, or else the log's end.
func (l *Log) savedFrom(pos history.Pos) history.Pos {
	for lacking := l.Lacks(pos, pos); len(lacking) > 0; lacking = l.Lacks(pos, pos) {
		if pos = lacking[0].To + 1; pos == 1 || pos > l.End {
			return l.End
		}
	}
	return pos
}
