// Package calls has the limits of time and size on the calls that a node makes and answers.
package calls

import (
	"context"
	"fmt"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	// Patience is how long a sound peer may take over a small call. A restarted node waits so long for the last of its peers.
	Patience = time.Second
	// Timeout is for one call to a peer whose disk may hang.
	Timeout = time.Minute
	// MostRooms is how many rooms a node asks a peer about at once.
	MostRooms = 512
	// ReplyBytes is the size past which a reply of blocks or marks ends.
	ReplyBytes = 8 << 20
)

// Ask makes one call to a peer.
func Ask[Request, Reply any](ctx context.Context, peer *wire.Peer, method protocol.Method[Request, Reply], request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return method.Call(ctx, peer, request)
}

// CheckBatch refuses a request with too many items.
func CheckBatch(size, limit int) error {
	if size > limit {
		return fmt.Errorf("%w: %d items in one call, and the limit is %d", wire.ErrTooLarge, size, limit)
	}
	return nil
}
