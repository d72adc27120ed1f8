package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// openAlone asks a coordinator for one log.
func (r *rig) openAlone(coordinator *wire.Peer, room string) (protocol.OpenReply, error) {
	opening := protocol.Opening{Log: protocol.LogID{Room: room, Replica: "a"}, Epoch: protocol.EpochAt(time.Now()), Tag: 2}
	return protocol.Open.Call(r.soon(), coordinator, protocol.OpenRequest{Session: protocol.Session{1}, Logs: []protocol.Opening{opening}})
}

// keepBusy has a coordinator open a new log every millisecond, in a call of its own. It returns the longest wait.
func (r *rig) keepBusy(coordinator *wire.Peer, logs int) (longest time.Duration) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i := range logs {
		calls.Go(func() {
			began := time.Now()
			Equal(r.T, "the outcome", Must(r.openAlone(coordinator, fmt.Sprint("room", i))).Logs[0].Outcome, protocol.Outcome{})
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	return longest
}

func TestABusyCoordinatorsCallersShareItsPolls(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		const logs = 500
		longest := r.keepBusy(r.reader.Wire().Peer("n0"), logs)
		if polls := r.work(protocol.PutClaims.Method).Calls / 3; polls > logs/5 || longest > 30*time.Millisecond {
			r.Errorf("%d openings took %d polls, and up to %v", logs, polls, longest)
		}
		Equal(r.T, "the rooms", len(r.roomsSeenBy(r.reader)), logs)
	})
}

func TestABadOpeningFailsNoOtherCallersOwn(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		coordinator := r.reader.Wire().Peer("n0")
		var bad sync.WaitGroup
		defer bad.Wait()
		bad.Go(func() {
			time.Sleep(100 * time.Millisecond)
			if reply, err := r.openAlone(coordinator, strings.Repeat("r", history.MaxNameBytes+1)); err == nil && reply.Logs[0].Outcome.Done() {
				r.Error("a name past the limit was taken")
			}
		})
		r.keepBusy(coordinator, 200)
	})
}

func TestALogWhoseRunsOverlapOpensOnABusyCoordinator(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old, next := r.recorder("old"), r.recorder("next")
		r.save(old, "r", 1, 10, "x")
		r.save(next, "r", 11, 20, "y")
		r.save(old, "r", 11, 15, "z")
		coordinator := r.reader.Wire().Peer("n0")
		var busy sync.WaitGroup
		defer busy.Wait()
		busy.Go(func() { r.keepBusy(coordinator, 200) })
		time.Sleep(100 * time.Millisecond)
		opened := Must(r.openAlone(coordinator, "r")).Logs[0]
		Equal(r.T, "the answer", []any{opened.Outcome, opened.Base.Pos}, []any{protocol.Outcome{}, history.Pos(20)})
	})
}
