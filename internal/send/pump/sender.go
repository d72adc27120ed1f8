package pump

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/send/flow"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
)

// spoolPerBases bounds what short records rest on, by the spool's limit.
const spoolPerBases = 8

// sender moves entries from outboxes to the nodes, as fast as the link's flow allows: those
// of quiet logs in shared batches, and the others in streams. It knows only offsets in the spool,
// and nothing of positions, claims or recovery. Its own methods are for the pump's goroutine.
type sender struct {
	*jobs
	link  *uplink.Link
	flow  *flow.Flow
	owner owner
	bases pack.Budget

	batch  *batch        // that is being filled, if any
	waited time.Duration // by its runs, in all

	largeRoom  *semaphore.Weighted // for the entries that are larger than a stream's share
	largeTurns atomic.Int64        // how often some of that was given back
}

// owner is what a sender needs of the pump, on that one's goroutine.
type owner interface {
	reportFlaws([]flaw)
	hasten()
	freed()
}

// outbox is a run, as the sender sees it. From when it is taken until landed or returned, nobody else may read its entries.
type outbox interface {
	offsets() *cursor
	// unsent returns the entries from the cursor on.
	unsent() spool.View
	// fill adds about so many bytes of them to a batch as one run, with its receipt, and moves the cursor on.
	fill(b *batch, r *reader, maxBytes int) (added bool)
	// compare takes the place of fill while the cursor says repeats.
	compare(*stream) error

	// The rest is called on the pump's goroutine.

	// acknowledge takes in that some entries are dealt with.
	acknowledge(receipt)
	// landed is acknowledge for a shared batch, which gives the outbox back too.
	landed(receipt)
	// returned gives it back after a stream, or after any failure.
	returned(error)
}

// cursor is how far an outbox has been read.
type cursor struct {
	partition cluster.Partition // where its entries go
	unread    uint64            // the spool offset of the next entry
	waiting   time.Time         // about when that one came

	// Why that entry can't go on with the last batch.
	large   bool // it has to wait for room
	repeats bool // the log may hold it already
	jumps   bool // it comes after a gap
}

// halted reports whether the next entry needs a stream.
func (c *cursor) halted() bool { return c.repeats || c.jumps || c.large }

func (c *cursor) offsets() *cursor { return c }

func newSender(j *jobs, link *uplink.Link, o owner, spoolBytes int64) *sender {
	return &sender{jobs: j, link: link, flow: &link.Flow, owner: o, bases: pack.Budget{Bytes: spoolBytes / spoolPerBases}, largeRoom: semaphore.NewWeighted(largeBytes)}
}

// uptake is what became of an outbox that was offered to the sender.
type uptake uint8

const (
	taken   uptake = iota
	noRoom         // it has to be offered again in a later round
	nothing        // it has halted, or had only flawed entries
)

// offer has some of an outbox's unread bytes sent. Those that join a batch may wait for ship.
func (s *sender) offer(o outbox, bytes uint64, r *reader, now time.Time) uptake {
	c := o.offsets()
	from, backlog := c.unread, flow.Backlog{Partition: c.partition, Bytes: bytes, Since: c.waiting}
	if c.halted() || s.flow.Hot(backlog, now) {
		return s.offerAlone(o)
	}
	maxBytes, ok := s.flow.Allow(backlog, now)
	if !ok {
		return noRoom
	}
	if s.batch == nil {
		s.batch = newBatch()
	}
	had := s.batch.bytes
	r.allowance = 0
	added := o.fill(s.batch, r, bytesOfRun+maxBytes)
	s.owner.reportFlaws(r.takeFlaws())
	if !added {
		return nothing
	}
	s.waited += now.Sub(c.waiting)
	c.waiting = backlog.After(c.unread-from, now)
	s.flow.Batched(s.batch.bytes - had)
	if s.flow.EndsBatch(s.batch.bytes) {
		s.ship(nil, false)
	}
	return taken
}

// ship sends the batch that is being filled, and a ride unless that is nil. One aside isn't among the flow's rounds.
func (s *sender) ship(ride *uplink.Ride, isAside bool) {
	b, waited := s.batch, s.waited
	s.batch, s.waited = nil, 0
	if b == nil || len(b.runs) == 0 {
		ride.Leave()
		return
	}
	leftAt := time.Now()
	if !isAside {
		s.flow.BatchLeft(len(b.contents), waited/time.Duration(len(b.runs)), leftAt)
	}
	s.running.Go(func() {
		err := s.link.Prepare(b.runs, b.chain(s.link, &s.bases)).Carry(ride).Save(s.ctx, func(outcomes []uplink.Outcome) {
			s.post(func() { s.land(b, outcomes) })
		})
		if err == nil {
			s.post(func() {
				if b.release(); !isAside {
					s.flow.BatchSaved(leftAt)
				}
			})
		}
	})
}

// land takes in the outcomes of some of a batch's runs.
func (s *sender) land(b *batch, outcomes []uplink.Outcome) {
	if s.flow.Full() { // logs that had to wait for room have waited long enough
		s.owner.hasten()
	}
	for _, outcome := range outcomes {
		r := b.receiptFor(outcome)
		s.flow.Batched(-r.bytes)
		if outcome.Err != nil {
			r.from.returned(outcome.Err)
		} else {
			r.from.landed(r)
		}
	}
	s.owner.freed()
}
