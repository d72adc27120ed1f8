package wire

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func TestLentRequestsAreBoundedOverAllConnections(t *testing.T) {
	const size, clients, each = 1 << 20, 20, 10
	withRig(t, func(r *rig) {
		var held atomic.Int64
		release := make(chan struct{})
		r.server.HandleQueued(custom, func(_ *Session, request []byte) (Job, error) {
			held.Add(int64(len(request)))
			return job(func() []byte {
				<-release
				return []byte{request[0], request[size-1]}
			}), nil
		})
		r.serve()
		var calls sync.WaitGroup
		for client := range clients {
			peer := r.peer(cluster.RoleRecorder)
			for call := range each {
				calls.Go(func() {
					mark := byte(client*each + call)
					Equal(t, "reply", Must(peer.Call(r.t.Context(), custom, bytes.Repeat([]byte{mark}, size))), []byte{mark, mark})
				})
			}
		}
		synctest.Wait()
		Equal(t, "held", held.Load(), int64(maxLentBytes))
		close(release)
		calls.Wait()
	})
}

func TestAQueuedCallWaitsForTheOneBefore(t *testing.T) {
	withRig(t, func(r *rig) {
		var order []byte
		release := make(chan struct{})
		r.server.HandleQueued(custom, func(_ *Session, request []byte) (Job, error) {
			return job(func() []byte {
				if request[0] == 0 {
					<-release
				}
				order = append(order, request[0])
				return nil
			}), nil
		})
		r.serve()
		peer := r.peer(cluster.RoleRecorder)
		var calls sync.WaitGroup
		for call := range byte(5) {
			calls.Go(func() { Must(peer.Call(r.t.Context(), custom, []byte{call})) })
			synctest.Wait()
		}
		time.Sleep(5 * queuePatience) // so that several workers have them
		close(release)
		calls.Wait()
		Equal(t, "order", order, []byte{0, 1, 2, 3, 4})
	})
}

func TestAReplysMemoryIsNotUsedAgainBeforeItHasLeft(t *testing.T) {
	withRig(t, func(r *rig) {
		reply := func(memory []byte, mark byte) []byte {
			return append(memory, bytes.Repeat([]byte{mark}, int(mark)*partLen/8)...)
		}
		r.server.HandleInto(custom, func(_ context.Context, _ *Session, request []byte) ([]byte, error) {
			memory := custom.ReplyMemory()
			return reply(memory, request[0]), nil
		})
		r.serve()
		peer := r.peer(cluster.RoleRecorder)
		var calls sync.WaitGroup
		for first := range byte(8) {
			calls.Go(func() {
				for mark := first + 1; mark < 40; mark += 8 {
					Equal(t, "as it was made", bytes.Equal(Must(peer.Call(r.t.Context(), custom, []byte{mark})), reply(nil, mark)), true)
				}
			})
		}
		calls.Wait()
	})
}
