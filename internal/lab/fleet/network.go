package fleet

import (
	"context"
	"net"
	"sync"
	"time"
)

// network is a server's way to the nodes. While it is cut nothing passes, not even the
// closing of a connection, from which the nodes would learn that the server was killed.
type network struct {
	mu     sync.Mutex
	mended chan struct{} // closed unless it is cut
}

func newNetwork() *network {
	n := new(network)
	mend := n.cut()
	mend()
	return n
}

// cut holds all traffic until mend is called.
func (n *network) cut() (mend func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	mended := make(chan struct{})
	n.mended = mended
	return func() { close(mended) }
}

func (n *network) whole() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.mended
}

func (n *network) dial(ctx context.Context, protocol, address string) (net.Conn, error) {
	select {
	case <-n.whole():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
	if err != nil {
		return nil, err
	}
	return n.carry(conn), nil
}

func (n *network) carry(conn net.Conn) net.Conn {
	return &connection{Conn: conn, network: n, closed: make(chan struct{})}
}

type connection struct {
	net.Conn
	network *network
	closing sync.Once
	closed  chan struct{}
}

// passes waits until the network is whole, and reports false if the connection is closed first.
func (c *connection) passes() bool {
	select {
	case <-c.network.whole():
		return true
	case <-c.closed:
		return false
	}
}

func (c *connection) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.passes() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *connection) Write(b []byte) (int, error) {
	if !c.passes() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// Close ends the server's calls at once. The node sees it when the network is whole.
func (c *connection) Close() (err error) {
	c.closing.Do(func() {
		close(c.closed)
		err = c.SetDeadline(time.Now())
		go func() {
			<-c.network.whole()
			c.Conn.Close()
		}()
	})
	return err
}
