package verdict_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/source/memory"
	"example.com/splitpoint/internal/verdict"
	"example.com/splitpoint/reducer/kv"
)

// trickle captures the logs a few records at a time, with a visit after each step.
// It returns the last visit, and how many events were skimmed.
func (t *trial) trickle(ctx context.Context, src *memory.Source, window uint64) (last verdict.Swept, skimmed int64, err error) {
	sweeper, sent := verdict.NewSweeper(src, src, kv.Reducer{}), map[string]int{}
	sweeper.Window = window
	rounds := 10 + t.IntN(30)
	for round := 1; round <= rounds; round++ {
		for _, replica := range t.replicas() {
			log := t.logs[replica]
			end, tail := len(log), source.Closed
			if round < rounds {
				end, tail = max(sent[replica], 1, len(log)*round/rounds-t.IntN(3)), source.Live
			}
			if err := src.Append(room, replica, log[sent[replica]:end]...); err != nil {
				return last, 0, err
			}
			sent[replica] = end
			src.SetTail(room, replica, tail)
		}
		for more := true; more; more = last.Behind || last.Again && round == rounds {
			if last, err = sweeper.Sweep(ctx, room); err != nil {
				return last, 0, fmt.Errorf("sweep: %w", err)
			}
			if last.Skimmed {
				skimmed += last.Examined
			}
		}
	}
	return last, skimmed, nil
}

// Skimming must pass over no split, and must leave marks that any query can go on from.
func TestSkimmingAgainstOracle(t *testing.T) {
	var skims atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d events skimmed", skims.Load()); skims.Load() == 0 {
			t.Error("no visit took the short way")
		}
	})
	eachRoom(t, scenarios, func(tr *trial, s scenario) error {
		return tr.examine(t.Context(), func(ctx context.Context, tr *trial, s setup) (*verdict.Report, error) {
			if s.Sweeping != following && s.Sweeping != behind || s.Exhaustive || s.Quick || s.Expired != nil {
				return bisect(ctx, tr, s)
			}
			src := &memory.Source{Interval: s.Interval, SpanSize: s.SpanSize}
			last, skimmed, err := tr.trickle(ctx, src, s.Window)
			if skims.Add(skimmed); err != nil {
				return nil, err
			}
			report, err := verdict.Bisect(ctx, src, verdict.Query{Room: room, Replicas: s.Replicas, Since: s.Since, Until: s.Until, Reducer: kv.Reducer{}, Window: s.Window})
			if err == nil && report.Outcome == verdict.Split && last.Split == nil && !mayBeFaint(report) {
				err = errors.New("the sweeper lists no split")
			}
			return report, err
		}, s.want)
	})
}
