package client

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// slowCourier's node answers one trip at a time, each after a rest.
func slowCourier(rest time.Duration, served *atomic.Int64) *courier {
	turn := make(chan struct{}, 1)
	return &courier{call: func(requests []protocol.FollowRequest) ([]protocol.Followed, error) {
		turn <- struct{}{}
		defer func() { <-turn }()
		time.Sleep(rest)
		served.Add(int64(len(requests)))
		return make([]protocol.Followed, len(requests)), nil
	}}
}

func TestACourierWaitsForABusyNodeButNotForASilentOne(t *testing.T) {
	for rest, want := range map[time.Duration]error{time.Second: nil, time.Minute: errStalled} {
		synctest.Test(t, func(t *testing.T) {
			c := slowCourier(rest, new(atomic.Int64))
			var asking sync.WaitGroup
			for range 16 * roomsPerTrip {
				asking.Go(func() {
					if _, err := c.ask(t.Context(), protocol.FollowRequest{}, true); !errors.Is(err, want) {
						t.Errorf("with rests of %v: got %v, want %v", rest, err, want)
					}
				})
			}
			asking.Wait()
			time.Sleep(time.Hour)
		})
	}
}

func TestRoomsThatGoToItsPeersDoNotPileUpOnABusyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int64
		c := slowCourier(stalledAfter/2, &served)
		for range 40_000 {
			go c.ask(t.Context(), protocol.FollowRequest{}, false) //nolint:errcheck // most go elsewhere
			time.Sleep(time.Second / 4000)
		}
		before := served.Load()
		time.Sleep(time.Hour)
		if backlog := served.Load() - before; backlog > 2000 {
			t.Errorf("the node was left with %d rooms that nobody waited for", backlog)
		}
	})
}
