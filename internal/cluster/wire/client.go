package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/internal/cluster"
)

// Dialer opens a connection to a node's address.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// ClientOptions are all optional.
type ClientOptions struct {
	Dial      Dialer
	Redirects map[string]string // addresses to dial in the place of some in the map
	// Level, unless zero, has the client pass for a program of that level, so that a test can play one.
	Level cluster.Level
}

// Client calls a cluster's nodes. It is safe for concurrent use.
type Client struct {
	view    *cluster.View
	options ClientOptions
	tls     *tls.Config
	ctx     context.Context
	stop    context.CancelCauseFunc

	peers    sync.Map // name to *Peer
	lookups  sync.Map // host to the func that awaits its addresses, from LookUpAhead until their first use
	received atomic.Int64

	starting sync.Mutex // orders running.Go before running.Wait
	running  sync.WaitGroup
}

var errClosed = errors.New("the client is closed")

// NewClient connects to nothing yet.
func NewClient(view *cluster.View, options ClientOptions) *Client {
	ctx, stop := context.WithCancelCause(context.Background())
	return &Client{view: view, options: options, tls: tlsConfig(view), ctx: ctx, stop: stop}
}

// View returns the view that c keeps up to date.
func (c *Client) View() *cluster.View { return c.view }

// Peer returns the way to the named node: always the same one, at whatever
// address the newest map gives.
func (c *Client) Peer(name string) *Peer {
	peer, ok := c.peers.Load(name)
	if !ok {
		peer, _ = c.peers.LoadOrStore(name, &Peer{client: c, name: name})
	}
	return peer.(*Peer)
}

// BytesReceived counts the bytes of all replies so far, abandoned ones included.
func (c *Client) BytesReceived() int64 { return c.received.Load() }

// Close fails the calls in progress, and returns once every connection has stopped.
func (c *Client) Close() error {
	c.starting.Lock()
	c.stop(errClosed)
	c.starting.Unlock()
	c.running.Wait()
	return nil
}

func (c *Client) start(f func()) error {
	c.starting.Lock()
	defer c.starting.Unlock()
	if c.ctx.Err() != nil {
		return errClosed
	}
	c.running.Go(f)
	return nil
}
