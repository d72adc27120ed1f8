package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// check reads everything back after stop, and returns the number of records retained.
func (l *load) check(ctx context.Context, out Output) (records uint64, err error) {
	start := time.Now()
	read, err := l.target.ReadBack(ctx, l.rooms)
	if err != nil {
		return 0, fmt.Errorf("reading back: %w", err)
	}
	elapsed, expired := time.Since(start), history.Pos(0)
	for _, tally := range read {
		records, expired = records+tally.Records, expired+tally.Expired
	}
	var (
		mu    sync.Mutex
		wrong []error
		group errgroup.Group
	)
	group.SetLimit(l.Workers)
	for _, t := range l.tracks {
		group.Go(func() error {
			differences := t.compare(read, l.newRoom)
			mu.Lock()
			defer mu.Unlock()
			wrong = append(wrong, differences...)
			return ctx.Err()
		})
		if ctx.Err() != nil {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	if len(wrong) > 0 {
		return 0, fmt.Errorf("%d logs have gaps or differ from what was sent:\n%w", len(wrong), errors.Join(wrong[:min(5, len(wrong))]...))
	}
	out.figure("read back", "%d records in %.1f s, all as sent, no gaps", records, elapsed.Seconds())
	if expired > 0 {
		out.figure("expired before that", "%d records", expired)
	}
	return records, ctx.Err()
}

// compare holds what was read of a room against what was sent and has not expired.
func (t *track) compare(read map[LogName]*Tally, newRoom roomMaker) (wrong []error) {
	replicas := t.room.Replicas()
	got, want := make([]Tally, len(replicas)), make([]Tally, len(replicas))
	for r := range replicas {
		if tally := read[t.logName(r)]; tally != nil {
			got[r] = *tally
		}
		want[r] = t.logs[r].tally
	}
	t.expire(want, got, newRoom)
	for r, replica := range replicas {
		if got[r] != want[r] {
			wrong = append(wrong, fmt.Errorf("replica %s of room %s: sent %+v, read %+v", replica, t.config.Room, want[r], got[r]))
		}
	}
	return wrong
}

// expire takes out of what was sent the records that have expired from what was
// read. They weren't kept, so it generates them again.
func (t *track) expire(sent, read []Tally, newRoom roomMaker) {
	left := make([]history.Pos, len(sent))
	for r := range left {
		left[r] = min(read[r].Expired, history.Pos(sent[r].Records))
	}
	if slices.Max(left) == 0 {
		return
	}
	var content []byte
	room, _ := newRoom(t.config) // as it was made before
	room.Generate(func(r int, record *history.Record) bool {
		if left[r] > 0 {
			content = record.AppendContent(content[:0])
			sent[r].expire(record.Pos, content)
			left[r]--
		}
		return slices.Max(left) == 0
	})
}
