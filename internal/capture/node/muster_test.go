package node_test

import (
	"context"
	"flag"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

var fleetSize = flag.Int("fleet.size", 200, "recorders in the tests of what a large fleet's roll costs")

// standIns are recorders that only vouch.
type standIns struct {
	vouches atomic.Int64 // to all nodes
	frozen  atomic.Int64 // so many have stopped
}

func (r *rig) standIns() *standIns {
	s := new(standIns)
	ctx, stop := context.WithCancel(r.Context())
	var running sync.WaitGroup
	var link *wire.Client
	for i := range *fleetSize {
		if i%20 == 0 {
			shared := wire.NewClient(cluster.NewView(r.admin), wire.ClientOptions{Dial: r.dialer("stand-in")})
			r.Cleanup(func() { _ = shared.Close() })
			link = shared
		}
		for _, node := range r.names() {
			peer, request := link.Peer(node), protocol.VouchRequest{Session: protocol.Session{1, byte(i), byte(i >> 8)}}
			running.Go(func() {
				untilItsRound := time.Duration(1+i%75) * time.Millisecond
				for wait.For(ctx, untilItsRound) == nil && int64(i) >= s.frozen.Load() {
					reply, _ := protocol.Vouch.Call(ctx, peer, request)
					request.Echo = reply.Token
					s.vouches.Add(1)
				}
			})
		}
	}
	r.Cleanup(func() { stop(); running.Wait() })
	time.Sleep(15 * time.Second)
	return s
}

func TestRollCallsShareTheVouchesThatANodeIsSizedFor(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		const calls, seconds = 40, 4
		r.unload("a", "b")
		fleet := r.standIns()
		Must(r.reader.Head(r.soon(), "r")) // which tells the client of the last run
		idle := max(*fleetSize/2, min(*fleetSize/4, 1000))
		for reach, most := range map[source.Reach]int{source.Lately: idle, source.LastRun: idle, source.Now: 1000} {
			time.Sleep(5 * time.Second)
			before := fleet.vouches.Load()
			var asking sync.WaitGroup
			for range calls {
				asking.Go(func() {
					if err := r.reader.Muster(r.Context(), "r", reach); err != nil {
						r.Errorf("reach %d: %v", reach, err)
					}
				})
				time.Sleep(seconds * time.Second / calls)
			}
			vouches := int(fleet.vouches.Load()-before) / len(r.hosts)
			asking.Wait()
			if allowed := most*seconds + *fleetSize; vouches > allowed { // a round may straddle the start
				r.Errorf("reach %d: a node took %d vouches, of %d allowed", reach, vouches, allowed)
			}
		}
	})
}

func TestOnlyAMissingMemberMakesSilenceWorseAndNoCountDoes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for _, name := range []string{"a", "b", "c"} {
			addOne(Must(r.recorder(name).Log("r", name, "a", "b", "c")), 1, 1)
		}
		fleet := r.standIns()
		silenceWith := func(frozen int) source.Silence {
			fleet.frozen.Store(int64(frozen))
			time.Sleep(20 * time.Second)
			Must(r.reader.Head(r.soon(), "r"))
			mustered := source.SilenceOf(r.reader.Muster(r.soon(), "r", source.Now))
			Equal(r.T, "the full call", source.SilenceOf(r.reader.CallRoll(r.soon(), "r")), mustered)
			return mustered
		}
		Equal(r.T, "with none", silenceWith(0), source.AllHeard)
		Equal(r.T, "with three", silenceWith(3), source.SomeSilent)
		Equal(r.T, "with half", silenceWith(*fleetSize/2), source.SomeSilent)
		Equal(r.T, "the head misses a member", Must(r.reader.Head(r.soon(), "r")).MissesMember, false)
		addOne(Must(r.recorder("d").Log("r", "d", "a", "b", "c", "d", "e")), 1, 1)
		Equal(r.T, "with a member that has no run", silenceWith(*fleetSize/2), source.SomeSilent)
		Equal(r.T, "the head misses it", Must(r.reader.Head(r.soon(), "r")).MissesMember, true)
	})
}
