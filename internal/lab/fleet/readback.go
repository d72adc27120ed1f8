package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/bench"
)

// readBack reads all the rooms, which checks their hash chains, and holds each log's length and
// contents to what it was given. No room may take a step, and the servers must have saved all.
func (d *day) readBack(ctx context.Context) bench.ReadBack {
	var truths []*truth
	for _, known := range d.truths.Range {
		truths = append(truths, known.(sharedTruth).truth)
	}
	return bench.ReadRooms(ctx, len(truths), func(i int) (bench.ReadBack, error) {
		t := truths[i]
		counts, digests, err := readRoom(ctx, d.cluster.Source, t.Room)
		if err != nil {
			return bench.ReadBack{}, fmt.Errorf("room %s: %w", t.Room, err)
		}
		result := t.compare(counts)
		result.Add(t.compareContents(counts, digests))
		return result, nil
	})
}

// eventDigest is the same for an event as it is given and as it is read, whatever the order of its changes.
func eventDigest(id history.ID, payload []byte, changes []history.Change) uint64 {
	seed := xxh3.HashSeed(payload, xxh3.HashStringSeed(id.Origin, id.Seq))
	sum := seed
	for _, c := range changes {
		sum += xxh3.HashSeed(c.After, xxh3.HashSeed(c.Before, xxh3.HashStringSeed(c.Key, seed)))
	}
	return sum
}

func stateDigest(kind history.Kind, state history.StateHash) uint64 {
	return state.Hi ^ state.Lo + uint64(kind)
}

func recordDigest(r *history.Record) uint64 {
	if r.Kind == history.Event {
		return eventDigest(r.ID, r.Payload, r.Changes)
	}
	return stateDigest(r.Kind, r.Extra.State)
}

// readRoom reads each of a room's logs but for its gaps, one of which follows each run whose spool was lost.
func readRoom(ctx context.Context, src source.Source, room string) (counts, digests map[string]uint64, _ error) {
	head, err := src.Head(ctx, room)
	if errors.Is(err, source.ErrNoRoom) {
		return nil, nil, nil // right for a room that was never loaded
	} else if err != nil {
		return nil, nil, err
	}
	unread, counts, digests := map[string]history.Positions{}, map[string]uint64{}, map[string]uint64{}
	for _, log := range head.Logs {
		held := history.Between(1, log.End)
		for _, m := range log.Missing {
			if m.Reason == source.Gap {
				held = held.Without(history.Between(m.From, m.To))
			}
		}
		unread[log.Replica], counts[log.Replica] = held, held.Size()
	}
	return counts, digests, readAll(ctx, src, room, unread, digests)
}

// readAll asks for the replicas together, since they share blocks.
func readAll(ctx context.Context, src source.Source, room string, unread map[string]history.Positions, digests map[string]uint64) error {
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
			for i := range span.Records {
				if r := &span.Records[i]; unread[span.Replica].Has(r.Pos) {
					digests[span.Replica] += recordDigest(r)
				}
			}
			unread[span.Replica] = unread[span.Replica].Without(history.Between(span.First(), span.Last()))
		}
		if first := ranges[0]; unread[first.Replica].Has(first.From) {
			return fmt.Errorf("a read of replica %s left out position %d and gave no error", first.Replica, first.From)
		}
	}
}

// compare holds each log to the records that its runs were given. A server
// whose spool is lost may have taken along those that weren't acknowledged.
func (t *truth) compare(counts map[string]uint64) (result bench.ReadBack) {
	now := time.Now()
	given, owed := map[string]uint64{}, map[string]uint64{}
	for _, r := range t.Runs {
		given[r.Replica] += r.records
		if r.records > 0 && r.held(period{now, now}) {
			owed[r.Replica] += r.saved()
		} else {
			owed[r.Replica] += r.records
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

// compareContents holds each log that has as many records as it was given to their digests.
func (t *truth) compareContents(counts, digests map[string]uint64) (result bench.ReadBack) {
	given, want := map[string]uint64{}, map[string]uint64{}
	for _, r := range t.Runs {
		given[r.Replica] += r.records
		want[r.Replica] += r.digest
	}
	for replica := range given {
		if counts[replica] == given[replica] && digests[replica] != want[replica] {
			result.Add(bench.ReadBack{Faults: 1, Example: fmt.Sprintf("replica %s of room %s has other records than it was given", replica, t.Room)})
		}
	}
	return result
}
