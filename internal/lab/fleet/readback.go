package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// ReadBack is what came of reading every log after the day. A read checks the hash chain, and this counts the records.
type ReadBack struct {
	Records uint64 `json:"records"`
	Faults  int    `json:"faults"` // logs of the wrong length, and reads that failed
	Example string `json:"example,omitempty"`
}

func (r *ReadBack) add(other ReadBack) {
	r.Records += other.Records
	r.Faults += other.Faults
	r.Example = cmp.Or(r.Example, other.Example)
}

func (r *ReadBack) err() error {
	if r.Faults == 0 {
		return nil
	}
	return fmt.Errorf("reading back found %d faults, such as: %s", r.Faults, r.Example)
}

// readBack reads all the rooms. The servers must have stopped.
func (d *day) readBack(ctx context.Context) (all ReadBack) {
	const readers = 32
	fmt.Fprintln(d.narration, "reading back")
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(readers)
	for _, known := range d.truths.Range {
		group.Go(func() error {
			t := known.(sharedTruth)
			counts, err := countRecords(ctx, d.cluster.Source, t.Room)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				all.add(ReadBack{Faults: 1, Example: fmt.Sprintf("room %s: %v", t.Room, err)})
			} else {
				all.add(t.compare(counts))
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	return all
}

// countRecords reads each of a room's logs but for its gaps, one of which follows each run whose spool was lost.
func countRecords(ctx context.Context, src source.Source, room string) (map[string]uint64, error) {
	head, err := src.Head(ctx, room)
	if errors.Is(err, source.ErrNoRoom) {
		return nil, nil // right for a room that was never loaded
	} else if err != nil {
		return nil, err
	}
	unread, counts := map[string]history.Positions{}, map[string]uint64{}
	for _, log := range head.Logs {
		held := history.Between(1, log.End)
		for _, m := range log.Missing {
			if m.Reason == source.Gap {
				held = held.Without(history.Between(m.From, m.To))
			}
		}
		unread[log.Replica], counts[log.Replica] = held, held.Size()
	}
	return counts, readAll(ctx, src, room, unread)
}

// readAll asks for the replicas together, since they share blocks.
func readAll(ctx context.Context, src source.Source, room string, unread map[string]history.Positions) error {
	const page = 16 << 10
	for {
		var ranges []source.Range
		for replica, left := range unread {
			if len(left) > 0 {
				ranges = append(ranges, source.Range{Replica: replica, From: left[0].From, To: min(left[0].To, left[0].From+page-1)})
			}
		}
		if len(ranges) == 0 {
			return nil
		}
		spans, err := src.Read(ctx, room, ranges)
		if err != nil {
			return err
		}
		for _, span := range spans {
			unread[span.Replica] = unread[span.Replica].Without(history.Between(span.First(), span.Last()))
		}
		if first := ranges[0]; unread[first.Replica].Has(first.From) {
			return fmt.Errorf("a read of replica %s left out position %d and gave no error", first.Replica, first.From)
		}
	}
}

// compare holds each log to the records that its runs were given. A server
// whose spool is lost may have taken along those that weren't acknowledged.
func (t *truth) compare(counts map[string]uint64) (result ReadBack) {
	now := time.Now()
	given, owed, gaps := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	for _, r := range t.Runs {
		if r.held(period{now, now}) {
			latestStart := given[r.Replica] + gaps[r.Replica]
			owed[r.Replica] += max(uint64(r.savedAtDeath), latestStart) - latestStart
		} else {
			owed[r.Replica] += r.records
		}
		given[r.Replica] += r.records
		if r.held(period{r.Placed, now}) {
			gaps[r.Replica]++ // until its end was known, if ever
		}
	}
	for replica := range given {
		got := counts[replica]
		result.Records += got
		if got < owed[replica] || got > given[replica] {
			result.Faults++
			result.Example = fmt.Sprintf("replica %s of room %s was given %d records and must have %d, but has %d", replica, t.Room, given[replica], owed[replica], got)
		}
	}
	return result
}
