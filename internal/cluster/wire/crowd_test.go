package wire

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/porch"
	"example.com/splitpoint/internal/cluster"
)

// slowConn writes a kilobyte at a time, and stops reading when it is told to.
type slowConn struct {
	net.Conn
	pause time.Duration
	deaf  *atomic.Bool
	over  <-chan struct{}
}

func (c slowConn) Write(b []byte) (int, error) {
	for piece := range slices.Chunk(b, 1<<10) {
		if _, err := c.Conn.Write(piece); err != nil {
			return 0, err
		}
		time.Sleep(c.pause)
	}
	return len(b), nil
}

func (c slowConn) Read(b []byte) (int, error) {
	if c.deaf.Load() {
		<-c.over
	}
	return c.Conn.Read(b)
}

func (r *rig) slowPeer(config *cluster.Config, pause time.Duration, deaf *atomic.Bool) *Peer {
	return r.client(config, ClientOptions{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := r.dial(ctx, addr)
		return slowConn{conn, pause, deaf, r.t.Context().Done()}, err
	}}).Peer("a")
}

func TestSlowSendersHoldUpNoOther(t *testing.T) {
	bulk := Method{ID: 5, Name: "bulk", Roles: cluster.AnyRole, MaxRequest: 4 << 20}
	withRig(t, func(r *rig) {
		request := bytes.Repeat([]byte("0123456"), bulk.MaxRequest/7)
		r.server.HandleQueued(bulk, func(_ *Session, got []byte) (Job, error) {
			Equal(r.t, "as it was sent", bytes.Equal(got, request), true)
			return job(func() []byte { return nil }), nil
		})
		r.serve()
		var calls sync.WaitGroup
		for range 20 {
			peer := r.slowPeer(r.admin, 10*time.Millisecond, new(atomic.Bool))
			calls.Go(func() { Must(peer.Call(r.t.Context(), bulk, request)) })
		}
		time.Sleep(2 * time.Second)
		began := time.Now()
		Must(r.peer(cluster.RoleRecorder).Call(r.t.Context(), bulk, request))
		took := time.Since(began)
		calls.Wait()
		Equal(r.t, "the quick sender's wait", took, time.Duration(0))
	})
}

func TestARevokedCredentialThatReadsNothingGetsNothingDone(t *testing.T) {
	withRig(t, func(r *rig) {
		var done atomic.Int64
		r.server.Handle(custom, func(context.Context, *Session, []byte) ([]byte, error) { done.Add(1); return nil, nil })
		r.serve()
		leaked, deaf := r.credential(cluster.RoleReader), new(atomic.Bool)
		thief := r.slowPeer(leaked, 0, deaf)
		r.want(thief, echo, 1, nil)
		deaf.Store(true)
		Check(thief.Go(r.t.Context(), echo, make([]byte, 1<<20), func([]byte, error) {}))
		synctest.Wait()
		next := r.admin.Map.Next()
		next.Revoked = []string{leaked.ID}
		Check(r.admin.Authority.Sign(next))
		Check(r.view.Adopt(next.Signed()))
		Check(thief.Go(r.t.Context(), custom, nil, func([]byte, error) {}))
		time.Sleep(2 * time.Second)
		Equal(r.t, "calls done, and sessions", []int{int(done.Load()), r.server.Stats().Sessions}, []int{0, 0})
	})
}

func TestConnectionsAreBoundedAndIdleOnesKeepNobodyOut(t *testing.T) {
	withRig(t, func(r *rig) {
		r.server.handshakes, r.server.mostSessions = porch.New(10), 2
		r.serve()
		var held atomic.Int64
		for range 30 {
			conn := Must(r.dial(r.t.Context(), ""))
			held.Add(1)
			go func() { _, _ = conn.Read(make([]byte, 1)); held.Add(-1) }()
			if synctest.Wait(); held.Load() > 11 {
				r.t.Fatalf("it holds %d connections that have proved nothing", held.Load())
			}
		}
		r.want(r.peer(cluster.RoleReader), echo, 1, nil)
		r.want(r.peer(cluster.RoleReader), echo, 1, nil)
		r.want(r.peer(cluster.RoleReader), echo, 1, ErrUnreachable)
		r.want(r.client(r.admin, ClientOptions{}).Peer("a"), echo, 1, nil)
	})
}
