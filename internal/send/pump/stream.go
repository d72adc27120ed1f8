package pump

import (
	"cmp"
	"context"
	"time"

	"example.com/splitpoint/internal/send/flow"
	"example.com/splitpoint/internal/send/uplink"
)

const (
	// largeBytes is shared by the large entries that all streams have under way.
	largeBytes = flow.StreamBytes
	// streamTurn is how many runs or comparisons a stream makes before other
	// logs get a chance at its place.
	streamTurn = 64
	// roomPatience is how long large entries may hold their room before they are taken to be stuck.
	roomPatience = 2 * time.Second
)

// startStream gives a log a goroutine of its own, for work that would hold up
// the others: a large backlog or record, many gaps, or positions that have to be compared.
func (p *pump) startStream(w *writer) bool {
	if !p.link.Flow.BeginStream() {
		return false
	}
	w.busy = true
	s := stream{pump: p, writer: w}
	p.running.Go(func() {
		failure := s.run()
		p.post(func() {
			p.link.Flow.EndStream()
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
		if s.oldest.wait() != nil || (!w.halted() && !s.pump.link.Flow.Hot(w.backlog(), time.Now())) {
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
	unread, backlog := w.unread, w.backlog()
	share := p.link.Flow.StreamShare()
	done := s.read(share, func(r *reader) {
		p.link.Flow.Streamed(share)
		added = b.add(r, w, share)
		p.link.Flow.Streamed(b.bytes - share)
	})
	if !added {
		done()
		return
	}
	w.waiting = backlog.After(w.unread-unread, time.Now())
	before, f := s.latest, &flight{chained: make(chan struct{}), over: make(chan struct{})}
	s.oldest, s.previous, s.latest = s.previous, before, f
	p.running.Go(func() {
		defer close(f.over)
		defer b.release()
		defer done()
		defer p.link.Flow.Streamed(-b.bytes)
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
			b.receipts[0].succeeded, b.receipts[0].lapsed = outcome.Succeeded, outcome.Lapsed
			s.acknowledge(b.receipts[0])
		}
	})
}

// read lends a reader, and reports the flaws that it finds. If the next entry is large, it first
// waits for room for that one, or for so many bytes of such entries, which is taken until done.
func (s *stream) read(bytes int, use func(*reader)) (done func()) {
	allowance, p := 0, s.pump
	view, _ := s.writer.log.view(s.writer.unread)
	if size := view.FirstSize(); size > largeEntry {
		allowance = max(size, bytes)
	}
	s.writer.large = false
	room := int64(min(allowance, largeBytes))
	if room > 0 && !s.awaitRoom(room) {
		room = 0
	}
	if p.ctx.Err() != nil {
		return func() {}
	}
	r := newReader()
	r.allowance = allowance
	use(r)
	flaws := r.takeFlaws()
	if r.close(); flaws != nil {
		p.post(func() { p.reportFlaws(flaws) })
	}
	return func() {
		if room > 0 {
			p.largeBytes.Release(room)
			p.largeTurns.Add(1)
		}
	}
}

// awaitRoom reports false if it gives up, since logs whose nodes are down have all the room while this one's answer.
func (s *stream) awaitRoom(bytes int64) bool {
	for p := s.pump; p.ctx.Err() == nil; {
		turns := p.largeTurns.Load()
		ctx, cancel := context.WithTimeout(p.ctx, roomPatience)
		err := p.largeBytes.Acquire(ctx, bytes)
		if cancel(); err == nil || turns == p.largeTurns.Load() && p.link.Reaches(s.writer.partition) {
			return err == nil
		}
	}
	return false
}

func (s *stream) acknowledge(r receipt) {
	s.pump.post(func() {
		s.pump.acknowledge(r)
		s.pump.recorder.wakeWaiters()
	})
}
