package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// longestOutage is how long one bulk read waits for nodes that are out of reach.
const longestOutage = 2 * time.Minute

func (c *Client) readMethod(ctx context.Context) readMethod {
	if source.IsBulk(ctx) {
		return protocol.ReadBulk
	}
	return protocol.Read
}

// bulkServer is the node that answered the last bulk read. Nodes may cut their blocks at
// different places, so a copy that went on at another could fetch most of a block again.
type bulkServer struct{ name atomic.Pointer[string] }

func (b *bulkServer) note(ctx context.Context, node string) {
	if source.IsBulk(ctx) {
		b.name.Store(&node)
	}
}

func (b *bulkServer) forget() { b.name.Store(nil) }

// putFirst makes it the first holder, also if the view was taken without its answer.
func (b *bulkServer) putFirst(ctx context.Context, holders, others []string) (_, _ []string) {
	last := b.name.Load()
	if last == nil || !source.IsBulk(ctx) || !slices.Contains(slices.Concat(holders, others), *last) {
		return holders, others
	}
	isLast := func(node string) bool { return node == *last }
	return slices.Insert(slices.DeleteFunc(holders, isLast), 0, *last), slices.DeleteFunc(others, isLast)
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
	return errors.Is(err, source.ErrUnavailable) || lacksOnly(err, source.Unavailable) && !errors.Is(err, source.ErrRearranged)
}
