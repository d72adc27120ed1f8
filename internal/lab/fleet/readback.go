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

// readBack reads all the rooms, which checks their hash chains, and holds each log's records
// to what it was given from some time on. No room may take a step, and the servers must have saved all.
func (d *day) readBack(ctx context.Context, from time.Time) bench.ReadBack {
	var truths []*truth
	for _, known := range d.truths.Range {
		truths = append(truths, known.(sharedTruth).truth)
	}
	return bench.ReadRooms(ctx, len(truths), func(i int) (bench.ReadBack, error) {
		t := truths[i]
		logs, err := readRoom(ctx, d.cluster.Source, t.Room)
		if err != nil {
			return bench.ReadBack{}, fmt.Errorf("room %s: %w", t.Room, err)
		}
		return t.compare(logs, from), nil
	})
}

// age says that a run had been given so many records before some time.
type age struct {
	at      time.Time
	records uint64
}

// noteAge comes before each record.
func (r *run) noteAge(now time.Time) {
	const every = 10 * time.Second
	if len(r.ages) == 0 || now.Sub(r.ages[len(r.ages)-1].at) >= every {
		r.ages = append(r.ages, age{now, r.records})
	}
}

// mayBeGone counts the first records, of which none is known to be younger than some time.
func (r *run) mayBeGone(from time.Time) uint64 {
	if from.IsZero() {
		return 0
	}
	for _, a := range r.ages {
		if !a.at.Before(from) {
			return a.records
		}
	}
	return r.records
}

// digest stands for a record. It is short, since one is kept of each.
type digest uint32

// eventDigest is the same for an event as it is given and as it is read, whatever the order of its changes.
func eventDigest(id history.ID, payload []byte, changes []history.Change) digest {
	seed := xxh3.HashSeed(payload, xxh3.HashStringSeed(id.Origin, id.Seq))
	sum := seed
	for _, c := range changes {
		sum += xxh3.HashSeed(c.After, xxh3.HashSeed(c.Before, xxh3.HashStringSeed(c.Key, seed)))
	}
	return digest(sum)
}

func stateDigest(kind history.Kind, state history.StateHash) digest {
	return digest(state.Hi ^ state.Lo + uint64(kind))
}

func recordDigest(r *history.Record) digest {
	if r.Kind == history.Event {
		return eventDigest(r.ID, r.Payload, r.Changes)
	}
	return stateDigest(r.Kind, r.Extra.State)
}

// readRoom reads each of a room's logs but for what has expired, and for its gaps, one of which follows each run whose spool was lost.
func readRoom(ctx context.Context, src source.Source, room string) (map[string][]digest, error) {
	head, err := src.Head(ctx, room)
	if errors.Is(err, source.ErrNoRoom) {
		return nil, nil // right for a room that was never loaded
	} else if err != nil {
		return nil, err
	}
	unread, digests := map[string]history.Positions{}, map[string][]digest{}
	for _, log := range head.Logs {
		held := history.Between(log.Expired+1, log.End)
		for _, m := range log.Missing {
			if m.Reason == source.Gap {
				held = held.Without(history.Between(m.From, m.To))
			}
		}
		unread[log.Replica] = held
	}
	for {
		err := readAll(ctx, src, room, unread, digests)
		missing, _ := errors.AsType[*source.MissingError](err)
		if missing == nil || !passExpired(unread, missing.Missing) {
			return digests, err
		}
	}
}

// passExpired gives up the positions that have expired since the head, and reports whether there were any.
// If they were too young for that, the comparison finds them lost.
func passExpired(unread map[string]history.Positions, missing []source.Missing) (passed bool) {
	for _, m := range missing {
		if m.Reason == source.Expired && unread[m.Replica].Has(m.From) {
			unread[m.Replica], passed = unread[m.Replica].Without(history.Between(m.From, max(m.From, m.To))), true
		}
	}
	return passed
}

// readAll asks for the replicas together, since they share blocks.
func readAll(ctx context.Context, src source.Source, room string, unread map[string]history.Positions, digests map[string][]digest) error {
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
					digests[span.Replica] = append(digests[span.Replica], recordDigest(r))
				}
			}
			unread[span.Replica] = unread[span.Replica].Without(history.Between(span.First(), span.Last()))
		}
		if first := ranges[0]; unread[first.Replica].Has(first.From) {
			return fmt.Errorf("a read of replica %s left out position %d and gave no error", first.Replica, first.From)
		}
	}
}

// compare holds each log to the very records that its runs were given. A server
// whose spool is lost may have taken along those that weren't acknowledged.
func (t *truth) compare(logs map[string][]digest, from time.Time) (result bench.ReadBack) {
	now := time.Now()
	given, owed := map[string][]digest{}, map[string][]digest{}
	for _, r := range t.Runs {
		saved := r.digests
		if r.records > 0 && r.held(period{now, now}) {
			saved = saved[:min(r.saved(), r.records)]
		}
		saved = saved[min(r.mayBeGone(from), uint64(len(saved))):]
		given[r.Replica], owed[r.Replica] = append(given[r.Replica], r.digests...), append(owed[r.Replica], saved...)
	}
	for replica := range given {
		got := logs[replica]
		result.Records += uint64(len(got))
		if lost, strange := surplus(owed[replica], got), surplus(got, given[replica]); lost+strange > 0 {
			result.Faults++
			result.Example = fmt.Sprintf("replica %s of room %s lacks %d of its %d saved records, and has %d that it wasn't given", replica, t.Room, lost, len(owed[replica]), strange)
		}
	}
	return result
}

// surplus counts the records of some that have no match of their own among others.
func surplus(some, others []digest) (n int) {
	unmatched := make(map[digest]int, len(others))
	for _, d := range others {
		unmatched[d]++
	}
	for _, d := range some {
		if unmatched[d]--; unmatched[d] < 0 {
			n++
		}
	}
	return n
}
