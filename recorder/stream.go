package recorder

import (
	"cmp"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/uplink"
)

const (
	// streamBytes is shared by the runs that all streams are making at one time.
	streamBytes = 32 << 20
	maxRunBytes = 8 << 20
	// streamTurn is how many runs or comparisons a stream makes before other
	// logs get a chance at its place.
	streamTurn = 64
)

// startStream gives a log a goroutine of its own, for work that would hold up
// the others: a large backlog, or positions that have to be compared.
func (p *pump) startStream(w *writer) bool {
	if p.streams == maxStreams {
		return false
	}
	p.streams++
	w.busy = true
	s := stream{pump: p, writer: w, runBytes: min(streamBytes/p.streams, maxRunBytes)}
	p.running.Go(func() {
		failure := s.run()
		p.post(func() {
			p.streams, p.hurry = p.streams-1, true
			if failure != nil {
				p.fail(w, failure)
			} else {
				p.resume(w)
			}
		})
	})
	return true
}

// stream works on one log. It makes the next run while the last is on its way.
type stream struct {
	pump     *pump
	writer   *writer
	runBytes int
	saving   chan error // the outcome of the run that is on its way, if any
}

func (s *stream) run() *Error {
	w := s.writer
	for range streamTurn {
		var failure *Error
		if w.repeats {
			failure = s.compare()
		} else {
			failure = s.ship()
		}
		if failure != nil {
			return failure
		}
		if s.pump.ctx.Err() != nil || (!w.repeats && w.log.backlog(w.unread) < streamBacklog) {
			break
		}
	}
	return s.wait()
}

// wait returns once nothing is on its way.
func (s *stream) wait() *Error {
	saving := s.saving
	if s.saving = nil; saving != nil {
		if err := <-saving; err != nil {
			return s.writer.errorAt(0, 0, err)
		}
	}
	return nil
}

func (s *stream) ship() *Error {
	p, b := s.pump, newBatch()
	added := b.add(s.writer, s.runBytes)
	if flaws := b.flaws; flaws != nil {
		p.post(func() { p.reportFlaws(flaws) })
	}
	if !added {
		return nil
	}
	shipment := p.link.Prepare(b.runs)
	if failure := s.wait(); failure != nil {
		return failure
	}
	saving := make(chan error, 1)
	s.saving = saving
	p.running.Go(func() {
		var refusal error
		err := shipment.Save(p.ctx, func(outcomes []uplink.Outcome) { refusal = outcomes[0].Err })
		if err = cmp.Or(err, refusal); err == nil {
			s.acknowledge(b.receipts[0])
		}
		batches.Put(b)
		saving <- err
	})
	return nil
}

func (s *stream) acknowledge(r receipt) {
	s.pump.post(func() {
		s.pump.acknowledge(r)
		s.pump.recorder.wakeWaiters()
	})
}

// compare checks positions that were given again against what is saved.
func (s *stream) compare() *Error {
	if failure := s.wait(); failure != nil {
		return failure
	}
	w, b := s.writer, newBatch()
	defer batches.Put(b)
	request, tags := b.repeats(w)
	if w.repeats = false; len(tags) == 0 {
		return nil
	}
	reply, err := s.pump.link.Compare(s.pump.ctx, request)
	if err != nil {
		return w.errorAt(0, 0, err)
	}
	next := request.From + history.Pos(reply.Same)
	if reply.Same == len(tags) {
		s.acknowledge(receipt{writer: w, pos: next - 1, offset: w.unread})
		return nil
	}
	if reply.Same > 0 {
		s.acknowledge(receipt{writer: w, pos: next - 1})
	}
	if reply.InGap {
		return w.errorAt(next, tags[reply.Same], ErrInGap)
	}
	return w.errorAt(next, tags[reply.Same], ErrConflict)
}
