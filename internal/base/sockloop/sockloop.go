// Package sockloop watches many sockets with one loop, which looks at them only every few milliseconds.
//
// Go's own poller wakes a thread for each message that reaches an idle process, which costs more
// than reading it. Here all that has come in a round wakes one. The loop only tells goroutines
// that their sockets are ready, and never reads, writes or waits for one. So none holds up another.
package sockloop

import "net"

// Conn is a socket in a Loop. One goroutine at a time may read it and set its read deadline. It has no other deadline.
//
// Write never waits: it keeps what the socket won't take, and fails if that comes to over MaxUnsent.
type Conn interface {
	net.Conn
	// Unsent is how many bytes Write has kept.
	Unsent() int
	// Flush waits until the socket has taken them. It is for one goroutine at a time.
	Flush() error
	// Wake has a Read that waits look at the socket now, and not at the loop's next round. Any goroutine may call it.
	Wake()
}

// MaxUnsent is in bytes.
const MaxUnsent = 1 << 20
