package sockloop

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Supported says whether this system has loops.
const Supported = true

const (
	// pace is the pause after a round, and so the most that the loop adds to a message's time.
	pace = 10 * time.Millisecond
	// idleMilliseconds is how soon a loop ends after its last socket.
	idleMilliseconds = 1000
	eventsInRound    = 1024
)

// Loop runs while it has sockets. The zero value is ready.
type Loop struct {
	mu    sync.Mutex
	epoll int
	conns map[int32]*conn // by descriptor; nil while it doesn't run
}

// Take moves a socket from Go's poller to the loop, and closes it when the context ends.
// Nothing else may be reading or writing tcp, which it closes unless it fails.
func (l *Loop) Take(ctx context.Context, tcp *net.TCPConn) (Conn, error) {
	fd, err := duplicate(tcp)
	if err != nil {
		return nil, err
	}
	c := newConn(l, tcp, fd)
	if err := l.add(c); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	_ = tcp.Close() // it fails only if it is closed already
	context.AfterFunc(ctx, func() { _ = c.Close() })
	return c, nil
}

func duplicate(tcp *net.TCPConn) (fd int, err error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, os.NewSyscallError("fcntl", err))
}

func (l *Loop) add(c *conn) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns == nil {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		l.epoll, l.conns = epoll, map[int32]*conn{}
		go l.run(epoll)
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.fd)}
	if err := unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, c.fd, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	l.conns[event.Fd] = c
	return nil
}

// remove must come before the descriptor is closed, after which another socket may get its number.
func (l *Loop) remove(c *conn) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.conns, int32(c.fd))
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_DEL, c.fd, nil)
}

func (l *Loop) run(epoll int) {
	defer func() { _ = unix.Close(epoll) }()
	events := make([]unix.EpollEvent, eventsInRound)
	for {
		n, _ := unix.EpollWait(epoll, events, idleMilliseconds) // only a signal fails it
		if !l.tell(events[:max(n, 0)]) {
			return
		}
		if n < len(events) {
			time.Sleep(pace)
		}
	}
}

// tell wakes those who wait for some events, and reports whether the loop goes on.
func (l *Loop) tell(events []unix.EpollEvent) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) == 0 {
		l.conns = nil
		return false
	}
	for _, e := range events {
		c := l.conns[e.Fd]
		if c == nil {
			continue
		}
		if e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			c.ending.Store(true)
		}
		c.Wake()
	}
	return true
}
