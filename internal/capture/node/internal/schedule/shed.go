package schedule

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	// shedEvery is about how long it takes recorders to hear of a change, and to act on it.
	shedEvery = 200 * ms
	// Shedding begins once the queue has been over shedFrom for so many looks in a row. A shorter spell is a hiccup.
	shedFrom, shedAfter = 600 * ms, 5
	// shedTo is the queue that it aims at: long enough to keep the cores busy, and short enough for a page's few round trips.
	shedTo = 120 * ms
	// idleQueue shows cores to spare.
	idleQueue = 40 * ms

	// The share that is kept falls by these for each second that the queue grows, and each second that it is a second too long.
	// A queue past longQueue counts as that, or far too much would be shed by the time that it has drained.
	perGrowth, perExcess, longQueue = 0.2, 0.12, time.Second
	// One look changes it by mostStep at most. While cores are spare it rises by riseStep more at each, up to mostRise.
	mostStep, riseStep, mostRise = 0.1, 0.01, 0.05
	// The last partition stays shed until cores have been spare for so many looks. Recorders' packs
	// are cheaper meanwhile, so the node may well keep up with those and not with the usual ones.
	endAfter = 10
	// leastKept bounds what recorders that obey can lose to those that don't.
	leastKept = 0.125

	// Only the middle one of the nodes' words counts. The others stay so near it, or they would be of no use once it is their turn.
	mostBelow, mostAbove = 0.08, 0.2
	// inForceLasts is how long recorders' word on that counts, and a long queue.
	inForceLasts = protocol.MaxLag / 2

	// A promotion lasts from one of a reader's waits to the next. Only so many count, or a walk over all rooms would end the shedding.
	promotedFor  = 2 * time.Second
	mostPromoted = 128
)

// Shedder decides how many partitions wait in the recorders' spools while the node is past
// its capacity. It is given the time. Its zero value is ready, and it is safe for concurrent use.
type Shedder struct {
	mu   sync.Mutex
	word protocol.Shedding
	isOn atomic.Bool

	shed       float64 // the share of the partitions
	slow, idle int     // looks in a row
	lookedAt   time.Time
	last       time.Duration // the queue at that look
	sum        time.Duration // of the queues that were seen since
	seen       int

	inForce     float64 // the share that recorders lately shed
	heardAt     time.Time
	busyAt      time.Time // when the queue was last as long as it should be
	saturatedAt time.Time

	promoted map[cluster.Partition]*promotion
}

// WholeQueue is the queue for Word, given the node's own and that in its recorders. Theirs counts only if packs have lately kept
// its cores busy, which few and large ones do by fits. Otherwise they wait for a disk or a link, and shedding wouldn't mend that.
func (s *Shedder) WholeQueue(own, inRecorders time.Duration, isSaturated bool, now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isSaturated {
		s.saturatedAt = now
	}
	if now.Sub(s.saturatedAt) >= protocol.MaxLag {
		return own
	}
	return max(own, inRecorders)
}

// Word takes in how long packs wait for a core, and returns what to tell a recorder.
func (s *Shedder) Word(queue time.Duration, now time.Time) protocol.Shedding {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sum, s.seen = s.sum+queue, s.seen+1
	if passed := now.Sub(s.lookedAt); passed >= shedEvery {
		mean := s.sum / time.Duration(s.seen)
		s.look(mean)
		// With few calls there are few looks, and no reason to keep rooms waiting.
		for ; passed >= 2*shedEvery && mean < idleQueue && s.shed > 0; passed -= shedEvery {
			s.look(mean)
		}
		if mean >= shedTo {
			s.busyAt = now
		}
		// A node with cores to spare goes by no recorder's word, or a faulty one could keep the others' rooms waiting.
		if now.Sub(s.heardAt) < inForceLasts && now.Sub(s.busyAt) < inForceLasts {
			s.shed = min(max(s.shed, s.inForce-mostBelow), s.inForce+mostAbove, 1-leastKept)
		}
		s.lookedAt, s.sum, s.seen = now, 0, 0
		s.forget(now)
		s.phrase()
	}
	return s.word
}

// IsOn reports whether its last word had some partitions wait. It takes no lock.
func (s *Shedder) IsOn() bool { return s.isOn.Load() }

// Heed takes in how many partitions a recorder sheds, by the word of all the nodes.
func (s *Shedder) Heed(partitions int, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	share, weight := float64(min(max(partitions, 0), cluster.Partitions))/cluster.Partitions, min(float64(now.Sub(s.heardAt))/float64(shedEvery), 1)
	s.inForce, s.heardAt = s.inForce+weight*(share-s.inForce), now
}

func (s *Shedder) look(queue time.Duration) {
	growth := queue - s.last
	s.last, s.slow, s.idle = queue, inARow(s.slow, queue >= shedFrom), inARow(s.idle, queue < idleQueue)
	var fall float64
	switch {
	case s.shed == 0 && s.slow < shedAfter:
		return
	case s.shed == 0: // the queue grows by what is offered past the capacity
		fall = min(max(1-float64(shedEvery)/float64(shedEvery+max(growth, 0)), mostStep), 0.5)
	case s.idle > 0:
		fall = -min(riseStep*float64(s.idle), mostRise)
	default:
		fall = perGrowth*growth.Seconds() + perExcess*(min(queue, longQueue)-shedTo).Seconds()*shedEvery.Seconds()
		fall = min(max(fall, -mostStep), mostStep)
	}
	if s.shed = 1 - min(max((1-s.shed)*(1-fall), leastKept), 1); s.idle < endAfter {
		s.shed = max(s.shed, 1.0/cluster.Partitions)
	}
}

func inARow(times int, holds bool) int {
	if holds {
		return times + 1
	}
	return 0
}

// promotion is one partition's.
type promotion struct {
	readers int
	left    time.Time // when one last did
}

// Promote has a partition saved though it is shed, while a reader waits for its recorders and for a moment longer.
func (s *Shedder) Promote(p cluster.Partition, now time.Time) (leave func(now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.promoted == nil {
		s.promoted = map[cluster.Partition]*promotion{}
	}
	s.forget(now)
	its := cmp.Or(s.promoted[p], new(promotion))
	if its.readers++; len(s.promoted) < mostPromoted {
		s.promoted[p] = its
	}
	s.phrase()
	return func(now time.Time) {
		s.mu.Lock()
		defer s.mu.Unlock()
		its.readers, its.left = its.readers-1, now
	}
}

func (s *Shedder) forget(now time.Time) {
	maps.DeleteFunc(s.promoted, func(_ cluster.Partition, p *promotion) bool { return p.readers == 0 && now.Sub(p.left) > promotedFor })
}

// phrase makes a new word, since callers keep the last. It names partitions that only other nodes shed, too.
func (s *Shedder) phrase() {
	s.word = protocol.Shedding{Partitions: int(math.Ceil(s.shed * cluster.Partitions))}
	if s.isOn.Store(s.shed > 0); s.shed > 0 {
		s.word.Promoted = slices.Sorted(maps.Keys(s.promoted))
	}
}
