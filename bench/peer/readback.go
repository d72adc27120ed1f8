package main

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/lab/bench"
)

// reading is what has been read back of one sender's messages.
type reading struct {
	mu      sync.Mutex
	oldest  uint64          // the serial from which on every message is retained
	seen    map[uint64]bool // serials: a message may lie on two streams
	tallies map[bench.LogName]*bench.Tally
}

// ReadBack reads all of this run's messages, since a stream can't find one room.
func (p *peer) ReadBack(ctx context.Context, _ []string) (map[bench.LogName]*bench.Tally, error) {
	p.wary = false // a reader's pings wait behind its messages
	// After a fault the servers may still be electing their leaders.
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		tallies, err := p.readAll(ctx)
		if !isElection(err) || time.Now().After(giveUp) {
			return tallies, err
		}
	}
}

func isElection(err error) bool {
	if refusal, ok := errors.AsType[*jetstream.APIError](err); ok {
		return refusal.Code == http.StatusServiceUnavailable
	}
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, jetstream.ErrNoStreamResponse) // nobody answers for a stream that has no leader
}

func (p *peer) readAll(ctx context.Context) (map[bench.LogName]*bench.Tally, error) {
	js, err := p.connect(0)
	if err != nil {
		return nil, err
	}
	defer js.Conn().Close()
	retained, err := p.stopExpiry(ctx, js)
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	readings := make([]reading, len(p.senders))
	for i, s := range p.senders {
		oldest := s.firstStampedFrom(retained)
		readings[i] = reading{oldest: oldest, seen: map[uint64]bool{}, tallies: s.talliesFrom(oldest)}
	}
	var streams, unpacking errgroup.Group
	unpacking.SetLimit(runtime.GOMAXPROCS(0))
	for stream := range p.streams {
		streams.Go(func() error {
			return p.readStream(ctx, stream, func(message []byte) {
				unpacking.Go(func() error { return unpack(decoder, message, readings) })
			})
		})
	}
	if err := cmp.Or(streams.Wait(), unpacking.Wait()); err != nil {
		return nil, err
	}
	tallies := map[bench.LogName]*bench.Tally{}
	for i := range readings {
		maps.Copy(tallies, readings[i].tallies)
	}
	return tallies, nil
}

// stopExpiry returns the stamp from which on every message is still there. A
// message is stored after it is stamped, so this compares no two machines' clocks.
func (p *peer) stopExpiry(ctx context.Context, js jetstream.JetStream) (retained int64, err error) {
	if p.retention == 0 || p.retained != 0 { // a later stamp would excuse messages that are still there
		return p.retained, nil
	}
	for stream := range p.streams {
		config := p.streamConfig(stream)
		config.MaxAge = 0
		if _, err := js.UpdateStream(ctx, config); err != nil {
			return 0, err
		}
	}
	const lag = 2 * time.Second // until a leader has acted on that
	p.retained = time.Now().Add(lag - p.retention).UnixMilli()
	return p.retained, nil
}

// firstStampedFrom returns the serial from which on no message has an earlier stamp than the one given.
func (s *sender) firstStampedFrom(retained int64) (first uint64) {
	for serial, stamp := range s.stamps {
		if stamp < retained {
			first = max(first, serial+1)
		}
	}
	return first
}

// talliesFrom starts a tally for each log, with all of it expired if its last message is.
func (s *sender) talliesFrom(oldest uint64) map[bench.LogName]*bench.Tally {
	tallies := map[bench.LogName]*bench.Tally{}
	for _, l := range s.logs {
		tallies[l.name] = new(bench.Tally)
		if l.serial < oldest {
			tallies[l.name].Expired = l.packed
		}
	}
	return tallies
}

func (p *peer) readStream(ctx context.Context, stream int, take func([]byte)) error {
	js, err := p.connect(stream)
	if err != nil {
		return err
	}
	defer js.Conn().Close()
	// An empty message marks the end. A server that was paused may still take itself for the leader, and tell an earlier one.
	end, err := js.Publish(ctx, p.subject(stream), p.encoder.EncodeAll(p.senders[0].appendHead(nil, 0), nil))
	if err != nil {
		return err
	}
	consumer, err := p.consumerOnLeader(ctx, js, stream)
	if err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxBytes(maxMessageBytes))
	if err != nil {
		return err
	}
	defer messages.Stop()
	for read := uint64(0); read < end.Sequence; {
		message, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return err
		}
		metadata, err := message.Metadata()
		if err != nil {
			return err
		}
		take(message.Data())
		read = metadata.Sequence.Stream
	}
	return nil
}

// consumerOnLeader asks until the servers place a consumer with the stream's
// leader. After an overload a follower may be gigabytes behind.
func (p *peer) consumerOnLeader(ctx context.Context, js jetstream.JetStream, number int) (jetstream.Consumer, error) {
	for {
		stream, err := js.Stream(ctx, streamName(number))
		if err != nil {
			return nil, err
		}
		consumer, err := stream.OrderedConsumer(ctx, jetstream.OrderedConsumerConfig{FilterSubjects: []string{p.subject(number)}})
		if err != nil {
			return nil, err
		}
		streams, consumers := stream.CachedInfo().Cluster, consumer.CachedInfo().Cluster
		if streams == nil || (consumers != nil && consumers.Leader == streams.Leader) {
			return consumer, nil
		}
		_ = stream.DeleteConsumer(ctx, consumer.CachedInfo().Name) // an idle one also goes by itself
	}
}

// unpack adds a message's records to its sender's tallies.
func unpack(decoder *zstd.Decoder, message []byte, readings []reading) error {
	plain, err := decoder.DecodeAll(message, nil)
	if err != nil {
		return err
	}
	in := field.NewReader(plain)
	sender, serial := in.Uint(), in.Uint()
	if sender >= uint64(len(readings)) {
		return history.ErrMalformed
	}
	r := &readings[sender]
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen[serial] || serial < r.oldest {
		return nil
	}
	r.seen[serial] = true
	for len(in.Rest()) > 0 {
		tally, first := r.tallies[bench.LogName{Room: in.View(), Replica: in.View()}], history.Pos(in.Uint())
		if tally == nil {
			return history.ErrMalformed
		}
		if r.oldest > 0 && (tally.Records == 0 || first <= tally.Expired) {
			tally.Expired = first - 1
		}
		for i := range history.Pos(in.Count()) {
			tally.Add(first+i, in.Bytes())
		}
	}
	if !in.Done() {
		return history.ErrMalformed
	}
	return nil
}
