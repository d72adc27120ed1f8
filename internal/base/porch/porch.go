// Package porch bounds the connections that a server holds for callers who have proved nothing.
package porch

import (
	"container/list"
	"net"
	"sync"
	"syscall"
	"time"
)

// grace is how long a connection may stay, however many others wait.
const grace = time.Second

// Porch is safe for concurrent use, but only one goroutine may call Enter.
type Porch struct {
	limit int
	left  chan struct{}

	mu     sync.Mutex
	queue  list.List // of guest, oldest first
	places map[net.Conn]*list.Element
}

type guest struct {
	conn  net.Conn
	since time.Time
}

// New returns a porch for so many connections.
func New(limit int) *Porch {
	return &Porch{limit: max(limit, 1), left: make(chan struct{}, 1), places: map[net.Conn]*list.Element{}}
}

// Enter waits for a place, and closes the oldest connection for it once that has had its grace.
// So idle ones can't keep the others out.
func (p *Porch) Enter(conn net.Conn) {
	for {
		oldest, entered := p.try(conn)
		if entered {
			return
		}
		select {
		case <-p.left:
		case <-time.After(time.Until(oldest.since.Add(grace))):
			if p.Leave(oldest.conn) {
				_ = oldest.conn.Close() // whoever serves it meets that
			}
		}
	}
}

func (p *Porch) try(conn net.Conn) (oldest guest, entered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue.Len() >= p.limit {
		return p.queue.Front().Value.(guest), false
	}
	p.places[conn] = p.queue.PushBack(guest{conn, time.Now()})
	return guest{}, true
}

// Leave gives up a connection's place, and reports whether it still had one.
func (p *Porch) Leave(conn net.Conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	place := p.places[conn]
	if place == nil {
		return false
	}
	p.queue.Remove(place)
	delete(p.places, conn)
	select {
	case p.left <- struct{}{}:
	default:
	}
	return true
}

// FileLimit returns how many files the process may have open. A node gives half of them to its clients,
// an eighth to handshakes and to its index each, and a sixteenth to its metrics. The rest is for its store and its peers.
func FileLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for a wrong argument
	return int(min(limit.Cur, 1<<24))
}
