package serve

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/debug/sweep"
)

const (
	relistEvery = 2 * time.Second
	// pageListAge is how old a page's list may be. A bot's is made after it has asked.
	pageListAge = 10 * time.Second
	// listWait is how long a request waits for a list, before it is told that there is none yet.
	listWait = 20 * time.Second
)

// keeper has a recent list at hand, since making one takes longer than a page may. It makes one at a time, however many ask.
type keeper struct {
	list   Lister
	wanted chan struct{}
	latest atomic.Pointer[listing]
}

type listing struct {
	began    time.Time
	summary  sweep.Summary
	err      error
	replaced chan struct{}
}

func newKeeper(list Lister) *keeper {
	k := &keeper{list: list, wanted: make(chan struct{}, 1)}
	k.latest.Store(&listing{replaced: make(chan struct{})})
	return k
}

// run lists again and again until ctx ends. Unless someone waits, that takes a tenth of the time at most.
func (k *keeper) run(ctx context.Context) {
	for ctx.Err() == nil {
		next := &listing{began: time.Now(), replaced: make(chan struct{})}
		next.summary, next.err = k.listOnce(ctx)
		close(k.latest.Swap(next).replaced)
		select {
		case <-time.After(max(relistEvery, 9*time.Since(next.began))):
		case <-k.wanted:
		case <-ctx.Done():
		}
	}
}

func (k *keeper) listOnce(ctx context.Context) (_ sweep.Summary, err error) {
	defer survivePanic(&err)
	return k.list(ctx)
}

// get returns a list that was begun no longer ago than an age. A failure counts only if it was begun since the call.
func (k *keeper) get(ctx context.Context, age time.Duration) (sweep.Summary, error) {
	asked, impatience := time.Now(), time.After(listWait)
	for {
		latest := k.latest.Load()
		if !latest.began.Before(asked) || latest.err == nil && asked.Sub(latest.began) <= age {
			return latest.summary, latest.err
		}
		select {
		case k.wanted <- struct{}{}:
		default:
		}
		select {
		case <-latest.replaced:
		case <-impatience:
			return sweep.Summary{}, errNotListed
		case <-ctx.Done():
			return sweep.Summary{}, ctx.Err()
		}
	}
}
