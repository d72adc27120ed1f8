package flow

import (
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// ShedInterval is the least time between two rounds while the nodes shed, but for promoted logs. An overload that is left
// to itself makes packs larger and so cheaper. Shedding keeps the nodes' queues short, so records must gather here instead.
const ShedInterval = 750 * time.Millisecond

// shedding is what the nodes say about the rooms that should wait, while they are past their capacity.
type shedding struct {
	agreed protocol.Shedding
	lastAt time.Time // when some rooms last had to wait
}

// HeardShedding takes in a node's word.
func (f *Flow) HeardShedding(name string, word protocol.Shedding, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, s := f.node(name), &f.shedding
	n.sheds, n.shedsAt = word, now
	if word.IsZero() && s.agreed.IsZero() { // as nearly always
		return
	}
	var words []protocol.Shedding
	for _, n := range f.nodes {
		// One that gets few packs has no queue to tell of.
		if !n.failing && !n.isSpared(now) && now.Sub(n.shedsAt) < protocol.MaxLag {
			words = append(words, n.sheds)
		}
	}
	if s.agreed = protocol.AgreedShedding(words); !s.agreed.IsZero() {
		s.lastAt = now
	}
}

// Shedding returns which logs are to wait. None are once the nodes have long been silent.
func (f *Flow) Shedding(now time.Time) protocol.Shedding {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isInTouch(now) {
		return protocol.Shedding{}
	}
	return f.shedding.agreed
}

// What has been shed comes in slices, or the current rooms would wait behind it. The more a log may send
// at once, the harder a node finds it to tell how much to shed. Only a run's fixed costs set a least size.
const (
	releasePace, leastReleasedBytes = 2, 512
	// Once nothing is shed the pace rises by one in each of these, until releaseLasts is over.
	releaseRise, releaseLasts = 2 * time.Second, 30 * time.Second
)

// releases reports whether a backlog is likely one that has been shed.
func (s *shedding) releases(now time.Time) bool { return now.Sub(s.lastAt) < releaseLasts }

// releasedSlice is how much of such a backlog a round takes. It needs f.mu.
func (f *Flow) releasedSlice(now time.Time) time.Duration {
	if !f.shedding.agreed.IsZero() {
		return releasePace * ShedInterval
	}
	pace := releasePace + now.Sub(f.shedding.lastAt)/releaseRise
	return pace * min(max(f.interval(), now.Sub(f.rounds.last)), ShedInterval)
}
