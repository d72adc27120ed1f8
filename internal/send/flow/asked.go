package flow

import (
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// A log that a person has asked about is saved first, whether or not the nodes shed: all of its backlog
// may go at once, and the others can't take its room, since each window is so many times as large for it.
const askedWindows = 2

// That outlasts the question, which may have given up on a long backlog, so that the next finds the room current.
// Only the latest count, or a walk over all rooms would end the shedding.
const askedLasts, mostAsked = 2 * time.Minute, 128

// asked is when someone last waited for each partition.
type asked map[cluster.Partition]time.Time

// Asked takes in that someone has begun to wait for some partitions.
func (f *Flow) Asked(partitions []cluster.Partition, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.noteAsked(partitions, now)
}

// noteAsked promotes them, beside the earlier ones that still count. It needs f.mu.
func (f *Flow) noteAsked(partitions []cluster.Partition, now time.Time) {
	if f.asked == nil {
		f.asked = asked{}
	}
	for _, partition := range partitions {
		f.asked[partition] = now
	}
	since := now.Add(-askedLasts)
	if len(f.asked) > mostAsked {
		times := slices.SortedFunc(maps.Values(f.asked), time.Time.Compare)
		if latest := times[len(times)-mostAsked]; latest.After(since) {
			since = latest
		}
	}
	maps.DeleteFunc(f.asked, func(_ cluster.Partition, at time.Time) bool { return at.Before(since) })
	if agreed := &f.shedding.agreed; !agreed.IsZero() {
		agreed.Promoted = slices.Sorted(maps.Keys(f.asked))
	}
}

// isAsked needs f.mu.
func (f *Flow) isAsked(partition cluster.Partition, now time.Time) bool {
	at, was := f.asked[partition]
	return was && now.Sub(at) <= askedLasts
}

// windowsFor is how many times a window a partition's logs may fill. It needs f.mu.
func (f *Flow) windowsFor(partition cluster.Partition, now time.Time) int64 {
	if f.isAsked(partition, now) {
		return askedWindows
	}
	return 1
}
