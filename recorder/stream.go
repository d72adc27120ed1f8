package recorder

import (
	"cmp"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

const (
	// streamBytes is shared by the runs that all streams are making at one time.
	streamBytes = 16 << 20
	maxRunBytes = 6 << 20 // even of the smallest records, fewer than pack.MaxRecords
	// streamTurn is how many runs or comparisons a stream makes before other
	// logs get a chance at its place.
	streamTurn = 64
)

// startStream gives a log a goroutine of its own, for work that would hold up
// the others: a large backlog, or positions that have to be compared.
func (p *pump) startStream(w *writer) bool {
	if p.streams.Load() == maxStreams {
		return false
	}
	p.streams.Add(1)
	w.busy = true
	s := stream{pump: p, writer: w}
	p.running.Go(func() {
		failure := s.run()
		p.post(func() {
			p.streams.Add(-1)
			p.hurry = true
			if failure != nil {
				p.fail(w, failure)
			} else {
				p.resume(w)
			}
		})
	})
	return true
}

// stream works on one log, as a pipeline: while one run is being saved, the
// next is chained and compressed, and the one after that is read.
type stream struct {
	pump                     *pump
	writer                   *writer
	oldest, previous, latest *flight
}

// flight is a run that the stream has handed on.
type flight struct {
	chained, over chan struct{}
	err           error // its own, or an earlier run's
}

// wait returns once the run and those before it are saved, or one has failed.
func (f *flight) wait() error {
	if f == nil {
		return nil
	}
	<-f.over
	return f.err
}

func (s *stream) run() *Error {
	w := s.writer
	for range streamTurn {
		if !w.repeats {
			s.ship()
		} else if s.latest.wait() != nil {
			break
		} else if failure := s.compare(); failure != nil {
			return failure
		}
		if s.oldest.wait() != nil || (!w.repeats && !s.pump.hot(w, w.log.backlog(w.unread), time.Now())) {
			break
		}
	}
	if err := s.latest.wait(); err != nil {
		return w.errorAt(0, 0, err)
	}
	return nil
}

func (s *stream) ship() {
	p, w, b := s.pump, s.writer, newBatch()
	var added bool
	unread, backlog := w.unread, w.log.backlog(w.unread)
	if s.read(func(r *reader) { added = b.add(r, w, min(streamBytes/int(p.streams.Load()), maxRunBytes)) }); !added {
		return
	}
	w.sent(w.unread-unread, backlog, time.Now())
	before, f := s.latest, &flight{chained: make(chan struct{}), over: make(chan struct{})}
	s.oldest, s.previous, s.latest = s.previous, before, f
	p.running.Go(func() {
		defer close(f.over)
		defer b.release()
		if before != nil {
			<-before.chained
		}
		b.chain()
		close(f.chained)
		shipment := p.link.Prepare(b.runs)
		if f.err = before.wait(); f.err != nil {
			return
		}
		var outcome uplink.Outcome
		err := shipment.Save(p.ctx, func(outcomes []uplink.Outcome) { outcome = outcomes[0] })
		if f.err = cmp.Or(err, outcome.Err); f.err == nil {
			b.receipts[0].succeeded = outcome.Succeeded
			s.acknowledge(b.receipts[0])
		}
	})
}

// read lends a reader, and reports the flaws that it finds.
func (s *stream) read(use func(*reader)) {
	r := newReader()
	use(r)
	flaws := r.takeFlaws()
	if r.close(); flaws != nil {
		s.pump.post(func() { s.pump.reportFlaws(flaws) })
	}
}

func (s *stream) acknowledge(r receipt) {
	s.pump.post(func() {
		s.pump.acknowledge(r)
		s.pump.recorder.wakeWaiters()
	})
}

// compare checks positions that were given again against what is saved.
func (s *stream) compare() *Error {
	var (
		w       = s.writer
		request protocol.CompareRequest
		tags    []uint64
	)
	s.read(func(r *reader) { request, tags = r.repeats(w) })
	if w.repeats = false; len(tags) == 0 {
		return nil
	}
	reply, err := s.pump.link.Compare(s.pump.ctx, request)
	if err != nil {
		return w.errorAt(0, 0, err)
	}
	next := request.From + history.Pos(reply.Same)
	if reply.Same == len(tags) {
		s.acknowledge(receipt{writer: w, pos: next - 1, offset: w.unread, repeat: true})
		return nil
	}
	if reply.Same > 0 {
		s.acknowledge(receipt{writer: w, pos: next - 1, repeat: true})
	}
	if reply.InGap {
		return w.errorAt(next, tags[reply.Same], ErrInGap)
	}
	return w.errorAt(next, tags[reply.Same], ErrConflict)
}
