package aged

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	origin = "o"
	keys   = 32
)

// story makes up one room, whose events add to counters.
type story struct {
	room string
	// splitAt is the number of the event at which the last replica adds one too many, or zero.
	splitAt uint64

	random   *rand.Rand
	events   uint64
	counts   [keys]int64
	splitKey int
	logs     []*storyLog // of the replicas in use
	chainer  history.Chainer
}

// storyLog is what a recorder would keep of a log.
type storyLog struct {
	replica      string
	epoch        uint64
	chain        history.ChainHash
	progress     *history.Progress
	checkpointed time.Time
}

func newStory(seed uint64, room string) *story {
	return &story{room: room, random: rand.New(rand.NewPCG(seed, xxh3.HashString(room)))}
}

// pods names the replicas of one deploy.
func pods(deploy, count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprintf("web-%04d-%d", deploy, i)
	}
	return names
}

// deploy puts new replicas in the place of as many old ones, if there are any, and returns the restores by which they take over.
func (s *story) deploy(replicas []string, at time.Time) ([]history.Span, error) {
	old := s.logs
	s.logs = nil
	for _, replica := range replicas {
		progress, err := history.Resume(new(history.Origins), history.Checkpoint{})
		if err != nil {
			return nil, err
		}
		chain := history.ChainStart(s.room, replica)
		s.logs = append(s.logs, &storyLog{replica: replica, epoch: protocol.EpochAt(at), chain: chain, progress: progress, checkpointed: at})
	}
	records := make([][]history.Record, len(old))
	for i, source := range old {
		held := source.progress.Checkpoint(source.chain)
		snapshot := &history.Extra{Cut: held.Cut, State: held.State, From: history.Place{Replica: source.replica, Pos: held.Pos}}
		records[i] = []history.Record{{Kind: history.Restore, Time: at.UnixNano(), Extra: snapshot}}
	}
	return s.enter(records, at)
}

// play has every replica apply so many events, which are spread over a stretch of time.
func (s *story) play(events int, stretch time.Duration, end time.Time) ([]history.Span, error) {
	records, gap := make([][]history.Record, len(s.logs)), stretch/time.Duration(events)
	for left := events; left > 0; left-- {
		s.events++
		key, n := s.random.IntN(keys), 1+s.random.Int64N(1e9)
		if s.events == s.splitAt {
			s.splitKey = key
		}
		before, name := s.counts[key], fmt.Sprint("k", key)
		s.counts[key] += n
		record := history.Record{
			ID: history.ID{Origin: origin, Seq: s.events}, Payload: fmt.Appendf(nil, `{"key":%q,"n":%d,"op":"add"}`, name, n),
			Changes: []history.Change{{Key: name, Before: counter(before), After: counter(before + n)}},
		}
		for i := range s.logs {
			switch {
			case i < len(s.logs)-1 || s.splitAt == 0 || key != s.splitKey:
			case s.events == s.splitAt:
				record.Changes = []history.Change{{Key: name, Before: counter(before), After: counter(before + n + 1)}}
			case s.events > s.splitAt:
				record.Changes = []history.Change{{Key: name, Before: counter(before + 1), After: counter(before + n + 1)}}
			}
			record.Time = end.Add(-time.Duration(left)*gap).UnixNano() + s.random.Int64N(int64(gap))
			records[i] = append(records[i], record)
		}
	}
	return s.enter(records, end)
}

func counter(count int64) []byte {
	if count == 0 {
		return nil
	}
	return fmt.Appendf(nil, `{"count":%d}`, count)
}

// enter gives each log's next records their positions, chain and checkpoints.
func (s *story) enter(records [][]history.Record, at time.Time) ([]history.Span, error) {
	spans := make([]history.Span, len(records))
	for i := range spans {
		log := s.logs[i]
		span := history.Span{Replica: log.replica, Epoch: log.epoch, Prev: log.chain, Records: records[i]}
		for n := range span.Records {
			record := &span.Records[n]
			record.Pos = log.progress.Pos + 1
			log.chain = s.chainer.NextRecord(log.chain, record)
			if _, err := log.progress.Advance(record); err != nil {
				return nil, err
			}
			if at.Sub(log.checkpointed) >= history.Lap(week) || record.Pos%history.DefaultInterval == 0 {
				span.Checkpoints, log.checkpointed = append(span.Checkpoints, log.progress.Checkpoint(log.chain)), at
			}
		}
		span.Chain = log.chain
		spans[i] = span
	}
	return spans, nil
}
