package cli

import (
	"context"
	"errors"

	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/format/source"
)

// checkKnownRoom fails unless a cluster has a room's records, or an incident that has outlived them.
func checkKnownRoom(ctx context.Context, nodes *client.Client, room string) error {
	_, err := nodes.Head(ctx, room)
	if !errors.Is(err, source.ErrNoRoom) {
		return err
	}
	if kept, _ := nodes.Keepsakes(ctx, room); len(kept) > 0 {
		return nil
	}
	return err
}
