// Package process runs a command in any language as a reducer.
//
// The command reads lines and answers each with a line, in order, until its
// input ends:
//
//	→ {"id":"a:4","payload":{"op":"add","n":1},"before":{"likes":5,"new":null}}
//	← {"after":{"likes":6}}
//
// null is an absent key, and a key left out of "after" is unchanged. A request
// also has "build" where the replica named one. {"rejected":"why"} answers an
// event that the command doesn't understand.
//
// An answer must follow from its request alone: requests come in any order,
// and are shared among several copies of the command.
//
// A command whose answer has "holds":true is a reducer.Holder. It then also gets
// requests about whole states, which it keeps by handle:
//
//	→ {"handle":7,"load":"AQLV"}                           ← {"after":{}}
//	→ {"handle":7,"events":[{"id":"a:4","payload":"AQ"}]}  ← {"after":{"hashes":["9f2c"]}}
//	→ {"handle":7,"save":true}                             ← {"after":{"*":"AgLV"}}
//	→ {"handle":7,"drop":true}                             ← {"after":{}}
//
// The text of an error is safe to log. What the command wrote, which may quote
// a payload, is only in the error that errors.Unwrap gives.
package process

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/reducer"
)

// DefaultTimeout is how long a command may take over one answer, start-up included.
const DefaultTimeout = 20 * time.Second

const (
	maxCopies = 8
	// In a shared Reducer a request gives up its slot after slowAfter. So many
	// may go on like that, and one more cuts off the oldest, after 4 s at the least.
	slowAfter = time.Second
	maxSlow   = 3 * maxCopies
	// A command may hold its answers back until its input ends, which looks
	// just like thinking. These say how long it gets before its input is closed.
	patienceOnTrial = 300 * time.Millisecond
	patienceOnTrust = 2 * time.Second
)

// Options configure a Reducer.
type Options struct {
	Command string        // run by sh -c
	Timeout time.Duration // zero is DefaultTimeout
	// Unflushed, if set, is called at most once: when the command seems to
	// answer only at the end of its input, and so needs a process for each event.
	Unflushed func()
	// Shared says that the callers have unrelated jobs, as in a sweeper. Requests
	// that hang then don't hold the others up, and may be cut off before Timeout.
	Shared bool
}

// Reducer is a reducer.Reducer that asks a command. Each copy of the command
// has one request at a time, so a failure is tied to its event.
type Reducer struct {
	options Options
	name    string
	ctx     context.Context // ending it kills every copy
	kill    context.CancelCauseFunc
	slots   chan struct{} // one is held for each request in flight

	holds   atomic.Bool
	handles atomic.Uint64
	keepers []keeper

	mu      sync.Mutex
	idle    []*child // oldest first
	slow    []*child // those whose request has given up its slot, oldest first
	trusted bool     // the last answer came with the input still open
	tries   uint     // requests since then
}

// New returns a reducer that starts the command when it is first needed, and
// kills it when ctx ends. Call Close before relying on its answers.
func New(ctx context.Context, options Options) *Reducer {
	if options.Timeout <= 0 {
		options.Timeout = DefaultTimeout
	}
	if options.Unflushed != nil {
		options.Unflushed = sync.OnceFunc(options.Unflushed)
	}
	copies := min(runtime.NumCPU(), maxCopies)
	r := &Reducer{options: options, name: "cmd " + options.Command, slots: make(chan struct{}, copies), keepers: make([]keeper, copies)}
	r.ctx, r.kill = context.WithCancelCause(ctx)
	return r
}

// Name implements reducer.Reducer.
func (r *Reducer) Name() string { return r.name }

// Apply implements reducer.Reducer. A copy that fails is killed, and the next
// request gets a new one.
func (r *Reducer) Apply(event reducer.Event, keys []history.Change) error {
	if err := r.apply(event, keys); err != nil {
		return r.failure(fmt.Sprintf("event %q", event.ID), err)
	}
	return nil
}

func (r *Reducer) failure(given string, err error) error {
	switch {
	case err == nil:
		return nil
	case r.ctx.Err() != nil:
		return context.Cause(r.ctx)
	default:
		return within(fmt.Sprintf("the reducer command %q, given %s", r.options.Command, given), err)
	}
}

// within says where a failure happened, and keeps private what was.
func within(where string, err error) error {
	if hidden, ok := errors.AsType[*private.Error](err); ok {
		return &private.Error{Summary: where + ": " + hidden.Summary, Cause: hidden.Cause}
	}
	return &private.Error{Summary: where + ": " + err.Error()}
}

func (r *Reducer) apply(event reducer.Event, keys []history.Change) error {
	r.slots <- struct{}{}
	leaveSlot := sync.OnceFunc(func() { <-r.slots })
	defer leaveSlot()
	c, patience, err := r.take()
	if err != nil {
		return err
	}
	wasCutOff := r.watch(c, leaveSlot)
	err = c.apply(request(event, keys), keys, min(patience, r.options.Timeout/2))
	if wasCutOff() {
		return c.abort(fmt.Errorf("it was cut off as the slowest of %d slow requests", maxSlow+1))
	}
	if err == nil || errors.Is(err, reducer.ErrRejected) {
		r.release(c)
	}
	return err
}

// watch moves a request out of the others' way if it turns out slow. The caller must call wasCutOff once it has ended.
func (r *Reducer) watch(c *child, leaveSlot func()) (wasCutOff func() bool) {
	if !r.options.Shared {
		return func() bool { return false }
	}
	moved := make(chan struct{})
	timer := time.AfterFunc(slowAfter, func() {
		defer close(moved)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.slow = append(r.slow, c); len(r.slow) > maxSlow {
			r.slow[0].kill()
			r.slow = r.slow[1:]
		}
		leaveSlot()
	})
	return func() bool {
		if timer.Stop() {
			return false
		}
		<-moved
		r.mu.Lock()
		defer r.mu.Unlock()
		before := len(r.slow)
		r.slow = slices.DeleteFunc(r.slow, func(other *child) bool { return other == c })
		return len(r.slow) == before
	}
}

// take returns a copy of the command, and how long to wait on it with its input open.
//
// Closing the input is always safe, but costs a process. So a command that
// seems not to flush is tried again at requests 4, 16, 64 and so on, in case it
// was only slow to start.
func (r *Reducer) take() (c *child, patience time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.trusted {
		patience = patienceOnTrust
	} else if r.tries++; r.tries <= uint(cap(r.slots)) && len(r.idle) == 0 || isPowerOfFour(r.tries) {
		patience = patienceOnTrial
	}
	if len(r.idle) == 0 {
		c, err = start(r.ctx, r.options)
		return c, patience, err
	}
	c, r.idle = r.idle[0], r.idle[1:]
	return c, patience, nil
}

func isPowerOfFour(n uint) bool { return bits.OnesCount(n) == 1 && bits.TrailingZeros(n)%2 == 0 }

// release takes back a copy that has answered. In place of a spent one it
// starts spares, so that their start-up overlaps the requests to come.
func (r *Reducer) release(c *child) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.holds {
		r.holds.Store(true)
	}
	if r.trusted = !c.spent; r.trusted {
		r.idle, r.tries = append(r.idle, c), 0
		return
	}
	if r.tries > 16 && r.options.Unflushed != nil {
		r.options.Unflushed()
	}
	for len(r.idle) < cap(r.slots) {
		spare, err := start(r.ctx, r.options)
		if err != nil {
			return // take reports it, if it comes to that
		}
		r.idle = append(r.idle, spare)
	}
}

// Close ends the command's input and waits for it to exit. An error means that
// it failed, or wrote more answers than it was asked for, so that those already
// used may belong to other events. No Apply may be under way.
func (r *Reducer) Close() error {
	defer r.kill(errors.New("the reducer command is closed"))
	r.mu.Lock()
	idle := r.idle
	r.idle = nil
	r.mu.Unlock()
	for i := range r.keepers {
		if k := &r.keepers[i]; k.child != nil {
			idle, k.child = append(idle, k.child), nil
		}
	}
	failures := make([]error, len(idle))
	var finished sync.WaitGroup
	for i, c := range idle {
		finished.Go(func() { failures[i] = c.finish() })
	}
	finished.Wait()
	for _, err := range failures {
		if err != nil && r.ctx.Err() == nil {
			return within(fmt.Sprintf("the reducer command %q", r.options.Command), err)
		}
	}
	return nil
}
