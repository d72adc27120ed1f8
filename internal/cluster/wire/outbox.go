package wire

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// maxQueued is where an outbox counts as full. It is checked before a
	// message is added, so that one message of any size can always be sent.
	maxQueued = 64 << 20
	// stallLimit is how long a full outbox may go without a write finishing.
	stallLimit = time.Minute
	// keptBuffer bounds what an idle connection holds on to: a node has thousands.
	keptBuffer = 4 << 10
)

// outbox holds what waits to be written to a connection. Adding never blocks,
// and all that gathers during one write leaves in the next.
type outbox struct {
	ready   chan struct{} // signalled when there is something to take
	drained chan struct{} // signalled when something was taken

	mu     sync.Mutex
	frames []byte
	long   []longReply // they take turns, a part each
	queued int         // bytes in frames and long
	added  uint64      // frames, since the start
}

type longReply struct {
	to         *Request
	body, rest []byte
}

func newOutbox() *outbox {
	return &outbox{ready: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// add copies a frame in.
func (o *outbox) add(kind frameKind, code uint8, call uint32, body []byte) {
	o.mu.Lock()
	o.frames = appendFrame(o.frames, kind, code, call, body)
	o.queued += headerLen + len(body)
	o.added++
	o.mu.Unlock()
	signal(o.ready)
}

// addReply keeps body if it is long.
func (o *outbox) addReply(to *Request, body []byte) {
	if len(body) <= partLen {
		o.add(frameReply, 0, to.call, body)
		to.finish(body)
		return
	}
	o.add(frameLongReply, 0, to.call, binary.BigEndian.AppendUint32(nil, uint32(len(body))))
	o.mu.Lock()
	o.long = append(o.long, longReply{to, body, body})
	o.queued += len(body)
	o.mu.Unlock()
	signal(o.ready)
}

// abandon drops the unsent parts of a long reply.
func (o *outbox) abandon(call uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.IndexFunc(o.long, func(r longReply) bool { return r.to.call == call }); i >= 0 {
		o.queued -= len(o.long[i].rest)
		o.long = slices.Delete(o.long, i, i+1)
	}
}

// take returns the waiting frames and one part of a long reply, in exchange for a buffer to reuse.
func (o *outbox) take(spare []byte) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	out := o.frames
	o.frames = spare[:0]
	o.queued -= len(out)
	if len(o.long) > 0 {
		r := o.long[0]
		o.long = slices.Delete(o.long, 0, 1)
		n := min(partLen, len(r.rest))
		out = appendFrame(out, framePart, 0, r.to.call, r.rest[:n])
		o.queued -= n
		if r.rest = r.rest[n:]; len(r.rest) > 0 {
			o.long = append(o.long, r)
		} else {
			r.to.finish(r.body)
		}
	}
	if len(o.long) > 0 {
		signal(o.ready)
	}
	signal(o.drained)
	return out
}

// shrink lets go of the room that a burst needed.
func (o *outbox) shrink() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.frames) == 0 && cap(o.frames) > keptBuffer {
		o.frames = nil
	}
}

// load is what an outbox has had to do.
type load struct {
	added  uint64
	queued int
}

func (o *outbox) load() load {
	o.mu.Lock()
	defer o.mu.Unlock()
	return load{o.added, o.queued}
}

func (o *outbox) full() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queued >= maxQueued
}

// awaitRoom is for one goroutine at a time.
func (o *outbox) awaitRoom(ctx context.Context) error {
	for o.full() {
		select {
		case <-o.drained:
		case <-time.After(stallLimit):
			return errors.New("the other end has stopped reading")
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
