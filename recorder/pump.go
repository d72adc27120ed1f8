package recorder

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

// pump moves records from the spool to the nodes. One goroutine owns its state.
// Anything slow runs as a job, which hands its result back as a function.
//
// It works in rounds, a FlushInterval apart. A round looks at each log that has
// news and isn't busy, and starts its next step: open it, ship its records,
// declare its end. A log takes one step at a time, so that its records are saved
// in order, and an idle log is never looked at.
type pump struct {
	recorder *Recorder
	link     *uplink.Link
	session  protocol.Session
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	wakeups  chan struct{}
	results  chan func()

	first     map[protocol.LogID]*writer // the run whose turn it is
	unsettled writerSet                  // those that may have work left
	ready     []*writer                  // for the next round
	spare     []*writer                  // an empty list, to take the place of the next one that is worked through
	hurry     bool                       // that round is not to wait
	barriers  []*barrier
	recovery  recovery
	pace      pace

	shippingBytes, calls int          // in progress
	streams              atomic.Int64 // in progress; they read it too

	mu  sync.Mutex
	err error // the first that Flush has not returned
}

func newPump(r *Recorder) *pump {
	p := &pump{
		recorder: r, link: uplink.New(r.options.Destination, r.options.Now()),
		wakeups: make(chan struct{}, 1), results: make(chan func(), 64),
		first: map[protocol.LogID]*writer{},
	}
	p.ctx, p.stop = context.WithCancel(context.Background())
	rand.Read(p.session[:])
	return p
}

func (p *pump) start() {
	p.running.Go(p.run)
	p.running.Go(func() {
		select {
		case <-p.link.Clock.Set():
			p.post(func() { p.hurry = true })
		case <-p.ctx.Done():
		}
	})
	p.running.Go(func() { p.link.Vouch(p.ctx, p.session, p.vouchBarrier) })
}

func (p *pump) close() error {
	p.stop()
	p.running.Wait()
	return errors.Join(p.link.Close(), p.recovery.close(), closeAll(p.recovery.borrowed))
}

func (p *pump) wake() {
	select {
	case p.wakeups <- struct{}{}:
	default:
	}
}

// post has the pump's goroutine run f, unless the pump stops first.
func (p *pump) post(f func()) {
	select {
	case p.results <- f:
	case <-p.ctx.Done():
	}
}

func (p *pump) run() {
	p.recover()
	pause := time.NewTimer(0)
	defer pause.Stop()
	for p.ctx.Err() == nil {
		select {
		case f := <-p.results:
			f()
			for range len(p.results) {
				(<-p.results)()
			}
		case <-p.wakeups:
		case <-pause.C:
		case <-p.ctx.Done():
			return
		}
		rest := p.rest()
		if rest <= 0 || p.hurry || p.flushing() {
			p.hurry = false
			p.gather()
			p.round()
			rest = p.rest()
		}
		if rest > 0 {
			pause.Reset(rest)
		}
		if p.passBarriers(); p.hurry { // the round itself has freed a run
			p.wake()
		}
	}
}

// rest is how long the next round has yet to wait.
func (p *pump) rest() time.Duration {
	return time.Until(p.pace.next(cmp.Or(p.recorder.options.FlushInterval, p.link.Interval())))
}

// gather takes the logs that the host has touched.
func (p *pump) gather() {
	r := p.recorder
	r.mu.Lock()
	dirty := r.dirty
	r.dirty = p.spare
	r.mu.Unlock()
	now := time.Now()
	for _, w := range dirty {
		p.admit(w, now)
	}
	p.spare = emptied(dirty)
}

// admit lists a run that has news. A new one waits behind earlier runs of its log.
func (p *pump) admit(w *writer, now time.Time) {
	if w.phase == finished {
		return
	}
	if w.slot == 0 {
		w.waiting = now
	}
	p.unsettled.add(w)
	if !w.admitted {
		w.admitted = true
		p.admitLent(w.log.id)
		if earlier := p.first[w.log.id]; earlier == nil {
			p.first[w.log.id] = w
		} else {
			for earlier.next != nil {
				earlier = earlier.next
			}
			earlier.next, w.busy = w, true
		}
	}
	p.list(w)
}

func (p *pump) list(w *writer) {
	if !w.listed && !w.busy {
		w.listed, p.ready = true, append(p.ready, w)
	}
}

// resume lists a run whose step is over.
func (p *pump) resume(w *writer) {
	w.busy = false
	p.list(w)
}

// finish forgets a run, and lets the next run of its log begin.
func (p *pump) finish(w *writer) {
	l := w.log
	l.mu.Lock()
	l.queue.Remove()
	l.dirty = true
	l.mu.Unlock()
	if w.next != nil {
		w.next.follows = max(w.epoch, w.follows)
	}
	w.phase, w.tracker = finished, tracker{}
	p.unsettled.remove(w)
	if delete(p.first, l.id); w.next != nil {
		p.first[l.id], p.hurry = w.next, true
		p.resume(w.next)
	}
	if w.recovered {
		p.recovery.left--
		p.endRecovery()
	}
	p.recorder.wakeWaiters()
}

// fail ends a run that can't go on, and drops the rest of its records.
func (p *pump) fail(w *writer, err *Error) {
	l := w.log
	p.recorder.forget(l)
	l.mu.Lock()
	l.err, l.intake = err, intake{ending: left}
	l.setFlag(flagComplete, false)
	l.queue.SetWord(wordClosed, 0)
	end := l.queue.End()
	l.mu.Unlock()
	w.release(end, 0)
	p.report(err)
	w.failed, p.hurry = true, true
	p.resume(w)
}

// dropErased ends a run of which no node will hear any more.
func (p *pump) dropErased(w *writer) {
	switch {
	case w.herald != nil: // the run before it goes first
		p.resume(w.herald)
		w.herald, w.busy = nil, true
	case w.failed:
		p.finish(w)
	default:
		p.fail(w, w.errorAt(0, 0, ErrErased))
	}
}

func (p *pump) report(err *Error) {
	p.mu.Lock()
	if p.err == nil && !err.Recovered {
		p.err = err
	}
	p.mu.Unlock()
	if notify := p.recorder.options.OnError; notify != nil {
		notify(err)
	}
}

func (p *pump) takeError() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	err, p.err = p.err, nil
	return err
}
