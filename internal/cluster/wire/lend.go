package wire

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxLentBytes bounds the unanswered requests of a lending method, over all
// connections. Past it their connections aren't read, which pushes back.
const (
	maxLentBytes = 64 << 20
	leastWeight  = 16 << 10          // of a request: tens of thousands of waiting goroutines would swamp the collector
	mostWeight   = maxLentBytes / 16 // a huge request on a slow link mustn't hold up all others
)

// promptly is how long a body may take to arrive, and hold up the others.
const promptly = 250 * time.Millisecond

// lender has that much memory twice. A body holds its share while it arrives, so those on slow links wait only for each other.
type lender struct{ prompt, slow *semaphore.Weighted }

func newLender() *lender {
	return &lender{semaphore.NewWeighted(maxLentBytes), semaphore.NewWeighted(maxLentBytes)}
}

// HandleInto is Handle for replies whose memory is used again once they have left. The handler appends them to ReplyMemory.
func (s *Server) HandleInto(m Method, h func(ctx context.Context, from *Session, request []byte) (reply []byte, err error)) {
	s.add(&route{Method: m, reusesReplies: true, concurrent: h})
}

// ReplyMemory returns an empty slice that an earlier reply may have used. Take it only once the call has done its waiting.
func (m Method) ReplyMemory() []byte {
	replies := &spentReplies[m.ID]
	usual := int(replies.largest.Load())
	if spent, ok := replies.Get().(*[]byte); ok && cap(*spent) >= usual {
		return (*spent)[:0]
	}
	return make([]byte, 0, usual+usual/4) // to grow to that by appending would leave five times as much garbage
}

// spentReplies has a pool for each method, since their sizes differ a thousandfold.
var spentReplies [256]struct {
	sync.Pool
	largest atomic.Int64 // of late, up to largestKeptReply
}

const largestKeptReply = 8 << 20

// sent is told of a reply that is no longer needed.
func (r *route) sent(reply []byte) {
	if r.reusesReplies && len(reply) <= largestKeptReply {
		replies := &spentReplies[r.ID]
		replies.largest.Store(max(int64(len(reply)), replies.largest.Load()*31/32)) // a race only spoils a guess
		replies.Put(new(reply))
	}
}

// lent holds buffers by size: four sizes to each power of two, up to a megabyte.
var lent [4 * (21 - leastLentBits)]sync.Pool

const leastLentBits = 8

// sizeClass returns the first of those that has room for so many bytes, and its size.
func sizeClass(bytes int) (class, size int) {
	last := max(bytes-1, 1<<(leastLentBits-1))
	shift := bits.Len(uint(last)) - 3
	return 4*(shift+3-leastLentBits) + last>>shift - 4, (last>>shift + 1) << shift
}

// readRequest returns a request's body, and what to call once that has been handled.
func (s *Session) readRequest(r *route, h header) (body []byte, handled func(), err error) {
	if r.lender == nil {
		body, err = s.link.readBody(h)
		return body, func() {}, err
	}
	var arrived []byte
	if s.pace*float64(h.length) < promptly.Seconds() {
		if body, handled, err = lend(s.link.ctx, r.lender.prompt, h.length); err != nil {
			return nil, nil, err
		}
		n, err := s.link.readFor(body, promptly)
		if n == len(body) {
			s.pace /= 2
			return body, handled, nil
		}
		arrived = slices.Clone(body[:n])
		if handled(); err != nil {
			return nil, nil, err
		}
	}
	if body, handled, err = lend(s.link.ctx, r.lender.slow, h.length); err != nil {
		return nil, nil, err
	}
	began := time.Now()
	if err := s.link.readFull(body[copy(body, arrived):]); err != nil {
		handled()
		return nil, nil, err
	}
	s.pace = time.Since(began).Seconds() / float64(max(h.length, leastWeight))
	return body, handled, nil
}

// lend returns memory, and what to call to give it back.
func lend(ctx context.Context, from *semaphore.Weighted, size int) (body []byte, done func(), err error) {
	weight := int64(min(max(size, leastWeight), mostWeight))
	if err := from.Acquire(ctx, weight); err != nil {
		return nil, nil, err
	}
	class, room := sizeClass(size)
	if class >= len(lent) {
		return make([]byte, size), func() { from.Release(weight) }, nil
	}
	buffer, ok := lent[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, room))
	}
	return (*buffer)[:size:size], func() {
		lent[class].Put(buffer)
		from.Release(weight)
	}, nil
}
