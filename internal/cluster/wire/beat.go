package wire

import (
	"time"

	"example.com/splitpoint/internal/cluster"
)

// A small message costs far more in system calls, wake-ups and cold caches than its work does. A sweeper has hundreds of
// visits under way and nobody waits for one. So once it is busy its calls leave on a beat, and their replies together.
const (
	sweepersBeat, repliesBeat = 20 * time.Millisecond, 4 * time.Millisecond
	// A link is busy while it has carried so many frames in this second or the last.
	busyFrames = 100
	// fullWrite is worth a system call by itself.
	fullWrite = 32 << 10
)

// metronome spaces a link's writes. It belongs to the link's writer.
type metronome struct {
	beat    time.Duration // zero if nothing is ever held back
	since   time.Time     // when this second began
	counted uint64        // the frames before it
	wasBusy bool          // in the second before it
}

// newMetronome takes the roles of a link's two ends.
func newMetronome(own, remote cluster.Role) metronome {
	switch {
	case own.OnlySweeps():
		return metronome{beat: sweepersBeat}
	case remote.OnlySweeps():
		return metronome{beat: repliesBeat}
	}
	return metronome{}
}

// rest returns how long more frames may gather before the next write.
func (m *metronome) rest(l load, now time.Time) time.Duration {
	if m.beat == 0 {
		return 0
	}
	isBusy := l.added-m.counted >= busyFrames
	if passed := now.Sub(m.since); passed > time.Second {
		isBusy = isBusy && passed < 2*time.Second // or a silence has come between
		m.since, m.counted, m.wasBusy = now, l.added, isBusy
	}
	if !isBusy && !m.wasBusy || l.queued >= fullWrite {
		return 0
	}
	return now.Truncate(m.beat).Add(m.beat).Sub(now)
}
