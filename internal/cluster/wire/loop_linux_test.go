package wire

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

// gatedConn reads nothing while its gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.Mutex
}

func (c gatedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.gate.Lock()
	defer c.gate.Unlock()
	return n, err
}

func TestASenderInTheLoopThatStopsReadingHoldsUpNoOther(t *testing.T) {
	const replyBytes, calls = 4000, 3000 // more than a socket's buffers hold
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	admin, nodes, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: listener.Addr().String()}}})
	Check(err)
	r := &rig{t: t, admin: admin, view: cluster.NewView(nodes[0])}
	server, finished := NewServer(r.view, nil), make(chan bool, 2*calls)
	server.sessions.Add(crowd)
	server.HandleQueued(custom, func(from *Session, request []byte) (Job, error) {
		looped := from.link.raw.looped != nil
		return job(func() []byte { finished <- looped; return bytes.Repeat(request, replyBytes) }), nil
	})
	var serving, replies sync.WaitGroup
	serving.Go(func() { Check(server.Serve(t.Context(), listener)) })
	t.Cleanup(serving.Wait)

	var gate sync.Mutex
	other := r.client(admin, ClientOptions{Dial: dialGated(new(sync.Mutex))}).Peer("a")
	deaf := r.client(admin, ClientOptions{Dial: dialGated(&gate)}).Peer("a")
	for _, peer := range []*Peer{deaf, other} {
		for looped := false; !looped; looped = <-finished {
			r.want(peer, custom, 1, nil)
		}
	}
	gate.Lock()
	for call := range calls {
		replies.Add(1)
		Check(deaf.Go(t.Context(), custom, []byte{byte(call)}, func(reply []byte, err error) {
			defer replies.Done()
			if err != nil || bytes.Count(reply, []byte{byte(call)}) != replyBytes {
				t.Errorf("call %d: %d bytes, %v", call, len(reply), err)
			}
		}))
	}
	for range calls {
		<-finished
	}
	r.want(other, custom, 1, nil)
	gate.Unlock()
	replies.Wait()
}

func dialGated(gate *sync.Mutex) Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return gatedConn{conn, gate}, err
	}
}
