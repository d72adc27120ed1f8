package node_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

func TestOnlySweepersGiveWayAndOnlyWhileOpeningsQueue(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		as := func(role cluster.Role) *wire.Peer {
			return r.client(Must(r.admin.Authority.Issue("caller", role, r.admin.Map))).Wire().Peer("n0")
		}
		sweeper, reader, writer := as(cluster.RoleSweeper|cluster.RoleReader), as(cluster.RoleReader), as(cluster.RoleRecorder)
		isHeldBack := func(caller *wire.Peer) bool {
			began := time.Now()
			var calls sync.WaitGroup
			for range 200 * runtime.GOMAXPROCS(0) {
				calls.Go(func() { Must(protocol.Head.Call(r.Context(), caller, protocol.HeadRequest{Rooms: []string{"r"}})) })
			}
			calls.Wait()
			var onTheWire time.Duration // by the fake clock
			if caller == sweeper {
				onTheWire = 24 * time.Millisecond // a beat each way
			}
			return time.Since(began) > onTheWire
		}
		Equal(r.T, "a sweeper is held back before", isHeldBack(sweeper), false)

		r.cut("n0", "n1", "n2") // so that the first call keeps its place
		var request protocol.OpenRequest
		for i := range protocol.MaxBatch {
			request.Logs = append(request.Logs, protocol.Opening{Log: protocol.LogID{Room: fmt.Sprint(i), Replica: "a"}, Epoch: 1})
		}
		ctx, giveUp := context.WithCancel(r.Context())
		var openings sync.WaitGroup
		for range 3 {
			openings.Go(func() { _, _ = protocol.Open.Call(ctx, writer, request) })
		}
		synctest.Wait()
		Equal(r.T, "a reader is held back", isHeldBack(reader), false)
		Equal(r.T, "a sweeper is held back", isHeldBack(sweeper), true)

		giveUp()
		openings.Wait()
		time.Sleep(time.Second)
		Equal(r.T, "a sweeper is held back afterwards", isHeldBack(sweeper), false)
	})
}
