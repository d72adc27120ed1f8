package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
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
		case <-time.After(calls.Patience / 4):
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
	if t.over != nil && t.holder.Silence() < calls.Patience {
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

func (t *turn) isFree() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.over == nil
}

// eachGroup works on so many groups at once. The rounds of different peers share the
// work: they begin at different groups, and leave for later those whose turns are taken.
func (r *round) eachGroup(atOnce int, turns *[Groups]turn, work func(g int) error) error {
	first := Groups * slices.IndexFunc(r.m.Nodes, func(n cluster.Node) bool { return n.Name == r.peer.Name() }) / len(r.m.Nodes)
	left := make([]int, Groups)
	for i := range left {
		left[i] = (Groups + first + i) % Groups
	}
	var mu sync.Mutex
	next := func(failed bool) (g int, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		if failed || len(left) == 0 {
			left = nil
			return 0, false
		}
		i := max(slices.IndexFunc(left, func(g int) bool { return turns[g].isFree() }), 0)
		g = left[i]
		left = slices.Delete(left, i, i+1)
		return g, true
	}
	var workers errgroup.Group
	for range atOnce {
		workers.Go(func() (err error) {
			for g, ok := next(false); ok; g, ok = next(err != nil) {
				if err = errNewTerm; r.standing.Term(r.view.Map()) == r.term {
					err = work(g)
				}
			}
			return err
		})
	}
	return workers.Wait()
}
