package faultsim

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// network behaves as TCP does: a cut holds bytes up, and loses them only if
// their connection is given up meanwhile.
type network struct {
	mu        sync.Mutex
	random    *rand.Rand
	listeners map[string]*listener // by machine
	conns     map[*conn]bool
	cuts      map[route]int // how many faults hold each
	delays    map[string]time.Duration
	changed   chan struct{} // closed when a cut ends
}

// route is one direction between two machines, either of which may be anyone.
type route struct{ from, to string }

const anyone = "*"

func isolating(machine string) []route { return across([]string{machine}, []string{anyone}) }

// across returns the routes between two sides, both ways.
func across(side, rest []string) (routes []route) {
	for _, a := range side {
		for _, b := range rest {
			routes = append(routes, route{a, b}, route{b, a})
		}
	}
	return routes
}

// process is one life of a program on a machine.
type process struct {
	firstSaved time.Time // if it is a recorder; guarded by world.mu
	machine    string
	dead       atomic.Bool
}

func newNetwork(random *rand.Rand) *network {
	return &network{
		random: random, listeners: map[string]*listener{}, conns: map[*conn]bool{},
		cuts: map[route]int{}, delays: map[string]time.Duration{}, changed: make(chan struct{}),
	}
}

func (n *network) cut(routes ...route) (mend func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range routes {
		n.cuts[r]++
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, r := range routes {
			n.cuts[r]--
		}
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

// isCut needs n.mu.
func (n *network) isCut(from, to string) bool {
	return n.cuts[route{from, to}]+n.cuts[route{from, anyone}]+n.cuts[route{anyone, to}] > 0
}

// slow adds to the most that a machine's traffic is delayed.
func (n *network) slow(machine string, by time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[machine] += by
}

// reset closes a machine's ends of its connections.
func (n *network) reset(machine string) {
	n.closeAll(func(p *process) bool { return p.machine == machine })
}

// sever ends the connections on some routes, with all that they have yet to deliver.
func (n *network) sever(routes ...route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.conns {
		from, to := c.peer.owner.machine, c.owner.machine
		if slices.ContainsFunc(routes, func(r route) bool { return r == route{from, to} || r == route{from, anyone} || r == route{anyone, to} }) {
			c.close()
		}
	}
}

// kill ends all that a process does on the network.
func (n *network) kill(p *process) {
	p.dead.Store(true)
	n.closeAll(func(other *process) bool { return other == p })
}

func (n *network) closeAll(of func(*process) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.conns {
		if of(c.owner) {
			c.close()
		}
	}
}

// dialer returns a process's wire.Dialer.
func (n *network) dialer(p *process) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		to, _, _ := strings.Cut(addr, ":")
		n.mu.Lock()
		defer n.mu.Unlock()
		for n.isCut(p.machine, to) || n.isCut(to, p.machine) {
			changed := n.changed
			n.mu.Unlock()
			select {
			case <-changed:
			case <-ctx.Done():
			}
			if n.mu.Lock(); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		l := n.listeners[to]
		if l == nil || l.owner.dead.Load() || p.dead.Load() || len(l.backlog) == cap(l.backlog) {
			return nil, syscall.ECONNREFUSED
		}
		near, far := n.newConn(p), n.newConn(l.owner)
		near.peer, far.peer = far, near
		l.backlog <- far
		return near, nil
	}
}

type listener struct {
	network *network
	owner   *process
	backlog chan net.Conn
	closed  bool
}

func (n *network) listen(p *process) *listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[p.machine] = &listener{network: n, owner: p, backlog: make(chan net.Conn, 128)}
	return n.listeners[p.machine]
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Name: l.owner.machine} }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.backlog; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.owner.machine] == l {
		delete(l.network.listeners, l.owner.machine)
	}
	if !l.closed {
		l.closed = true
		close(l.backlog)
	}
	return nil
}

// conn is one end of a connection. Writes never block.
type conn struct {
	network  *network
	owner    *process
	peer     *conn
	inbox    []segment
	arrived  chan struct{}
	timer    *time.Timer
	deadline time.Time
	closed   bool
}

// segment without bytes is the end of the stream.
type segment struct {
	due   time.Time
	bytes []byte
}

func (n *network) newConn(p *process) *conn {
	c := &conn{network: n, owner: p, arrived: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	n.conns[c] = true
	return c
}

func (c *conn) wake() {
	select {
	case c.arrived <- struct{}{}:
	default:
	}
}

// send needs network.mu.
func (c *conn) send(bytes []byte) {
	n := c.network
	most := 2*time.Millisecond + n.delays[c.owner.machine] + n.delays[c.peer.owner.machine]
	c.peer.inbox = append(c.peer.inbox, segment{time.Now().Add(between(n.random, most/20, most)), bytes})
	c.peer.wake()
}

func (c *conn) Write(b []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.closed || c.owner.dead.Load() {
		return 0, net.ErrClosed
	}
	if len(b) > 0 {
		c.send(slices.Clone(b))
	}
	return len(b), nil
}

func (c *conn) Read(b []byte) (int, error) {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for !c.closed {
		wait := time.Hour
		if !c.deadline.IsZero() {
			if wait = time.Until(c.deadline); wait <= 0 {
				return 0, os.ErrDeadlineExceeded
			}
		}
		if len(c.inbox) > 0 && !n.isCut(c.peer.owner.machine, c.owner.machine) {
			if !time.Now().Before(c.inbox[0].due) {
				return c.take(b)
			}
			wait = min(wait, time.Until(c.inbox[0].due))
		}
		changed := n.changed
		n.mu.Unlock()
		c.timer.Reset(wait)
		select {
		case <-c.timer.C:
		case <-c.arrived:
		case <-changed:
		}
		n.mu.Lock()
	}
	return 0, net.ErrClosed
}

func (c *conn) take(b []byte) (int, error) {
	first := &c.inbox[0]
	if first.bytes == nil {
		return 0, io.EOF
	}
	n := copy(b, first.bytes)
	if first.bytes = first.bytes[n:]; len(first.bytes) == 0 {
		c.inbox = c.inbox[1:]
	}
	return n, nil
}

// close needs network.mu.
func (c *conn) close() {
	if !c.closed {
		c.closed = true
		delete(c.network.conns, c)
		c.send(nil)
		c.wake()
	}
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.deadline = t
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return &net.UnixAddr{Name: c.owner.machine} }
func (c *conn) RemoteAddr() net.Addr             { return c.peer.LocalAddr() }
