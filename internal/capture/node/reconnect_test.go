package node_test

import (
	"context"
	"net"
	"sync"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/wire"
)

// halfOpen learns that its other end is gone only by writing, as after that machine's power cut.
type halfOpen struct {
	net.Conn
	reset chan struct{}
	once  sync.Once
}

func (c *halfOpen) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil {
		<-c.reset
	}
	return n, err
}

// Close follows the first write that fails.
func (c *halfOpen) Close() error {
	c.once.Do(func() { close(c.reset) })
	return c.Conn.Close()
}

func TestAConnectionFromBeforeARestartRefusesNothing(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := r.dialer("reader")(ctx, addr)
			if err != nil {
				return nil, err
			}
			return &halfOpen{Conn: conn, reset: make(chan struct{})}, nil
		}
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.reader = client.New(wire.NewClient(cluster.NewView(r.admin), wire.ClientOptions{Dial: dial}))
		defer func() { Check(r.reader.Close()) }()
		r.awaitWhole()

		r.kill("n1", "n2")
		r.start("n2")
		r.awaitReady("n2")
		r.expect("r", "x1-10 closed")
	})
}
