package wire

import (
	"net"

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
	}
	return err
}
