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
// event that the command doesn't understand. "confined":true in an answer says
// that no key outside "before" could have made a difference.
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
// A handle's requests all go to one copy of the command. The answer to events has the hash after each, or is a
// rejection, which may have "threw":true.
//
// The text of an error is safe to log. What the command wrote, which may quote
// a payload, is only in the error that errors.Unwrap gives.
//
// docs/integration.md has an answer's other fields. A whole number is sent in full, also one that was recorded as 1e21, unless it
// ends in over 40 more zeros than it has other digits. Start-up may take as long as the timeout. A command that answers only when
// its input ends works too, at the cost of a process for each event.
//
// Records sort an object's fields. A replay that differs from its record is tried with them in other orders, and counts as unknown
// if its outcome changes. A culprit is tried in all the orders of up to six fields. Larger objects and whole states get only a
// sample, and so does a split that the records show too, in the sweeper or if its record is over 4 KiB.
package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

const maxCopies = 8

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
	// Label, if set, stands for the command in the reducer's name and errors. A command may hold secrets.
	Label string
	// Copies is the most requests that are in flight at once. Zero is one for each core, up to eight.
	Copies int
	// Own says that the command is this very program, running Serve. Its batches then take half the time.
	Own bool
}

// Reducer is a reducer.Reducer that asks a command. Each copy of the command
// serves one caller at a time, so a failure is tied to its event.
type Reducer struct {
	options Options
	name    string
	ctx     context.Context // ending it kills every copy
	kill    context.CancelCauseFunc
	slots   chan struct{} // one is held for each request in flight

	holds   atomic.Bool
	singly  atomic.Bool // see eventsPerRequest
	handles atomic.Uint64

	mu       sync.Mutex
	idle     []*child // oldest first
	keepers  []*keeper
	slow     []*child      // those whose request has given up its place, oldest first
	startUp  time.Duration // the least that a new copy has taken over its first answer; zero until one has answered
	flushing flushing
	// batchesResume is when to try a batch again, after one has failed.
	batchesResume time.Time
	strayed       error // how a copy fell out of step. Close says so again, since that casts doubt on other callers' answers.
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
	copies := cmp.Or(options.Copies, min(runtime.GOMAXPROCS(0), maxCopies))
	options.Label = cmp.Or(options.Label, options.Command)
	r := &Reducer{options: options, name: "cmd " + options.Label, slots: make(chan struct{}, copies)}
	r.ctx, r.kill = context.WithCancelCause(ctx)
	return r
}

// Name implements reducer.Reducer.
func (r *Reducer) Name() string { return r.name }

// FullName is Name as it would be with no label.
func (r *Reducer) FullName() string { return "cmd " + r.options.Command }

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
		return within(fmt.Sprintf("the reducer command %q, given %s", r.options.Label, given), err)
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
	if event.Repeated {
		r.StartAll()
	}
	return r.withCopy(event.Repeated, func(c *child, wait patience) error {
		return c.apply(appendRequest(nil, event, keys), keys, reachOf(event), wait)
	})
}

// withCopy has an exchange with a copy of the command that is free.
func (r *Reducer) withCopy(inTurn bool, exchange func(*child, patience) error) error {
	r.slots <- struct{}{}
	leaveSlot := sync.OnceFunc(func() { <-r.slots })
	defer leaveSlot()
	c, wait, err := r.take(inTurn)
	if err != nil {
		return err
	}
	err = r.ask(c, func() error { return exchange(c, wait) }, leaveSlot)
	if err == nil || errors.Is(err, reducer.ErrRejected) {
		r.release(c, wait)
	} else if c.strayed {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.strayed = err
	}
	return err
}

// take returns a copy of the command, and how long to wait on it. Unless the copies
// are to take turns, that is the last to have answered, since a spare may still be starting.
func (r *Reducer) take(inTurn bool) (c *child, wait patience, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for wait = r.flushing.next(r.options.Timeout); len(r.idle) > 0; {
		next := 0
		for i := 0; i < len(r.idle) && !inTurn; i++ {
			if r.idle[i].asked {
				next = i
			}
		}
		c = r.idle[next]
		if r.idle = slices.Delete(r.idle, next, next+1); !c.reapIfDead() {
			return c, wait, nil
		}
	}
	c, err = start(r.ctx, r.options)
	return c, wait, err
}

// release takes back a copy that has answered. In place of a spent one it
// starts spares, so that their start-up overlaps the requests to come.
func (r *Reducer) release(c *child, waited patience) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.holds {
		r.holds.Store(true)
	}
	if r.flushing.note(c, waited); !c.spent {
		r.idle = append(r.idle, c)
		return
	}
	if r.flushing.absent() && r.options.Unflushed != nil {
		r.options.Unflushed()
	}
	if !r.flushing.trusted {
		r.startSpares(cap(r.slots))
	}
}

// StartAll has as many copies of the command running as there may be, and doesn't wait for them.
// Repeated events need them all, so a caller that expects some can hide the start-up behind its other waits.
func (r *Reducer) StartAll() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.startSpares(maxCopies - len(r.slots))
}

// startSpares starts copies until some number are idle. The caller holds r.mu.
func (r *Reducer) startSpares(idle int) {
	for len(r.idle) < idle {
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
	for _, k := range r.keepers {
		idle, k.gone = append(idle, k.child), true
	}
	strayed := r.strayed
	r.idle, r.keepers = nil, nil
	r.mu.Unlock()
	failures := make([]error, len(idle))
	var finished sync.WaitGroup
	for i, c := range idle {
		finished.Go(func() { failures[i] = c.finish() })
	}
	finished.Wait()
	for _, err := range append(failures, strayed) {
		if err != nil && r.ctx.Err() == nil {
			return within(fmt.Sprintf("the reducer command %q", r.options.Label), err)
		}
	}
	return nil
}
