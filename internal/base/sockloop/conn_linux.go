package sockloop

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var errUnread = errors.New("the other end has stopped reading")

type conn struct {
	net.Conn // closed, and kept for its addresses
	loop     *Loop

	readable, writable chan struct{} // signalled when it is worth trying again
	ending             atomic.Bool   // the other end has closed, so no further event may come

	// The reader's own.
	drained  bool // reading is no use until the next event
	deadline time.Time
	alarm    *time.Timer // signals readable
	alarmAt  time.Time

	mu     sync.Mutex // held over each system call, none of which waits
	fd     int
	closed bool
	unsent []byte
}

func newConn(loop *Loop, tcp net.Conn, fd int) *conn {
	c := &conn{Conn: tcp, loop: loop, fd: fd, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	c.alarm = time.AfterFunc(math.MaxInt64, c.Wake)
	return c
}

func (c *conn) Wake() {
	for _, ready := range [...]chan struct{}{c.readable, c.writable} {
		select {
		case ready <- struct{}{}:
		default:
		}
	}
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.deadline = t
	return nil
}

func (c *conn) Read(b []byte) (int, error) {
	for len(b) > 0 {
		late := c.drained && !c.awaitReadable()
		n, err := c.read(b) // even if it is late, since the loop may be what is
		empty := errors.Is(err, unix.EAGAIN)
		emptied := err == nil && n < len(b)
		c.drained = empty || (emptied && !c.ending.Load())
		switch {
		case !empty:
			return n, err
		case late:
			return 0, os.ErrDeadlineExceeded
		}
	}
	return 0, nil
}

func (c *conn) read(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	n, err := unix.Read(c.fd, b)
	switch {
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// awaitReadable may return early. It reports false if the deadline has passed.
func (c *conn) awaitReadable() bool {
	if !c.deadline.IsZero() {
		now := time.Now()
		if !now.Before(c.deadline) {
			return false
		}
		// Deadlines mostly move on before they come, and an alarm that is too early costs less than moving it each time.
		if !now.Before(c.alarmAt) || c.deadline.Before(c.alarmAt) {
			c.alarmAt = c.deadline
			c.alarm.Reset(c.deadline.Sub(now))
		}
	}
	<-c.readable
	return true
}

func (c *conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.unsent)+len(b) > MaxUnsent {
		return 0, errUnread
	}
	taken := 0
	if len(c.unsent) == 0 {
		n, err := c.write(b)
		if err != nil {
			return 0, err
		}
		taken = n
	}
	c.unsent = append(c.unsent, b[taken:]...)
	return len(b), nil
}

// write gives the socket as much as it takes. It needs c.mu.
func (c *conn) write(b []byte) (taken int, _ error) {
	if c.closed {
		return 0, net.ErrClosed
	}
	for taken < len(b) {
		n, err := unix.Write(c.fd, b[taken:])
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			return taken, os.NewSyscallError("write", err)
		}
		taken += n
	}
	return taken, nil
}

func (c *conn) Unsent() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.unsent)
}

func (c *conn) Flush() error {
	for {
		if done, err := c.writeUnsent(); done || err != nil {
			return err
		}
		<-c.writable
	}
}

func (c *conn) writeUnsent() (done bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, err := c.write(c.unsent)
	if n < len(c.unsent) {
		c.unsent = c.unsent[n:]
		return false, err
	}
	c.unsent = nil
	return true, err
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.alarm.Stop()
	c.Wake()
	return errors.Join(c.loop.remove(c), unix.Close(c.fd))
}
