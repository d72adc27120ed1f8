package process

import (
	"errors"
	"sync"
	"time"

	"example.com/splitpoint/reducer"
)

// leastBatch is how many calls are worth a goroutine to write them.
const leastBatch = 2

// ApplyAll implements reducer.Batcher. It writes all the requests to one copy before their answers come.
// Once that has failed it asks one at a time, which ties any failure to its event. So it does with Repeated calls, which take the copies in turn.
func (r *Reducer) ApplyAll(calls []*reducer.Call) {
	var failure error
	for i, call := range calls {
		switch {
		case failure != nil:
			call.Err = failure
		case len(calls)-i >= leastBatch && !call.Event.Repeated && r.takesBatches() && r.applyBatch(calls[i:]):
			return
		default:
			call.Err = r.Apply(call.Event, call.Keys)
		}
		if !errors.Is(call.Err, reducer.ErrRejected) {
			failure = call.Err
		}
	}
}

func (r *Reducer) takesBatches() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.flushing.trusted && !time.Now().Before(r.batchesResume)
}

// batchPause is how long a failed batch keeps others from being tried. In a sweeper the fault may be one room's.
const batchPause = 10 * time.Minute

var requestMemory = sync.Pool{New: func() any { return new([]byte) }}

// applyBatch reports whether all the calls were answered. If not, they are as they were.
func (r *Reducer) applyBatch(calls []*reducer.Call) bool {
	memory := requestMemory.Get().(*[]byte)
	requests := (*memory)[:0]
	for _, call := range calls {
		isWritten := false
		if r.options.Own {
			requests, isWritten = appendBare(requests, call)
		}
		if !isWritten {
			requests = appendRequest(requests, call.Event, call.Keys)
		}
	}
	err := r.withCopy(false, func(c *child, _ patience) error { return c.applyAll(requests, calls) })
	if err == nil { // or else they may still be being written
		*memory = requests
		requestMemory.Put(memory)
		return true
	}
	for _, call := range calls {
		for i := range call.Keys {
			call.Keys[i].After = call.Keys[i].Before
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.batchesResume = time.Now().Add(batchPause)
	return false
}

// applyAll has some calls' requests answered. After an error the command is gone.
func (c *child) applyAll(requests []byte, calls []*reducer.Call) error {
	c.asked = true
	if err := c.stdin.SetWriteDeadline(time.Time{}); err != nil {
		return c.abort(err)
	}
	written := make(chan error, 1)
	go func() { // the command may read no more until its answers are read
		_, err := c.stdin.Write(requests)
		written <- err
	}()
	err := c.readAnswers(calls)
	if err == nil {
		err = errors.Join(c.stdin.SetWriteDeadline(time.Now().Add(c.timeout)), <-written)
	}
	if err != nil {
		return c.abort(err)
	}
	return nil
}

func (c *child) readAnswers(calls []*reducer.Call) (err error) {
	var answer []byte
	for _, call := range calls {
		answer, err = c.readLine(time.Now().Add(c.timeout))
		if err != nil {
			return err
		}
		call.Err = c.readCall(answer, call)
		if call.Err != nil && !errors.Is(call.Err, reducer.ErrRejected) {
			return call.Err
		}
	}
	return c.checkIsLast(answer)
}

func (c *child) readCall(answer []byte, call *reducer.Call) error {
	if c.isOwn && isBare(answer) {
		return readBareAnswer(answer, call.Keys)
	}
	return c.readAnswer(answer, call.Keys, reachOf(call.Event))
}
