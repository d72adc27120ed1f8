package flow

import (
	"testing"
	"time"

	"example.com/splitpoint/internal/base/expect"
)

func TestAFloodGivesWayToQuietLogsOnASlowLink(t *testing.T) {
	var f Flow
	f.BeginStream(0, time.Time{})
	now := time.Unix(1e9, 0)
	// runAfterAWhile returns the size at which the stream's runs settle.
	runAfterAWhile := func(bytesPerSecond time.Duration, quietLogs bool) int {
		for range 20 {
			left, took := now, time.Duration(f.StreamShare(0, time.Time{}))*time.Second/bytesPerSecond
			if quietLogs {
				f.BatchLeft(1, 0, left)
			}
			now = now.Add(took)
			f.StreamSaved(took, now)
			f.BatchSaved(left)
		}
		return f.StreamShare(0, time.Time{})
	}
	expect.Equal(t, "on a slow link", runAfterAWhile(3<<20, true), 2<<20)
	expect.Equal(t, "on a fast one", runAfterAWhile(100<<20, true), maxRunBytes)
	expect.Equal(t, "on a very slow one", runAfterAWhile(100<<10, true), 1<<20)
	expect.Equal(t, "alone on that", runAfterAWhile(100<<10, false), maxRunBytes)
}
