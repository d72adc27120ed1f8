package client

import (
	"context"
	"errors"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// longestOutage is how long one bulk read waits for nodes that are out of reach.
const longestOutage = 2 * time.Minute

func (c *Client) readMethod(ctx context.Context) protocol.Method[[]protocol.Part, protocol.ReadReply] {
	if source.IsBulk(ctx) && c.Map().Level >= protocol.BulkLevel {
		return protocol.ReadBulk
	}
	return protocol.Read
}

// outlastOutage repeats a bulk read while its nodes are out of reach. Any other is tried once.
func outlastOutage(ctx context.Context, read func() error) error {
	err := read()
	if !source.IsBulk(ctx) || !outOfReach(err) {
		return err
	}
	defer source.Await(ctx, "the nodes to be in reach again")()
	for began := time.Now(); outOfReach(err) && time.Since(began) < longestOutage; err = read() {
		if err := wait.For(ctx, patience); err != nil {
			return err
		}
	}
	return err
}

func outOfReach(err error) bool {
	return errors.Is(err, source.ErrUnavailable) || lacksOnly(err, source.Unavailable)
}
