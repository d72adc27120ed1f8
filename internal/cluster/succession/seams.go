package succession

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A counted run that begins with no restore claims to go on from the last state of the run before it.
// Where their times don't bear that out, the values that it first found must.

// seamRecords is how many records are compared on each side.
const seamRecords = 1024

// stampSlack is how far two hosts' stamps may be out of order at a clean handover.
const stampSlack = 100 * time.Millisecond

// seam is two counted runs with no gap between them.
type seam struct {
	earlier, later *Run
	untold         bool // the earlier never said how long it lasted
	overlaps       bool // by the nodes' clocks, the earlier had a record after the later was opened
}

// end is the earlier run's last position.
func (s seam) end() history.Pos { return s.earlier.reach() + s.earlier.shift }

// hasUndatedRun reports whether a retained run lies where a clock that nobody could check has put it.
func (l *Log) hasUndatedRun() bool {
	return slices.ContainsFunc(l.Runs, func(r *Run) bool { return r.Undated && r.counts() && r.reach()+r.shift > l.Expired })
}

// doubtfulSeams lists those at which the later run may have begun before the earlier one ended.
func (l *Log) doubtfulSeams() (seams []seam) {
	undated := l.hasUndatedRun()
	for i := 1; i < len(l.Pieces); i++ {
		p, q := l.Pieces[i-1], l.Pieces[i]
		r, next := p.Run, q.Run
		if !r.counts() || !next.counts() || p.To+1 != q.From || p.To <= l.Expired || r.rivalled || slices.Contains(next.restores, next.start()+1) {
			continue
		}
		untold := !r.Closed && !r.Drained // so nobody knows how long it lasted
		overlaps := r.Began != 0 && protocol.EpochPlus(r.Began, r.Lasted) > cmp.Or(next.Began, next.Epoch)
		if undated || untold || overlaps {
			seams = append(seams, seam{r, next, untold, overlaps})
		}
	}
	return seams
}

// outlastedByStamps is seam.overlaps, by the time between the earlier run's first and last records. That holds however wrong its clock was.
func (l *Log) outlastedByStamps(ctx context.Context, store Store, s seam) (overlaps bool, err error) {
	r := s.earlier
	held := r.held().Without(Between(0, l.Expired))
	if r.Began == 0 || len(held) == 0 {
		return false, nil
	}
	err = l.eachRecord(ctx, store, r, Between(held[0].From, held[0].From), func(first *history.Record) error {
		overlaps = protocol.EpochPlus(r.Began, time.Duration(max(r.Last.Time-first.Time, 0))) > cmp.Or(s.later.Began, s.later.Epoch)
		return nil
	})
	return overlaps, err
}

// forkAt returns the earlier run's records that the later one shows no sign of: it finds another value than
// they left or, if they were applied after its own first record, none of the values that they changed.
func (l *Log) forkAt(ctx context.Context, store Store, s seam) (forked Set, err error) {
	type write struct {
		pos           history.Pos
		time          int64
		before, after []byte
	}
	writes, end := map[string][]write{}, s.end()
	last := s.earlier.held().Intersect(Between(max(l.Expired, end-min(end, seamRecords))+1, end))
	if !last.Has(end) {
		return nil, nil
	}
	err = l.eachRecord(ctx, store, s.earlier, last[len(last)-1:], func(r *history.Record) error {
		if r.Kind != history.Event {
			clear(writes)
			return nil
		}
		for _, c := range r.Rounded().Changes {
			writes[c.Key] = append(writes[c.Key], write{r.Pos, r.Time, slices.Clone(c.Before), slices.Clone(c.After)})
		}
		return nil
	})
	first := s.later.held().Intersect(Between(end+1, end+seamRecords))
	if err != nil || !first.Has(end+1) {
		return nil, err
	}
	if s.untold && !s.overlaps {
		if s.overlaps, err = l.outlastedByStamps(ctx, store, s); err != nil {
			return nil, err
		}
	}
	if s.untold && !s.overlaps && !l.hasUndatedRun() { // a lost tail explains any value, and readers take the seam for a gap
		return nil, nil
	}
	var concurrent Set // from the first change that came after the later run's first record
	joined := false
	changes := func(w write) bool { return concurrent.Has(w.pos) && !bytes.Equal(w.before, w.after) }
	err = l.eachRecord(ctx, store, s.later, first[:1], func(r *history.Record) error {
		if r.Pos == end+1 && s.overlaps {
			for _, of := range writes {
				if i := slices.IndexFunc(of, func(w write) bool { return w.time-int64(stampSlack) > r.Time && !bytes.Equal(w.before, w.after) }); i >= 0 {
					concurrent = concurrent.Union(Between(of[i].pos, end))
				}
			}
		}
		if r.Kind != history.Event {
			clear(writes)
		}
		for _, c := range r.Rounded().Changes {
			of := writes[c.Key]
			if i := slices.IndexFunc(of, changes); i >= 0 && !bytes.Equal(of[i].before, c.Before) {
				joined = true
			}
			if len(of) > 0 && !bytes.Equal(of[len(of)-1].after, c.Before) {
				from := end
				for _, w := range of {
					if bytes.Equal(w.before, c.Before) {
						from = w.pos
					}
				}
				forked = forked.Union(Between(from, end))
			}
			delete(writes, c.Key)
		}
		return nil
	})
	if err == nil && !joined {
		forked = forked.Union(concurrent)
	}
	return forked, err
}
