package verdict_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// tally counts what is asked of a source.
type tally struct {
	source.Source
	checkpoints, keyLists atomic.Int64
}

func (c *tally) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	c.checkpoints.Add(1)
	return c.Source.Checkpoint(ctx, room, replica, pos)
}

func (c *tally) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	if strings.HasPrefix(key, "k/") && strings.Count(key, "/") >= 2 {
		c.keyLists.Add(1)
	}
	return c.Source.Mark(ctx, room, key, atLeast)
}

// askAboutColdDrifts asks a closed, swept room that has some healed splits, and then drifts from the empty state, far apart.
func askAboutColdDrifts(t *testing.T, healedSplits int) *tally {
	t.Helper()
	p, a, b := newPlay()
	run(60, "n+1", a, b)
	for range healedSplits {
		b.botch(a.makeAs("kim", "x=1"), "x=2")
		run(1, "x=3", a, b)
	}
	for i := range 20 {
		run(1100, "n+1", a, b)
		b.secretly(fmt.Sprintf("cold%d=1", i))
		run(1, fmt.Sprintf("cold%d+1", i), a, b)
	}
	p.spaceOut(time.Second)
	src := p.capture()
	p.sweep(t, src)
	counted := &tally{Source: src}
	report := ask(t, counted, verdict.Query{Reducer: p.reducer()})
	Equal(t, "the suspect's keys", report.Suspect.Keys, []string{"cold0"})
	return counted
}

func TestALogsStartIsProvedOnceForAllItsSplits(t *testing.T) {
	t.Parallel()
	few, many := askAboutColdDrifts(t, 1).checkpoints.Load(), askAboutColdDrifts(t, 20).checkpoints.Load()
	if many > 2*few {
		t.Errorf("it read %d checkpoints with 20 healed splits, and %d with one", many, few)
	}
}

func TestAQueryReadsNoKeysOfASweptLogThatHasEnded(t *testing.T) {
	p, a, b := newPlay()
	run(3000, "n+1", a, b)
	src := p.capture()
	p.sweep(t, src)
	run(100, "n+1", a, b)
	p.captureMore(src, 3000)
	p.sweep(t, src)
	counted := &tally{Source: src}
	Equal(t, "outcome", ask(t, counted, verdict.Query{Reducer: p.reducer()}).Outcome, report.Agree)
	Equal(t, "lists of keys read", counted.keyLists.Load(), int64(0))
}
