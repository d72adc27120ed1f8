package flow

import (
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A node hashes, keeps and encodes an event once for all the replicas that bring
// it within a few seconds of each other, and otherwise once for each. If each log
// sent its whole backlog in turn, a cluster that had fallen behind would have twice
// the work, and stay behind. So in an overload all logs go through their backlogs together, a
// slice at a time. An outage's backlog goes whole: all of it leaves at once, and long runs are cheap.
const (
	leastSlice, usualSlice = 400 * time.Millisecond, 750 * time.Millisecond

	mostSliceBytes = 2 << 20
	// wholeBytes leaves room for any backlog that isn't hot, which takes more in a batch than in the spool.
	wholeBytes = 2 * mostSliceBytes

	hotBytes   = 256 << 10              // a log that gathers this much in a round gets a stream of its own
	usualRound = 150 * time.Millisecond // with the wait for its answer
)

// Backlog is what a log has yet to send.
type Backlog struct {
	Partition cluster.Partition
	Bytes     uint64
	Since     time.Time // about when the oldest of it came
}

// After returns the Since of what is left once some bytes are sent. It takes the records to have come evenly.
func (b Backlog) After(sent uint64, now time.Time) time.Time {
	share := min(float64(sent)/float64(max(b.Bytes, 1)), 1)
	return b.Since.Add(time.Duration(float64(now.Sub(b.Since)) * share))
}

// Hot reports whether a log needs a stream. One that only has a backlog because the cluster is
// busy doesn't: a busy node takes one pack from each recorder in turn, so more packs only wait longer.
func (f *Flow) Hot(b Backlog, now time.Time) bool {
	if b.Bytes < hotBytes { // as nearly all are, which so take no lock
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	rounds := uint64(max(now.Sub(b.Since)/usualRound, 1))
	return f.slice(b, now) >= min(rounds*hotBytes, mostSliceBytes)
}

// Allow returns how many bytes of a backlog may join this round's batch, and false if
// the log has to wait for room. If that is only a slice, the next round waits for this one.
func (f *Flow) Allow(b Backlog, now time.Time) (bytes int, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	bytes = wholeBytes
	if slice := f.slice(b, now); slice < b.Bytes {
		bytes = int(slice)
		f.rounds.sliced = f.rounds.sliced || !f.shedding.releases(now) // those rounds have a pace of their own
	}
	return bytes, !f.Full() || f.window.batched.Load() < f.windowsFor(b.Partition, now)*maxBatchedBytes
}

// slice returns how many bytes of a backlog to send now. Where the nodes are saturated, a log makes up half
// of its distance from the others. Elsewhere saving may just be slow, so a slice has more than comes
// during a round, and grows with the backlog. It needs f.mu.
func (f *Flow) slice(b Backlog, now time.Time) uint64 {
	waited := now.Sub(b.Since)
	switch {
	case waited <= leastSlice, f.isAsked(b.Partition, now):
		return b.Bytes
	case f.shedding.releases(now):
		return min(max(uint64(float64(b.Bytes)*float64(f.releasedSlice(now))/float64(waited)), leastReleasedBytes), b.Bytes)
	case !f.strain.overloaded(now):
		return b.Bytes
	}
	length := max(2*usualSlice, min(waited/4, 2*time.Second), waited/8, f.strain.round()*6/5)
	if saturated := now.Sub(f.usualWaitAt) < protocol.MaxLag; saturated {
		length = min(max(usualSlice+(waited-f.usualWait)/2, leastSlice), max(4*usualSlice, waited/8))
	}
	return uint64(float64(b.Bytes) / max(float64(waited)/float64(length), 1))
}
