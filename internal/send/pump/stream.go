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

// offerAlone gives an outbox a goroutine of its own, for work that would hold up
// the others: a large backlog or record, many gaps, or entries that have to be compared.
func (s *sender) offerAlone(o outbox) uptake {
	if !s.flow.BeginStream(o.offsets().partition, time.Now()) {
		return noRoom
	}
	alone := stream{sender: s, outbox: o, cursor: o.offsets()}
	s.running.Go(func() {
		err := alone.run()
		s.post(func() {
			s.flow.EndStream()
			s.owner.hasten()
			o.returned(err)
		})
	})
	return taken
}

// stream works on one log, as a pipeline: while one run is being saved, the
// next is chained and compressed, and the one after that is read.
type stream struct {
	*sender
	outbox                   outbox
	cursor                   *cursor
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

func (s *stream) run() error {
	for range streamTurn {
		if !s.cursor.repeats {
			s.launch()
		} else if s.latest.wait() != nil {
			break
		} else if err := s.outbox.compare(s); err != nil {
			return err
		}
		if s.oldest.wait() != nil || !s.needed() {
			break
		}
	}
	return s.latest.wait()
}

// needed leaves it to the next round whether a log that the nodes shed has to wait.
func (s *stream) needed() bool {
	now := time.Now()
	return s.cursor.halted() || s.flow.Hot(s.backlog(), now) && !s.flow.Shedding(now).Holds(s.cursor.partition)
}

func (s *stream) backlog() flow.Backlog {
	return flow.Backlog{Partition: s.cursor.partition, Bytes: s.outbox.unsent().Size(), Since: s.cursor.waiting}
}

// launch reads the next run, and hands it on.
func (s *stream) launch() {
	b, c := newBatch(), s.cursor
	var added bool
	unread, backlog := c.unread, s.backlog()
	share := s.flow.StreamShare(c.partition, time.Now())
	done := s.read(share, func(r *reader) {
		s.flow.Streamed(share)
		added = s.outbox.fill(b, r, share)
		s.flow.Streamed(b.bytes - share)
	})
	if !added {
		done()
		return
	}
	c.waiting = backlog.After(c.unread-unread, time.Now())
	before, f := s.latest, &flight{chained: make(chan struct{}), over: make(chan struct{})}
	s.oldest, s.previous, s.latest = s.previous, before, f
	s.running.Go(func() {
		defer close(f.over)
		defer b.release()
		defer done()
		defer s.flow.Streamed(-b.bytes)
		if before != nil {
			<-before.chained
		}
		short := b.chain(s.link, &s.bases)
		close(f.chained)
		shipment := s.link.Prepare(b.runs, short)
		f.err = before.wait()
		if f.err != nil {
			return
		}
		var outcome uplink.Outcome
		left := time.Now()
		err := shipment.Save(s.ctx, func(outcomes []uplink.Outcome) { outcome = outcomes[0] })
		f.err = cmp.Or(err, outcome.Err)
		if f.err == nil {
			s.flow.StreamSaved(time.Since(left), time.Now())
			s.acknowledge(b.receiptFor(outcome))
		}
	})
}

// read lends a reader, and reports the flaws that it finds. If the next entry is large, it first
// waits for room for that one, or for so many bytes of such entries, which is taken until done.
func (s *stream) read(bytes int, use func(*reader)) (done func()) {
	allowance := 0
	if size := s.outbox.unsent().FirstSize(); size > largeEntry {
		allowance = max(size, bytes)
	}
	s.cursor.large = false
	room := int64(min(allowance, largeBytes))
	if room > 0 && !s.awaitRoom(room) {
		room = 0
	}
	if s.ctx.Err() != nil {
		return func() {}
	}
	r := newReader()
	r.allowance = allowance
	use(r)
	flaws := r.takeFlaws()
	r.close()
	if flaws != nil {
		s.post(func() { s.owner.reportFlaws(flaws) })
	}
	return func() {
		if room > 0 {
			s.largeRoom.Release(room)
			s.largeTurns.Add(1)
		}
	}
}

// awaitRoom reports false if it gives up, since logs whose nodes are down have all the room while this one's answer.
func (s *stream) awaitRoom(bytes int64) bool {
	for s.ctx.Err() == nil {
		turns := s.largeTurns.Load()
		ctx, cancel := context.WithTimeout(s.ctx, roomPatience)
		err := s.largeRoom.Acquire(ctx, bytes)
		cancel()
		if err == nil || turns == s.largeTurns.Load() && s.link.Reaches(s.cursor.partition) {
			return err == nil
		}
	}
	return false
}

func (s *stream) acknowledge(r receipt) {
	s.post(func() {
		s.outbox.acknowledge(r)
		s.owner.freed()
	})
}
