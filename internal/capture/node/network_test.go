package node_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/wire"
)

// cut holds up all traffic between a party and some others, as a pause or a partition does.
func (r *rig) cut(party string, others ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range others {
		r.blocked[[2]string{party, other}], r.blocked[[2]string{other, party}] = true, true
	}
}

func (r *rig) heal() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.blocked)
	close(r.mended)
	r.mended = make(chan struct{})
}

// mend undoes one cut.
func (r *rig) mend(party, other string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.blocked, [2]string{party, other})
	delete(r.blocked, [2]string{other, party})
	close(r.mended)
	r.mended = make(chan struct{})
}

// pass waits until the link is open, and reports false if the connection closes first.
func (r *rig) pass(a, b string, closed <-chan struct{}) bool {
	for {
		r.mu.Lock()
		blocked, mended := r.blocked[[2]string{a, b}] || r.blocked[[2]string{a, "*"}] || r.blocked[[2]string{"*", b}], r.mended
		r.mu.Unlock()
		if !blocked {
			return true
		}
		select {
		case <-mended:
		case <-closed:
			return false
		}
	}
}

func (r *rig) dialer(from string) wire.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		to := strings.TrimSuffix(addr, ":1")
		r.mu.Lock()
		h := cmp.Or(r.hosts[to], new(host)) // a node that joins is in the map first
		conns, down, dialled := h.conns, h.down, h.dialled
		r.mu.Unlock()
		if conns == nil {
			return nil, errors.New("connection refused")
		}
		near, far := net.Pipe()
		if dialled != nil {
			dialled(far)
		}
		select {
		case conns <- far:
			return &link{Conn: near, rig: r, from: from, to: to, closed: make(chan struct{})}, nil
		case <-down:
			return nil, errors.New("connection refused")
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// link is the dialling end of a connection, which loses what a cut holds up for too long.
type link struct {
	net.Conn
	rig      *rig
	from, to string
	closed   chan struct{}
	once     sync.Once
}

func (l *link) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	if pace := l.rig.pace.Load(); pace > 0 && l.from[0] == 'n' {
		time.Sleep(time.Duration(pace * int64(n)))
	}
	if err == nil && !l.rig.pass(l.from, l.to, l.closed) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (l *link) Write(b []byte) (int, error) {
	if l.from == "reader" {
		time.Sleep(time.Duration(l.rig.delay.Load()))
	} else if l.from[0] == 'n' {
		time.Sleep(time.Duration(l.rig.latency.Load()))
	}
	if !l.rig.pass(l.from, l.to, l.closed) {
		return 0, net.ErrClosed
	}
	return l.Conn.Write(b)
}

func (l *link) Close() error {
	l.once.Do(func() { close(l.closed) })
	return l.Conn.Close()
}

type listener struct {
	conns <-chan net.Conn
	down  <-chan struct{}
}

func (l listener) Addr() net.Addr { return nil }

func (l listener) Close() error { return nil }

func (l listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.down:
		return nil, net.ErrClosed
	}
}
