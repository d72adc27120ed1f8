// Package wiretest is a network in memory, for tests under testing/synctest.
package wiretest

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
)

// Network is ready to use as it is.
type Network struct {
	listeners sync.Map // address to *listener
}

// Serve runs a wire.Server's Serve at addr, until stop is called or the test ends.
func (n *Network) Serve(t testing.TB, addr string, serve func(context.Context, net.Listener) error) (stop func()) {
	l := &listener{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
	n.listeners.Store(addr, l)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := serve(ctx, l); err != nil {
			t.Errorf("serving at %s: %v", addr, err)
		}
	})
	stop = func() { cancel(); serving.Wait() }
	t.Cleanup(stop)
	return stop
}

// Dial is a wire.Dialer.
func (n *Network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	found, ok := n.listeners.Load(addr)
	if !ok {
		return nil, syscall.ECONNREFUSED
	}
	l := found.(*listener)
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type listener struct {
	addr   string
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Name: l.addr, Net: "memory"} }

func (l *listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}
