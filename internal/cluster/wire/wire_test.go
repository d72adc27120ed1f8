package wire

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire/wiretest"
)

var (
	echo   = Method{ID: 1, Name: "echo", Roles: cluster.RoleReader, MaxRequest: 8 << 20}
	hang   = Method{ID: 2, Name: "hang", Roles: cluster.RoleReader}
	write  = Method{ID: 3, Name: "write", Roles: cluster.RoleRecorder, MaxRequest: 100}
	custom = Method{ID: 4, Name: "custom", Roles: cluster.AnyRole}
)

// rig is one node and its clients, on the fake clock of synctest.
type rig struct {
	t       *testing.T
	admin   *cluster.Config
	view    *cluster.View
	server  *Server
	network wiretest.Network
	stop    func()
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		admin, nodes, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}}})
		if err != nil {
			t.Fatal(err)
		}
		r := &rig{t: t, admin: admin, view: cluster.NewView(nodes[0])}
		r.server = NewServer(r.view, nil)
		r.server.Handle(echo, func(_ context.Context, _ *Session, b []byte) ([]byte, error) { return b, nil })
		test(r)
	})
}

func (r *rig) serve() {
	r.stop = r.network.Serve(r.t, "a:1", r.server.Serve)
}

// dial leads to node a, whatever the address.
func (r *rig) dial(ctx context.Context, _ string) (net.Conn, error) {
	return r.network.Dial(ctx, "a:1")
}

func (r *rig) credential(role cluster.Role) *cluster.Config {
	return Must(r.admin.Authority.Issue("test", role, r.admin.Map))
}

func (r *rig) client(config *cluster.Config, options ClientOptions) *Client {
	if options.Dial == nil {
		options.Dial = r.dial
	}
	c := NewClient(cluster.NewView(config), options)
	r.t.Cleanup(func() { c.Close() })
	return c
}

func (r *rig) peer(role cluster.Role) *Peer {
	return r.client(r.credential(role), ClientOptions{}).Peer("a")
}

func (r *rig) want(p *Peer, m Method, size int, want error) {
	r.t.Helper()
	if _, err := p.Call(r.t.Context(), m, make([]byte, size)); !errors.Is(err, want) {
		r.t.Fatalf("%s of %d bytes: got %v, want %v", m.Name, size, err, want)
	}
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		peer := r.peer(cluster.RoleReader)
		var calls sync.WaitGroup
		for i, size := range []int{0, 1, 100, partLen - 1, partLen, partLen + 1, 2 * partLen, 3 << 20, 5, 1 << 20} {
			calls.Go(func() {
				request := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(request)
				if reply, err := peer.Call(r.t.Context(), echo, request); err != nil || !bytes.Equal(reply, request) {
					r.t.Errorf("%d bytes: got %d, %v", size, len(reply), err)
				}
			})
		}
		calls.Wait()
	})
}

func TestOrderedCalls(t *testing.T) {
	withRig(t, func(r *rig) {
		var held []*Request
		r.server.HandleOrdered(write, func(q *Request) {
			if held = append(held, q); len(held) == 100 {
				for _, q := range held {
					q.Reply(q.Body, nil)
				}
			}
		})
		r.serve()
		var sent, replied []byte
		client := r.client(r.admin, ClientOptions{})
		for i := range byte(100) {
			sent = append(sent, i)
			if err := client.Peer("a").Go(r.t.Context(), write, []byte{i}, func(b []byte, _ error) { replied = append(replied, b...) }); err != nil {
				r.t.Fatal(err)
			}
		}
		synctest.Wait()
		if !bytes.Equal(replied, sent) {
			r.t.Fatalf("replied %v", replied)
		}
	})
}

func TestSmallReplyPassesLargeOne(t *testing.T) {
	withRig(t, func(r *rig) {
		var large *Request
		r.server.HandleOrdered(custom, func(q *Request) {
			if large == nil {
				large = q
				return
			}
			large.Reply(make([]byte, 8<<20), nil)
			q.Reply([]byte{1}, nil)
		})
		r.serve()
		peer := r.peer(cluster.RoleReader)
		var sizes []int
		for range 2 {
			_ = peer.Go(r.t.Context(), custom, nil, func(b []byte, _ error) { sizes = append(sizes, len(b)) })
		}
		synctest.Wait()
		if fmt.Sprint(sizes) != "[1 8388608]" {
			r.t.Fatalf("replies came in sizes %v", sizes)
		}
	})
}

func TestNodeRefusesAndCarriesOn(t *testing.T) {
	withRig(t, func(r *rig) {
		errFull := &Error{FirstUserCode, "disk full"}
		r.server.HandleOrdered(write, func(q *Request) { q.Reply(nil, fmt.Errorf("appending: %w", errFull)) })
		r.server.Handle(custom, func(context.Context, *Session, []byte) ([]byte, error) { panic("bug") })
		r.serve()
		// These pass the client's own checks, as an old or wrong client's calls would.
		unchecked := func(m Method) Method { return Method{ID: m.ID, Name: m.Name, Roles: cluster.AnyRole} }
		reader, recorder := r.peer(cluster.RoleReader), r.peer(cluster.RoleRecorder)
		r.want(recorder, unchecked(echo), 10, ErrDenied)
		r.want(reader, unchecked(write), 10, ErrDenied)
		r.want(recorder, unchecked(write), 101, ErrTooLarge)
		r.want(recorder, write, 100, errFull)
		r.want(reader, hang, 10, ErrUnknownMethod)
		r.want(reader, custom, 0, ErrFailed)
		r.want(reader, echo, 10, nil)
	})
}

func TestCancelReachesHandler(t *testing.T) {
	withRig(t, func(r *rig) {
		ended := make(chan struct{})
		r.server.Handle(hang, func(ctx context.Context, _ *Session, _ []byte) ([]byte, error) {
			<-ctx.Done()
			close(ended)
			return nil, ctx.Err()
		})
		r.serve()
		peer := r.peer(cluster.RoleReader)
		// Far longer than the silence limit: heartbeats keep the connection.
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Hour)
		defer cancel()
		if _, err := peer.Call(ctx, hang, nil); !errors.Is(err, context.DeadlineExceeded) {
			r.t.Fatal(err)
		}
		<-ended
		r.want(peer, echo, 1, nil)
	})
}

func TestReconnectsAfterRestart(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		peer := r.peer(cluster.RoleReader)
		r.want(peer, echo, 1, nil)
		r.stop()
		for range 20 {
			r.want(peer, echo, 1, ErrUnreachable)
			time.Sleep(maxBackoff)
		}
		r.serve()
		r.want(peer, echo, 1, nil)
	})
}

func TestPausedNodeNeverBlocksTheCaller(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		peer := r.client(r.admin, ClientOptions{Dial: func(context.Context, string) (net.Conn, error) {
			near, _ := net.Pipe()
			return near, nil
		}}).Peer("a")
		start, sent, failed := time.Now(), 0, make(chan error, 100)
		for peer.Go(r.t.Context(), echo, make([]byte, 8<<20), func(_ []byte, err error) { failed <- err }) == nil {
			sent++
		}
		if sent != maxQueued/(8<<20) || time.Since(start) != 0 {
			r.t.Fatalf("queued %d calls in %v", sent, time.Since(start))
		}
		for range sent {
			if err := <-failed; !errors.Is(err, ErrUnreachable) {
				r.t.Fatal(err)
			}
		}
	})
}

func TestClientThatStopsReadingIsDropped(t *testing.T) {
	withRig(t, func(r *rig) {
		var answered atomic.Int32
		r.server.HandleOrdered(custom, func(q *Request) {
			answered.Add(1)
			q.Reply(make([]byte, maxQueued*3/4), nil)
		})
		r.serve()
		stuck := make(chan struct{})
		defer close(stuck)
		peer := r.client(r.admin, ClientOptions{}).Peer("a")
		_ = peer.Go(r.t.Context(), echo, nil, func([]byte, error) { <-stuck })
		synctest.Wait()
		for range 10 {
			_ = peer.Go(r.t.Context(), custom, nil, func([]byte, error) {})
		}
		time.Sleep(2 * stallLimit)
		if sessions := r.server.Stats().Sessions; sessions != 0 || answered.Load() != 2 {
			r.t.Fatalf("%d sessions are open, and %d calls were answered", sessions, answered.Load())
		}
	})
}

func TestOnlyThisClustersCredentialsConnect(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		stranger, _, err := cluster.Create(r.admin.Map)
		if err != nil {
			r.t.Fatal(err)
		}
		r.want(r.client(stranger, ClientOptions{}).Peer("a"), echo, 1, ErrUnreachable)
		// The rig's dialer leads to node a, whose certificate isn't b's.
		r.want(r.client(r.admin, ClientOptions{}).Peer("b"), echo, 1, ErrUnreachable)
	})
}

func TestMapsSpreadAndRevoke(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		leaked := r.credential(cluster.RoleReader)
		thief, idle := r.client(leaked, ClientOptions{}), r.client(r.credential(cluster.RoleReader), ClientOptions{})
		r.want(thief.Peer("a"), echo, 1, nil)
		r.want(idle.Peer("a"), echo, 1, nil)

		next := r.admin.Map.Next()
		next.Revoked = []string{leaked.ID}
		if err := r.admin.Authority.Sign(next); err != nil {
			r.t.Fatal(err)
		}
		r.want(r.client(r.admin.WithMap(next), ClientOptions{}).Peer("a"), echo, 1, nil)
		synctest.Wait()
		stale := r.client(r.admin, ClientOptions{})
		r.want(stale.Peer("a"), echo, 1, nil)
		for name, view := range map[string]*cluster.View{"node": r.view, "idle client": idle.View(), "stale client": stale.View()} {
			if view.Map().Version != next.Version {
				r.t.Errorf("the %s has map %d", name, view.Map().Version)
			}
		}
		r.want(thief.Peer("a"), echo, 1, ErrDenied)
		r.want(r.client(leaked, ClientOptions{}).Peer("a"), echo, 1, ErrDenied)
	})
}

// FuzzFrames has an authenticated client send any bytes. The node must go on answering others.
func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(nil, frameRequest, echo.ID, 1, []byte("hello")))
	f.Add(appendFrame(appendFrame(nil, frameCancel, 0, 1, nil), frameMap, 0, 0, make([]byte, 80)))
	f.Add(appendFrame(appendFrame(nil, frameLongReply, 0, 1, []byte{0, 0, 0, 2}), framePart, 0, 1, []byte("abc")))
	f.Add([]byte{byte(frameRequest), echo.ID, 0, 0, 0, 1, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		withRig(t, func(r *rig) {
			var outboxes []*outbox
			r.server.HandleOrdered(custom, func(q *Request) { outboxes = append(outboxes, q.Session.link.out) })
			r.serve()
			// One connection takes the bytes to the client's parser, and another to the node's.
			var peer *Peer
			for range 2 {
				peer = r.peer(cluster.RoleReader)
				_ = peer.Go(r.t.Context(), custom, nil, func([]byte, error) {})
				synctest.Wait()
			}
			for _, out := range []*outbox{outboxes[0], peer.link.out} {
				out.mu.Lock()
				out.frames = append(out.frames, data...)
				out.mu.Unlock()
				signal(out.ready)
				synctest.Wait()
			}
			r.want(r.peer(cluster.RoleReader), echo, 1, nil)
		})
	})
}
