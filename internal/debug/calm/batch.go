package calm

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/reducer"
)

// Many rooms' replays are made in one batch. If the reducer hangs on one of them, the stream goes on, the batch's
// rooms are tried apart, and only those on which it hangs again get an alarm.

const (
	// A batch is full with so many replays, or once they take so much.
	batchReplays, batchBytes = 512, 1 << 20
	// The stream waits batchWait for a batch. But it leaves only mostLateBatches behind, so a slow reducer still holds it back.
	batchWait, mostLateBatches = 100 * time.Millisecond, 64
	// The rooms of a batch that takes apartAfter are tried apart, and each then has hungAfter.
	apartAfter, hungAfter = 2500 * time.Millisecond, 5 * time.Second
)

const (
	errHung     Alarm = "the reducer takes too long"
	errPanicked Alarm = "the comparison has panicked"
)

// Batch is the replays that some rooms owe to one reducer.
type Batch struct {
	Replays
	debts []debt
}

type debt struct {
	owed    Owed
	settled func(error)
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty one, which must be given to a Settler.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Owe has a function called with what Replays.Check says of some of the records, or with another Alarm.
func (b *Batch) Owe(owed Owed, settled func(error)) { b.debts = append(b.debts, debt{owed, settled}) }

// IsFull reports whether it is time to settle it.
func (b *Batch) IsFull() bool { return b.Len() >= batchReplays || b.Bytes() >= batchBytes }

// Settler makes batches' replays. The zero value is ready, and safe for concurrent use.
type Settler struct {
	mu   sync.Mutex
	late []time.Time // when each began
}

// Settle takes a batch over. It may return before that is settled.
func (s *Settler) Settle(ctx context.Context, b *Batch, with reducer.Reducer) {
	if len(b.debts) == 0 {
		b.release()
		return
	}
	began := time.Now()
	settling, settled := context.WithCancel(ctx)
	go func() {
		defer settled()
		if b.settle(ctx, with) {
			b.release()
		}
	}()
	for wait.For(settling, batchWait) == nil {
		if s.leaveBehind(settling, began) {
			return
		}
	}
}

// Lag is the age of the oldest batch that has been left behind.
func (s *Settler) Lag(now time.Time) (lag time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, began := range s.late {
		lag = max(lag, now.Sub(began))
	}
	return lag
}

// leaveBehind reports whether there is room for a batch that is late.
func (s *Settler) leaveBehind(settling context.Context, began time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.late) >= mostLateBatches {
		return false
	}
	s.late = append(s.late, began)
	context.AfterFunc(settling, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.late, began)
		s.late = slices.Delete(s.late, i, i+1)
	})
	return true
}

// settle reports whether the reducer is done with the batch's records.
func (b *Batch) settle(ctx context.Context, with reducer.Reducer) (isDone bool) {
	patience, isAlone := apartAfter, len(b.debts) == 1
	if isAlone {
		patience = hungAfter
	}
	outcomes := b.checkWithin(ctx, with, patience)
	if isDone = len(outcomes) == len(b.debts); isAlone && !isDone {
		outcomes = []error{errHung}
	}
	for i, err := range outcomes {
		b.debts[i].settled(err)
	}
	var apart sync.WaitGroup
	for i := len(outcomes); i < len(b.debts) && ctx.Err() == nil; i++ {
		d := b.debts[i] // whose records it shares, since nothing changes those
		own := &Batch{Replays{records: b.records[d.owed.from:d.owed.to]}, []debt{{Owed{to: d.owed.Len()}, d.settled}}}
		apart.Go(func() { own.settle(ctx, with) })
	}
	apart.Wait()
	return isDone
}

// checkWithin returns the outcomes of the first debts, as far as they come in time. The reducer is left to go on by itself.
func (b *Batch) checkWithin(ctx context.Context, with reducer.Reducer, patience time.Duration) []error {
	replaying, done := context.WithTimeout(ctx, patience)
	defer done()
	debts, results := b.debts, make(chan error, len(b.debts))
	go func() {
		defer done()
		_ = Guarded(func() error { b.RunTogether(with); return nil }) // Check meets a panic again, and ties it to its room
		for i := 0; i < len(debts) && replaying.Err() == nil; i++ {
			results <- Guarded(func() error { return b.Check(with, debts[i].owed) })
		}
	}()
	<-replaying.Done()
	outcomes := make([]error, len(results))
	for i := range outcomes {
		outcomes[i] = <-results
	}
	return outcomes
}

func (b *Batch) release() {
	b.Reset()
	b.debts = slices.Delete(b.debts, 0, len(b.debts))
	batches.Put(b)
}

// Guarded turns a panic into an Alarm. A visit meets it again, and reports it.
func Guarded(work func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = errPanicked
		}
	}()
	return work()
}
