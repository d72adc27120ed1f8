package succession

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A counted run that begins with no restore claims to go on from the last state of the run before it.
// Where their times don't bear that out, the values that it first found must.

// seamRecords is how many records are compared on each side.
const seamRecords = 1024

// seam is two counted runs with no gap between them.
type seam struct{ earlier, later *Run }

// doubtfulSeams lists those at which the later run may have begun before the earlier one ended.
func (l *Log) doubtfulSeams() (seams []seam) {
	undated := slices.ContainsFunc(l.Runs, func(r *Run) bool { return r.Undated && r.counts() && r.reach()+r.shift > l.Expired })
	for i := 1; i < len(l.Pieces); i++ {
		p, q := l.Pieces[i-1], l.Pieces[i]
		r, next := p.Run, q.Run
		if !r.counts() || !next.counts() || p.To+1 != q.From || p.To <= l.Expired || r.rivalled || slices.Contains(next.restores, next.start()+1) {
			continue
		}
		untold := !r.Closed && !r.Drained // so nobody knows how long it lasted
		if undated || untold || (r.Began != 0 && protocol.EpochPlus(r.Began, r.Lasted) > cmp.Or(next.Began, next.Epoch)) {
			seams = append(seams, seam{r, next})
		}
	}
	return seams
}

// forkAt returns the earlier run's records that the later one shows no sign of.
func (l *Log) forkAt(ctx context.Context, store Store, s seam) (forked Set, err error) {
	type write struct {
		pos           history.Pos
		before, after []byte
	}
	writes, end := map[string][]write{}, s.earlier.reach()+s.earlier.shift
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
			writes[c.Key] = append(writes[c.Key], write{r.Pos, slices.Clone(c.Before), slices.Clone(c.After)})
		}
		return nil
	})
	first := s.later.held().Intersect(Between(end+1, end+seamRecords))
	if err != nil || !first.Has(end+1) {
		return nil, err
	}
	err = l.eachRecord(ctx, store, s.later, first[:1], func(r *history.Record) error {
		if r.Kind != history.Event {
			clear(writes)
		}
		for _, c := range r.Rounded().Changes {
			if of := writes[c.Key]; len(of) > 0 && !bytes.Equal(of[len(of)-1].after, c.Before) {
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
	return forked, err
}
