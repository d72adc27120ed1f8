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
	lastAt time.Time     // when some rooms last had to wait
	saving time.Duration // what runs have lately taken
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
		f.noteAsked(s.agreed.Promoted, now)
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

// manyRecorders make a queue in the nodes that is long enough to go by. Eighteen did not, and a hundred did.
const manyRecorders = 64

// Queue is the part of the nodes' queue that lies in this recorder. Each has only a few packs under way,
// so unless there are many, the nodes' own stays short however much is offered.
func (f *Flow) Queue(now time.Time) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.recorders >= manyRecorders:
	case !f.shedding.agreed.IsZero(): // a log whose run isn't saved by the next round misses that, and so never catches up
		return max(f.shedding.saving-ShedInterval*2/3, 0)
	case f.strain.overloaded(now) && f.rounds.waited >= protocol.MaxLag:
		return f.rounds.waited
	}
	return 0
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
