package registrar

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// headStart is how long the nodes get before a row is written, which spares the database most writes. See journal/registered-runs.md.
const headStart = 25 * time.Millisecond

// Forever is a patience that outlasts any process.
const Forever = 100 * 365 * 24 * time.Hour

// Ticket is one run's way into the registry or onto the nodes.
type Ticket struct {
	registrar *Registrar
	row       protocol.Row
	onNodes   chan struct{} // closed by Release

	once    sync.Once
	outcome error

	mu      sync.Mutex
	isSaved bool  // the nodes have the run
	written bool  // the registry may have the row, and no call to add it is under way
	failure error // of the last such call
}

// NewTicket waits for nothing.
func (r *Registrar) NewTicket(log protocol.LogID, tag, epoch uint64) *Ticket {
	recorder := protocol.Recorder{Session: r.link.Session(), Name: r.link.Seat.Name}
	row := protocol.Row{Log: log, Recorder: recorder, Spool: r.link.Seat.File, Tag: tag, Epoch: epoch}
	return &Ticket{registrar: r, row: row, onNodes: make(chan struct{})}
}

// Tag is the run's.
func (t *Ticket) Tag() uint64 { return t.row.Tag }

// Release says that the row is needed no more, as a rule since the nodes have the run. The ticket may be nil.
func (t *Ticket) Release() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isSaved {
		return
	}
	t.isSaved = true
	if close(t.onNodes); t.written {
		t.registrar.spend(encode(t.row))
	}
}

// Await returns once the run has a row or is released, or with ErrUnregistered after some time. All calls get the first one's outcome.
func (t *Ticket) Await(patience time.Duration) error {
	t.once.Do(func() {
		ctx, cancel := context.WithTimeout(t.registrar.ctx, patience)
		added := make(chan struct{})
		go func() { // which outlasts the wait if the nodes are quicker, since a call that is cut short may still add its row
			defer cancel()
			if t.add(ctx, min(headStart, patience/2)) {
				close(added)
				<-ctx.Done()
			}
		}()
		select {
		case <-added:
			cancel()
		case <-t.onNodes:
		case <-ctx.Done():
			t.outcome = t.whyNot()
		}
	})
	return t.outcome
}

func (t *Ticket) whyNot() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isSaved {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnregistered, errors.Join(orNoAnswer("the registry", t.failure), orNoAnswer("the nodes", t.registrar.link.Trouble())))
}

func orNoAnswer(from string, err error) error {
	if err == nil {
		return fmt.Errorf("no answer from %s", from)
	}
	return fmt.Errorf("%s: %w", from, err)
}

// add reports whether the run has got its row. It gives up once the ticket is released.
func (t *Ticket) add(ctx context.Context, headStart time.Duration) bool {
	r := t.registrar
	if r.link.Reaches(cluster.PartitionOf(t.row.Log.Room)) && !t.pause(ctx, headStart) {
		return false
	}
	r.mu.Lock()
	r.pending++
	r.mu.Unlock()
	defer t.noteWritten()
	for delay := retryDelay; ; delay = min(2*delay, callPatience) {
		call, cancel := context.WithTimeout(ctx, callPatience)
		generation, err := r.registry.Add(call, encode(t.row))
		if cancel(); err == nil {
			err = r.meet(generation)
		}
		t.mu.Lock()
		t.failure = err
		t.mu.Unlock()
		if err == nil || !t.pause(ctx, delay) {
			return err == nil
		}
	}
}

// pause reports whether a row is still wanted after it.
func (t *Ticket) pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-t.onNodes:
	case <-ctx.Done():
	}
	return false
}

func (t *Ticket) noteWritten() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.written = true; t.isSaved {
		t.registrar.spend(encode(t.row))
	}
}
