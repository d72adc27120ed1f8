package verdict_test

import (
	"context"

	"example.com/splitpoint/internal/source/memory"
)

// sweeping is how much of the sweeper's work a query finds.
type sweeping int

const (
	unswept   sweeping = iota
	swept              // once, at the end
	following          // again and again as the logs grow
	behind             // as the logs grow, but not their last part
	forgetful          // as the logs grow, and then some marks are lost
	sweepings
)

func (s sweeping) String() string {
	return [...]string{"unswept", "swept", "following", "behind", "forgetful"}[s]
}

func (t *trial) capture(ctx context.Context, source *memory.Source, how sweeping) error {
	for replica, log := range t.logs {
		if err := source.Append(room, replica, log...); err != nil {
			return err
		}
	}
	return nil
}
