package bulk

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.com/splitpoint/internal/wait"
)

// KeepUnder has the collector hold the process under so many bytes, until ctx ends.
// A fixed limit would make it run all the time once that much is really in use,
// so the limit gives way to leave it a quarter of the live heap to work in.
func KeepUnder(ctx context.Context, bytes int64) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(bytes))
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for wait.For(ctx, 250*time.Millisecond) == nil {
		metrics.Read(live)
		debug.SetMemoryLimit(max(bytes, int64(live[0].Value.Uint64())/4*5))
	}
}
