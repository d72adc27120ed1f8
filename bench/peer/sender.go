package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/nats-io/nats.go/jetstream"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/bench"
	"example.com/splitpoint/internal/field"
)

// packsInFlight lets a sender go on while an acknowledgement is slow.
const packsInFlight = 4

// sender gathers its logs' records into one message at each tick. Before zstd, a message is
//
//	sender serial stamp    stamp in Unix milliseconds
//	for each log: room replica firstPos count, then each record's content
type sender struct {
	peer   *peer
	number int
	js     jetstream.JetStream
	cancel context.CancelFunc
	stop   chan struct{}
	done   chan struct{}

	mu      sync.Mutex
	dirty   []*log
	content []byte
}

type log struct {
	sender *sender
	name   bench.LogName
	saved  atomic.Uint64

	records      []byte // these three under sender.mu
	packed, last history.Pos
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

func startSender(p *peer, number int, js jetstream.JetStream) *sender {
	ctx, cancel := context.WithCancel(context.Background())
	s := &sender{peer: p, number: number, js: js, cancel: cancel, stop: make(chan struct{}), done: make(chan struct{})}
	flights := make(chan flight, packsInFlight)
	go s.send(ctx, flights)
	go s.acknowledge(flights)
	return s
}

func (s *sender) Log(name bench.LogName, _ []string) (bench.Log, error) {
	return &log{sender: s, name: name}, nil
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
		plain, f.ends = s.pack(field.Uints(plain[:0], uint64(s.number), serial, uint64(time.Now().UnixMilli())))
		if len(f.ends) == 0 {
			continue
		}
		message := s.peer.encoder.EncodeAll(plain, nil)
		flights <- f
		go func() { f.saved <- s.publish(ctx, message, serial) }()
	}
}

func (s *sender) pack(b []byte) ([]byte, []end) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ends := make([]end, len(s.dirty))
	for i, l := range s.dirty {
		b = field.Text(field.Text(b, l.name.Room), l.name.Replica)
		b = append(field.Uints(b, uint64(l.packed+1), uint64(l.last-l.packed)), l.records...)
		l.records, l.packed, ends[i] = l.records[:0], l.last, end{l, l.last}
	}
	s.dirty = s.dirty[:0]
	return b, ends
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

// unpack adds a message's records to the tallies, unless it was seen on another stream.
func unpack(decoder *zstd.Decoder, message []byte, seen map[[2]uint64]bool, tallies map[bench.LogName]*bench.Tally) error {
	plain, err := decoder.DecodeAll(message, nil)
	if err != nil {
		return err
	}
	in := field.NewReader(plain)
	id := [2]uint64{in.Uint(), in.Uint()}
	if seen[id] {
		return nil
	}
	seen[id] = true
	for in.Uint(); len(in.Rest()) > 0 && !in.Failed(); {
		name := bench.LogName{Room: in.Text(), Replica: in.Text()}
		if tallies[name] == nil {
			tallies[name] = new(bench.Tally)
		}
		tally, first := tallies[name], history.Pos(in.Uint())
		for i := range history.Pos(in.Count()) {
			tally.Add(first+i, in.Bytes())
		}
	}
	if !in.Done() {
		return history.ErrMalformed
	}
	return nil
}
