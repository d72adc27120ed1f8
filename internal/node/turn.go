package node

import (
	"context"
	"sync"
	"time"

	"example.com/splitpoint/internal/wire"
)

// turn lets one peer's round at a time do some work. It only saves effort, so a
// round whose peer has stopped answering loses it.
type turn struct {
	mu     sync.Mutex
	holder *wire.Peer
	over   chan struct{} // closed when the holder is done; nil if there is none
}

func (r *round) inTurn(ctx context.Context, t *turn, work func() error) error {
	mine := make(chan struct{})
	for busy := t.take(r.peer, mine); busy != nil; busy = t.take(r.peer, mine) {
		select {
		case <-busy:
		case <-time.After(peerPatience / 4):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer t.leave(mine)
	return work()
}

// take returns nil, or what to wait for.
func (t *turn) take(peer *wire.Peer, mine chan struct{}) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over != nil && t.holder.Silence() < peerPatience {
		return t.over
	}
	t.holder, t.over = peer, mine
	return nil
}

func (t *turn) leave(mine chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if close(mine); t.over == mine {
		t.over = nil
	}
}
