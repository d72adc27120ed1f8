package verdict_test

import (
	"context"
	"fmt"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer/kv"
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

// capture puts the logs in a source, and sweeps them on the way.
func (t *trial) capture(ctx context.Context, src *memory.Source, how sweeping, window uint64) error {
	rounds := 1
	if how > swept {
		rounds = 2 + t.IntN(4)
	}
	sweeper, sent := verdict.NewSweeper(src, src, kv.Reducer{}), map[string]int{}
	sweeper.Window = window
	for round := 1; round <= rounds; round++ {
		for _, replica := range t.replicas() {
			log := t.logs[replica]
			end, tail := len(log), source.Closed
			if round < rounds { // the replicas' captures are never level
				end, tail = max(sent[replica], len(log)*(round-1)/rounds+t.IntN(len(log)/rounds+1)), source.Live
			}
			if end == sent[replica] && end == 0 {
				continue
			}
			if err := src.Append(room, replica, log[sent[replica]:end]...); err != nil {
				return err
			}
			sent[replica] = end
			src.SetTail(room, replica, tail)
		}
		for more := how != unswept && len(sent) > 0 && (how != behind || round < rounds); more; {
			progress, err := sweeper.Sweep(ctx, room)
			if err != nil {
				return fmt.Errorf("sweep: %w", err)
			}
			more = progress.Behind || progress.Again && round%2 == 0
		}
	}
	if how == forgetful {
		src.DropMarks(room, func(source.Mark) bool { return t.IntN(3) == 0 })
	}
	return nil
}

// sweepAfresh is a sweeper that has lost all its marks, or has a new reducer.
func sweepAfresh(ctx context.Context, src *memory.Source, window uint64) error {
	src.DropMarks(room, func(source.Mark) bool { return true })
	sweeper := verdict.NewSweeper(src, src, kv.Reducer{})
	for sweeper.Window = window; ; {
		if progress, err := sweeper.Sweep(ctx, room); err != nil || !progress.Behind {
			return err
		}
	}
}
