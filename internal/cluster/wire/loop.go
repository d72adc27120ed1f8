package wire

import (
	"net"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/sockloop"
)

// A server with many senders has one loop look at their sockets.

// crowd is how many sessions make that worth a few milliseconds of each call's time.
const crowd = 16

// joinLoop hands the link's socket to a loop, unless a write is under way. Only the reader calls it.
func (l *link) joinLoop(loop *sockloop.Loop) error {
	tcp, isTCP := l.raw.Conn.(*net.TCPConn)
	if !isTCP || !sockloop.Supported || !l.writing.TryLock() {
		return nil
	}
	defer l.writing.Unlock()
	looped, err := loop.Take(l.ctx, tcp)
	if err == nil {
		l.raw.Conn, l.raw.looped = looped, looped
		l.looped.Store(&looped)
	}
	return err
}

// A socket for which a person waits is looked at every closeLook. One that takes over closeWatch is held up by more than the loop.
const closeLook, closeWatch = time.Millisecond, 50 * time.Millisecond

// watchClosely spares the link's next messages the wait for the loop's round, until end. Other sockets keep their pace, and so their batches.
func (l *link) watchClosely() (end func()) {
	looped := l.looped.Load()
	if looped == nil {
		return func() {}
	}
	var ended atomic.Bool
	go func() {
		for began := time.Now(); !ended.Load() && time.Since(began) < closeWatch; time.Sleep(closeLook) {
			(*looped).Wake()
		}
	}()
	return func() { ended.Store(true) }
}
