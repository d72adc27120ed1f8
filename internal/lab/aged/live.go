package aged

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/recorder"
)

// live is the present: rooms that go on through a real recorder.
type live struct {
	rooms []*story
	logs  map[bench.LogName]*liveLog

	mu    sync.Mutex
	waits []time.Duration // for acknowledgements
}

type liveLog struct {
	*recorder.Log
	tally bench.Tally

	// live.mu guards these.
	saved   history.Pos
	unsaved []time.Time // when each later record was appended
}

// record deploys new replicas of some rooms, and gives each room an event at once, and then at a pace while the work lasts.
// It reads all of that back, and returns how long each record waited to be acknowledged.
func (s *site) record(ctx context.Context, rooms []*story, replicas []string, pace time.Duration, work ...step) ([]time.Duration, error) {
	l := &live{rooms: rooms, logs: map[bench.LogName]*liveLog{}}
	options := recorder.Options{Cluster: s.cluster.File, Spool: filepath.Join(s.dir, "spool"), WaitWhenFull: true, OnSaved: l.noteSaved}
	r, err := recorder.Open(options)
	if err != nil {
		return nil, err
	}
	err = l.open(r, replicas)
	if err == nil {
		done, played := make(chan struct{}), make(chan error)
		go func() { played <- l.play(pace, done) }()
		err = s.inOrder(ctx, work...)
		close(done)
		err = errors.Join(err, <-played)
	}
	if err := errors.Join(err, r.Close(ctx)); err != nil {
		return nil, err
	}
	return l.waits, l.readBack(ctx, &bench.Cluster{Source: s.reader})
}

func (l *live) open(r *recorder.Recorder, replicas []string) error {
	for _, room := range l.rooms {
		for _, replica := range replicas {
			log, err := r.Log(room.room, replica, replicas...)
			if err != nil {
				return err
			}
			l.logs[bench.LogName{Room: room.room, Replica: replica}] = &liveLog{Log: log}
		}
	}
	return l.appendToAll(func(room *story) ([]history.Span, error) { return room.deploy(replicas, time.Now()) })
}

func (l *live) play(pace time.Duration, done <-chan struct{}) error {
	for ticks := time.Tick(pace); ; {
		if err := l.appendToAll(func(room *story) ([]history.Span, error) { return room.play(1, time.Microsecond, time.Now()) }); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-done:
			return nil
		}
	}
}

func (l *live) appendToAll(next func(*story) ([]history.Span, error)) error {
	for _, room := range l.rooms {
		spans, err := next(room)
		if err != nil {
			return err
		}
		for _, span := range spans {
			log := l.logs[bench.LogName{Room: room.room, Replica: span.Replica}]
			for _, record := range span.Records {
				log.tally.Add(record.Pos, record.AppendContent(nil))
				l.mu.Lock()
				log.unsaved = append(log.unsaved, time.Now())
				l.mu.Unlock()
				if err := log.AppendRecord(&record); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (l *live) noteSaved(of *recorder.Log, pos history.Pos) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for log := l.logs[bench.LogName{Room: of.Room(), Replica: of.Replica()}]; log.saved < pos; log.saved++ {
		l.waits, log.unsaved = append(l.waits, time.Since(log.unsaved[0])), log.unsaved[1:]
	}
}

func (l *live) readBack(ctx context.Context, from *bench.Cluster) error {
	var rooms []string
	for _, room := range l.rooms {
		rooms = append(rooms, room.room)
	}
	read, err := from.ReadBack(ctx, rooms)
	if err != nil {
		return err
	}
	for name, log := range l.logs {
		if got := read[name]; got == nil || *got != log.tally {
			return fmt.Errorf("log %v: sent %+v, and read back %+v", name, log.tally, got)
		}
	}
	return nil
}

// underLoad does some work while new rooms, whose names begin alike, get 2,000 records a second.
func (s *site) underLoad(prefix string, work ...step) step {
	return func(ctx context.Context) error {
		waits, err := s.record(ctx, s.stories(prefix, 50), pods(0, 4), 100*time.Millisecond, work...)
		if err == nil {
			spread := bench.SpreadOf(waits)
			s.figure("  acknowledged p50 / p99 / max", "%d / %d / %d ms", spread.P50.Milliseconds(), spread.P99.Milliseconds(), spread.Max.Milliseconds())
		}
		return err
	}
}

func (r *run) stories(prefix string, count int) []*story {
	rooms := make([]*story, count)
	for i := range rooms {
		rooms[i] = newStory(r.Seed, fmt.Sprintf("%s-%d", prefix, i))
	}
	return rooms
}
