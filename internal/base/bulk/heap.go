package bulk

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.com/splitpoint/internal/base/wait"
)

// KeepUnder has the collector run often enough to hold the heap under so many bytes, until ctx ends.
// It always lets the heap grow by a quarter. A hard limit would make the collector
// take half the cores just when a backlog has filled the memory and needs them.
func KeepUnder(ctx context.Context, bytes int64) {
	const leastPercent, mostPercent = 25, 100
	defer debug.SetGCPercent(debug.SetGCPercent(mostPercent))
	sample, set := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, int64(mostPercent)
	for wait.For(ctx, 100*time.Millisecond) == nil {
		metrics.Read(sample)
		live := int64(sample[0].Value.Uint64()) + 1
		if percent := min(max((bytes-live)*100/live, leastPercent), mostPercent); percent != set { // setting it stops the world
			debug.SetGCPercent(int(percent))
			set = percent
		}
	}
}

// HeapSize returns the bytes of the heap's objects, those that are yet to be collected too.
func HeapSize() int64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
