package wire

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// dialTCP is the default Dialer. Looking up a name takes as long as the resolver's own settings allow,
// since by those it asks a second name server only once the first has been silent for a whole connectTimeout.
func (c *Client) dialTCP(ctx context.Context, addr string) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	ips, err := c.lookUp(ctx, host)
	for _, ip := range ips {
		dialer := net.Dialer{Timeout: max(connectTimeout/time.Duration(len(ips)), 2*time.Second), KeepAlive: -1} // heartbeats do that job
		if conn, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port)); err == nil {
			break
		}
	}
	return conn, err
}

// dial gives up after connectTimeout. A nil Dialer is the default one.
func (c *Client) dial(ctx context.Context, addr string) (net.Conn, error) {
	if c.options.Dial == nil {
		return c.dialTCP(ctx, addr)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return c.options.Dial(ctx, addr)
}

func (c *Client) lookUp(ctx context.Context, host string) ([]string, error) {
	if await, begun := c.lookups.Load(host); begun {
		return await.(func() ([]string, error))()
	}
	return net.DefaultResolver.LookupHost(ctx, cmp.Or(host, "localhost"))
}

// AwaitNames returns once the lookups of LookUpAhead have ended, for a caller that needs every node.
func (c *Client) AwaitNames() {
	for _, await := range c.lookups.Range {
		_, _ = await.(func() ([]string, error))() // dialing reports the error
	}
}

// LookUpAhead begins to look up all the nodes' names, and returns once a name server has answered for one, or has been given up.
// A new process so spends the wait for a silent name server before its first call, which would blame that on the node.
// It doesn't wait if a quorum needs no name.
func (c *Client) LookUpAhead() {
	m := c.view.Map()
	ended := make(chan struct{}, len(m.Nodes))
	var unnamed []cluster.Node
	for _, node := range m.Nodes {
		host, _, _ := net.SplitHostPort(node.Addr) // dialing reports the error
		if host == "" || net.ParseIP(host) != nil {
			unnamed = append(unnamed, node)
			continue
		}
		await := sync.OnceValues(func() ([]string, error) { return net.DefaultResolver.LookupHost(c.ctx, host) })
		c.lookups.Store(host, await)
		go func() {
			_, _ = await() // the same
			ended <- struct{}{}
			time.AfterFunc(connectTimeout, func() { c.lookups.Delete(host) }) // addresses change
		}()
	}
	if !m.IsQuorum(unnamed) && len(unnamed) < len(m.Nodes) {
		<-ended
	}
}
