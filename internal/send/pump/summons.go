package pump

import (
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// A person who waits for a room needs only that room's logs saved, and a vouch that follows them at once.

// summonsLasts lets a summons meet the token that it was sent with, whichever comes first.
const summonsLasts = 250 * time.Millisecond

// heed takes in that people wait for some partitions.
func (p *pump) heed(partitions []cluster.Partition) {
	now := time.Now()
	maps.DeleteFunc(p.summoned, func(_ cluster.Partition, at time.Time) bool { return now.Sub(at) > summonsLasts })
	for _, partition := range partitions {
		p.summoned[partition] = now
	}
	for _, b := range p.barriers {
		p.urge(b, now)
	}
}

// isSummoned reports whether someone has just begun to wait for a partition.
func (p *pump) isSummoned(partition cluster.Partition, now time.Time) bool {
	at, was := p.summoned[partition]
	return was && now.Sub(at) <= summonsLasts
}

func (p *pump) isAnySummoned(now time.Time) bool {
	for partition := range p.summoned {
		if p.isSummoned(partition, now) {
			return true
		}
	}
	return false
}

// urge has the logs saved at once for which a barrier's reader waits: those that are summoned or, while the nodes shed, promoted.
func (p *pump) urge(b *barrier, now time.Time) {
	anySummoned := p.isAnySummoned(now)
	if !b.isAwaited {
		if anySummoned { // the node can issue the reader's token only once this one is echoed
			b.tellRelief()
		}
		return
	}
	s := p.shedding(now)
	for _, w := range b.waits {
		isUrgent := s.Promotes(w.partition) || p.isSummoned(w.partition, now)
		if isUrgent && !b.isPast(&w) && !slices.ContainsFunc(b.urged, func(u awaited) bool { return u.writer == w.writer }) {
			b.urged = append(b.urged, w)
		}
	}
	p.hurry = p.hurry || p.takesARound(b)
	if anySummoned && len(b.urged) == 0 {
		b.tellRelief()
	}
}

// relieve takes each of their further steps at once too, and tells the barrier's vouch when they are done.
func (p *pump) relieve(b *barrier) {
	if len(b.urged) == 0 {
		return
	}
	if b.urged = slices.DeleteFunc(b.urged, func(w awaited) bool { return b.isPast(&w) }); len(b.urged) == 0 {
		b.tellRelief()
	}
	p.urgedDue = p.urgedDue || p.takesARound(b)
}

// tellRelief has the barrier's vouch go now, with the partitions that are still behind.
func (b *barrier) tellRelief() {
	select {
	case b.relieved <- struct{}{}:
	default:
	}
}

// mostUrgedRounds is enough to open a run, and to save it. More would undo the flow's hold on busy nodes, since each takes all logs along.
const mostUrgedRounds = 3

// takesARound reports whether a barrier's urged logs are to have a round out of turn, and counts that.
func (p *pump) takesARound(b *barrier) bool {
	switch {
	case !slices.ContainsFunc(b.urged, func(w awaited) bool { return w.writer.listed }):
		return false
	case !p.shedding(time.Now()).IsZero(): // it is only for the promoted
		return true
	}
	b.urgedRounds++
	return b.urgedRounds <= mostUrgedRounds && p.recorder.options.FlushInterval == 0 // the host's choice stands
}
