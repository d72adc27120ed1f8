package lineage_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// floors is a source of logs that have nothing left but their last checkpoints.
type floors struct {
	source.Source
	reads atomic.Int64
}

func (f *floors) Checkpoint(_ context.Context, _, _ string, pos history.Pos) (history.Checkpoint, error) {
	f.reads.Add(1)
	return history.Checkpoint{Pos: pos}, nil
}

func TestStoredLinksSpareTheReadsOfLogsThatHaveExpiredWhole(t *testing.T) {
	var head source.Head
	for n := range 10 {
		head.Logs = append(head.Logs, source.Log{Replica: fmt.Sprint("pod-", n), Expired: 5, End: 5, Tail: source.Closed})
	}
	links := expect.Must(lineage.Grow(timeline.At(t.Context(), new(floors), "r", head), nil, 1)).Links()
	src := new(floors)
	forest := expect.Must(lineage.Grow(timeline.At(t.Context(), src, "r", head), links, 2))
	expect.Equal(t, "links", forest.Links(), links)
	expect.Equal(t, "reads", src.reads.Load(), int64(0))
}
