package wire

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/internal/cluster"
	. "example.com/splitpoint/internal/expect"
)

func TestLentRequestsAreBoundedOverAllConnections(t *testing.T) {
	const size, clients, each = 1 << 20, 20, 10
	withRig(t, func(r *rig) {
		var held atomic.Int64
		release := make(chan struct{})
		r.server.HandleLent(custom, func(_ context.Context, _ *Session, request []byte) ([]byte, error) {
			held.Add(int64(len(request)))
			<-release
			return []byte{request[0], request[size-1]}, nil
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
