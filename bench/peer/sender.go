package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/lab/bench"
)

// packsInFlight lets a sender go on while an acknowledgement is slow.
const packsInFlight = 4

// sender gathers its logs' records into one message at each tick. Before zstd, a message is
//
//	sender serial
//	for each log: room replica firstPos count, then each record's content
type sender struct {
	peer   *peer
	number int
	js     jetstream.JetStream
	cancel context.CancelFunc
	stop   chan struct{}
	done   chan struct{}

	mu          sync.Mutex
	logs, dirty []*log
	content     []byte
	stamps      map[uint64]int64 // by serial, in Unix milliseconds: a moment before the message was published
}

type log struct {
	sender *sender
	name   bench.LogName
	saved  atomic.Uint64

	records      []byte // these under sender.mu
	packed, last history.Pos
	serial       uint64 // of its last message
}

// flight is a message on its way, with the position that it saves of each log.
type flight struct {
	ends  []end
	saved chan bool
}

type end struct {
	log *log
	pos history.Pos
}

func (s *sender) start() {
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel, s.stop, s.done = cancel, make(chan struct{}), make(chan struct{})
	flights := make(chan flight, packsInFlight)
	go s.send(ctx, flights)
	go s.acknowledge(flights)
}

func (s *sender) Log(name bench.LogName, _ []string) (bench.Log, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.logs = append(s.logs, &log{sender: s, name: name})
	return s.logs[len(s.logs)-1], nil
}

func (s *sender) Close(ctx context.Context) error {
	defer s.js.Conn().Close()
	defer context.AfterFunc(ctx, s.cancel)()
	close(s.stop)
	<-s.done
	return ctx.Err()
}

func (l *log) AppendRecord(r *history.Record) error {
	s := l.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.last == l.packed {
		s.dirty = append(s.dirty, l)
	}
	s.content = r.AppendContent(s.content[:0])
	l.records, l.last = field.Text(l.records, s.content), r.Pos
	return nil
}

func (l *log) Saved() history.Pos { return history.Pos(l.saved.Load()) }

func (s *sender) send(ctx context.Context, flights chan<- flight) {
	defer close(flights)
	time.Sleep(rand.N(s.peer.flushEvery)) // real servers don't tick together
	ticker := time.NewTicker(s.peer.flushEvery)
	defer ticker.Stop()
	var plain []byte
	for serial, last := uint64(1), false; !last; serial++ {
		select {
		case <-ticker.C:
		case <-s.stop:
			last = true
		}
		f := flight{saved: make(chan bool, 1)}
		plain, f.ends = s.pack(plain[:0], serial)
		if len(f.ends) == 0 {
			continue
		}
		message := s.peer.encoder.EncodeAll(plain, nil)
		flights <- f
		go func() { f.saved <- s.publish(ctx, message, serial) }()
	}
}

func (s *sender) pack(b []byte, serial uint64) ([]byte, []end) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ends := make([]end, len(s.dirty))
	s.stamps[serial] = time.Now().UnixMilli()
	b = s.appendHead(b, serial)
	for i, l := range s.dirty {
		b = append(l.appendHead(b, l.packed+1, int(l.last-l.packed)), l.records...)
		l.records, l.packed, l.serial, ends[i] = l.records[:0], l.last, serial, end{l, l.last}
	}
	s.dirty = s.dirty[:0]
	return b, ends
}

func (s *sender) appendHead(b []byte, serial uint64) []byte {
	return field.Uints(b, uint64(s.number), serial)
}

func (l *log) appendHead(b []byte, first history.Pos, count int) []byte {
	return field.Uints(field.Text(field.Text(b, l.name.Room), l.name.Replica), uint64(first), uint64(count))
}

// publish tries the sender's own stream, and then the others in turn.
func (s *sender) publish(ctx context.Context, message []byte, serial uint64) bool {
	id := jetstream.WithMsgID(fmt.Sprintf("%s.%d.%d", s.peer.run, s.number, serial))
	for stream := s.number; ctx.Err() == nil; stream++ {
		attempt, cancel := context.WithTimeout(ctx, s.peer.spillAfter)
		_, err := s.js.Publish(attempt, s.peer.subject(stream%s.peer.streams), message, id, jetstream.WithRetryAttempts(0))
		cancel()
		if err == nil {
			return true
		}
		time.Sleep(10 * time.Millisecond) // a stream without a leader fails at once
	}
	return false
}

// acknowledge counts a record as saved once every message up to its own is.
func (s *sender) acknowledge(flights <-chan flight) {
	defer close(s.done)
	whole := true
	for f := range flights {
		if whole = <-f.saved && whole; whole {
			for _, e := range f.ends {
				e.log.saved.Store(uint64(e.pos))
			}
		}
	}
}
