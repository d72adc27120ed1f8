package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/internal/base/private"
)

// waitingPerTurn is how many questions may wait for each that is at work. Any more are refused at once.
// When a bad build pages hundreds of rooms, all are asked about at once, and most take a tenth of a second.
const waitingPerTurn = 64

// errCutShort stands for what such a reading returned, which might pass for a refusal.
var errCutShort = errors.New("the reading was cut short")

// turns bounds the questions that are at work, and those that wait.
//
// Repeats of a question take one turn at a time, and those that wait share the next. So
// no answer is older than its request, and one slow question can't keep the others waiting.
type turns struct {
	working, admitted *semaphore.Weighted

	mu     sync.Mutex
	latest map[string]*question // by address
}

// question is one reading, for all who have asked before it began. The lock of its turns guards it.
type question struct {
	request *http.Request // the last of theirs
	askers  int
	begun   bool
	cancel  context.CancelFunc

	done  chan struct{} // is closed once these are set
	found answer
	err   error
}

func newTurns(atOnce int) *turns {
	return &turns{
		working: semaphore.NewWeighted(int64(atOnce)), admitted: semaphore.NewWeighted(int64(atOnce) * (1 + waitingPerTurn)),
		latest: map[string]*question{},
	}
}

// limit returns a reading that ends with its request's time. Work that is slow to notice that keeps its turn until it does.
// The answer may depend on nothing of the request but its address.
func (t *turns) limit(read reading) reading {
	return func(r *http.Request) (answer, error) {
		q := t.join(read, r)
		if q == nil {
			return nil, errBusy
		}
		defer t.leave(q)
		select {
		case <-q.done:
			if r.Context().Err() == nil && !errors.Is(q.err, errCutShort) {
				return q.found, q.err
			}
			<-r.Context().Done() // its time ends no later than the reading's
		case <-r.Context().Done():
		}
		return nil, context.Cause(r.Context())
	}
}

// join returns nil if too many questions wait.
func (t *turns) join(read reading, r *http.Request) *question {
	t.mu.Lock()
	defer t.mu.Unlock()
	address := r.Host + r.URL.RequestURI()
	q := t.latest[address]
	if q == nil || q.begun || q.askers == 0 {
		if !t.admitted.TryAcquire(1) {
			return nil
		}
		ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
		before, next := q, &question{cancel: cancel, done: make(chan struct{})}
		q, t.latest[address] = next, next
		go func() {
			next.found, next.err = t.take(ctx, read, next, before)
			t.end(address, next)
		}()
	}
	q.request, q.askers = r, q.askers+1
	return q
}

func (t *turns) leave(q *question) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if q.askers--; q.askers == 0 {
		q.cancel()
	}
}

// take waits for the same question's reading before it, if any, and then for a turn.
func (t *turns) take(ctx context.Context, read reading, q, before *question) (_ answer, err error) {
	if before != nil {
		select {
		case <-before.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if err := t.working.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.working.Release(1)
	t.mu.Lock()
	r := q.request
	q.begun = true
	t.mu.Unlock()
	if deadline, has := r.Context().Deadline(); has {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	defer survivePanic(&err)
	found, err := read(r.WithContext(ctx))
	if ctx.Err() != nil {
		return nil, errCutShort
	}
	return found, err
}

func (t *turns) end(address string, q *question) {
	t.admitted.Release(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest[address] == q {
		delete(t.latest, address)
	}
	close(q.done)
}

// survivePanic keeps one room from ending the server. Package http does so only for a request's own goroutine.
func survivePanic(err *error) {
	if cause := recover(); cause != nil {
		*err = private.Hide("the reading panicked", fmt.Errorf("%v", cause))
	}
}
