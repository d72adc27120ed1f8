package calls

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

const (
	// manyLogs is the size from which a call waits in a Line.
	manyLogs = 8
	// logsPerPlace is a few milliseconds of work. Smaller calls share a place, and so a write to the disk.
	logsPerPlace = 256
)

// Line has calls about many logs take turns. In a deploy hundreds come at once, and if all
// ran together a pack or a sign of life would wait seconds for its share of the cores.
type Line struct{ logs *semaphore.Weighted }

// NewLine has a place for each core, and one for calls that wait for the disk.
func NewLine() Line {
	return Line{semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) * logsPerPlace)}
}

// Enter waits for the turn of a call about so many logs.
func (l Line) Enter(logs int) (leave func()) {
	if logs < manyLogs {
		return func() {}
	}
	weight := int64(min(logs, logsPerPlace))
	_ = l.logs.Acquire(context.Background(), weight) // fails only when its context ends
	return func() { l.logs.Release(weight) }
}
