package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
)

// script is the part of the network that stages what a Config plans:
// partitions, replicas' lives and faults.
type script struct {
	*network
	cues  []cue // latest first
	next  *plant
	heals []heal
	saved []*snapshot // for rollbacks still to come
}

// cue is something to do just before an event's birth.
type cue struct {
	event uint64
	rank  int // at one event, drifts come before lives
	do    func(now time.Duration)
}

// plant is what is special about one event.
type plant struct {
	key, op string     // forced, unless empty
	avoid   replicaSet // homes that would defeat the fault
	firings []firing
	rival   *plant  // the next event's, which must be concurrent
	rank    *uint32 // of its key, if forced
	seen    replicaSet
	heals   []*Split
}

// firing is one fault on one replica, or an order fault on all.
type firing struct {
	fault   *Fault
	replica int
	split   *Split
	second  bool // of an order fault's two events
}

// heal is an event that waits to touch a fault's key.
type heal struct {
	due    uint64
	splits []*Split
	plant  func() *plant
}

// repeat is an event that a replica will be given again.
type repeat struct {
	event
	wait   int
	firing firing // zero if it is harmless
}

func (s *script) write(n *network) {
	s.network = n
	for _, p := range n.config.Partitions {
		s.cue(p.Event, 0, func(now time.Duration) {
			n.cuts = slices.DeleteFunc(n.cuts, func(c cutOff) bool { return c.ends < now })
			n.cuts = append(n.cuts, cutOff{side: setOf(p.Side...), ends: now + p.Lasts})
		})
	}
	for i := range n.config.Faults {
		s.cueFault(i, n.config.Faults[i].Event, 1)
	}
	for _, life := range n.config.Lives {
		s.cueLife(life)
	}
}

func (s *script) cue(event uint64, rank int, do func(now time.Duration)) {
	c := cue{event: event, rank: rank, do: do}
	at, _ := slices.BinarySearchFunc(s.cues, c, func(a, b cue) int {
		return cmp.Or(cmp.Compare(b.event, a.event), cmp.Compare(b.rank, a.rank))
	})
	s.cues = slices.Insert(s.cues, at, c)
}

// prepare does what is due before an event's birth, and returns the event's plant, if any.
func (s *script) prepare(event uint64, now time.Duration) *plant {
	for last := len(s.cues) - 1; last >= 0 && s.cues[last].event <= event; last = len(s.cues) - 1 {
		c := s.cues[last]
		s.cues = s.cues[:last]
		c.do(now)
	}
	for i, h := range s.heals {
		if s.next == nil && h.due <= event && s.spread(h.splits) {
			s.next, s.heals = h.plant(), slices.Delete(s.heals, i, i+1)
			break
		}
	}
	return s.next
}

// spread reports whether every replica has the splits' events, so that the next event descends from them.
func (s *script) spread(splits []*Split) bool {
	return !slices.ContainsFunc(s.peers, func(p peer) bool {
		return p.online && slices.ContainsFunc(splits, func(split *Split) bool {
			return !p.clock.Covers(split.Clock) || !p.clock.Covers(split.WithClock)
		})
	})
}

func (s *script) cueFault(index int, event, count uint64) {
	f := &s.config.Faults[index]
	s.cue(event, 1, func(time.Duration) {
		key, splits := s.stage(index, f)
		if f.Heal > 0 && key != "" {
			s.heals = append(s.heals, heal{event + f.Heal, splits, func() *plant { return &plant{key: key, op: "set", heals: splits} }})
		}
		for _, split := range splits {
			if f.Settle > 0 {
				s.heals = append(s.heals, heal{event + f.Settle, splits, func() *plant { return ordinaryTouch(key, split.rank) }})
			}
		}
		if count < f.Times {
			s.cueFault(index, event+max(f.Every, 1), count+1)
		}
	})
}

// ordinaryTouch plants what an unplanted event does to a key, which is given by its rank if it has no name.
func ordinaryTouch(key string, rank uint32) *plant {
	if named, drawn := rankOf(key); drawn {
		rank = named
	} else if key != "" {
		return &plant{key: key, op: "add"} // no other event touches it, so nothing must heal
	}
	return &plant{rank: &rank}
}

// rankOf reports whether a key is one that ordinary events draw.
func rankOf(key string) (rank uint32, drawn bool) {
	_, err := fmt.Sscanf(key, "k%d", &rank)
	return rank, err == nil
}

// stage readies one firing of a fault, and returns the key that it is sure to hit.
func (s *script) stage(index int, f *Fault) (key string, splits []*Split) {
	if s.next == nil {
		s.next = new(plant)
	}
	p := s.next
	if f.Kind == Order {
		split := s.truth.add(index, f, s.born+1, "")
		key = cmp.Or(f.Key, fmt.Sprintf("contested-%d", s.born+1))
		split.Keys, split.WithPositions = []string{key}, make([]history.Pos, len(s.peers))
		p.key, p.op, p.firings = key, "put", append(p.firings, firing{fault: f, split: split})
		p.rival = &plant{key: key, op: "put", firings: []firing{{fault: f, split: split, second: true}}}
		return key, []*Split{split}
	}
	for _, r := range f.Replicas {
		fired := firing{fault: f, replica: r, split: s.truth.add(index, f, s.born+1, replicaNames[r])}
		splits = append(splits, fired.split)
		if f.Kind != Drift {
			p.firings = append(p.firings, fired)
		} else if s.peers[r].online {
			drifter := event{dot: dot{uint32(r), 1}, number: uint32(s.born + 1), key: uint32(s.zipf.draw(&s.random)), plant: &plant{key: f.Key, op: "put"}}
			if fired.split.rank = drifter.key; f.Add {
				drifter.plant.op = "add"
			}
			s.steps = append(s.steps, step{replica: r, action: drift, event: drifter, firing: fired})
		}
	}
	if f.Kind != Drift && p.rival == nil {
		if p.key = cmp.Or(p.key, f.Key); f.Add && p.op == "" {
			p.op = "add"
		}
	}
	if f.Kind == Skipped {
		p.avoid |= setOf(f.Replicas...)
	}
	return f.Key, splits
}

// announce tells the truth about a planted event that has just been born.
func (s *script) announce(e *event) {
	if s.next = nil; e.plant == nil {
		return
	}
	if e.plant.rank != nil {
		e.key = *e.plant.rank
	}
	if s.next = e.plant.rival; s.next != nil {
		s.next.avoid = setOf(e.home)
	}
	id := history.ID{Origin: s.truth.origin(e.origin), Seq: uint64(e.seq)}
	for _, f := range e.plant.firings {
		if f.second {
			f.split.With, f.split.WithClock = &id, e.clock
		} else {
			f.split.ID, f.split.Clock, f.split.rank = &id, e.clock, e.key
		}
	}
	for _, split := range e.plant.heals {
		if split.Kind == Order { // the replicas see the other kinds heal
			split.Healed = &Healing{Clock: e.clock}
		}
	}
}

// fire delivers a planted event. A fault fires once: after a rollback the event is applied well.
func (s *script) fire(r int, e *event) {
	next := step{replica: r, action: apply, event: *e}
	if e.plant.seen.has(r) {
		s.record(next)
		return
	}
	e.plant.seen |= setOf(r)
	for _, f := range e.plant.firings {
		switch {
		case f.replica != r || f.fault.Kind == Order:
		case f.fault.Kind == Duplicate:
			s.peers[r].again = append(s.peers[r].again, repeat{event: *e, wait: f.fault.Late, firing: f})
		case f.fault.Kind != Skipped || r != e.home:
			next.firing = f
		}
	}
	if next.firing.is(Skipped) {
		s.steps, s.peers[r].skipped = append(s.steps, next), append(s.peers[r].skipped, *e)
		return
	}
	pos := s.record(next)
	for _, f := range e.plant.firings {
		if f.second {
			f.split.WithPositions[r] = pos
		} else {
			f.split.Positions[r] = pos
		}
	}
	if len(e.plant.firings) > 0 && e.plant.firings[0].fault.Event+1 >= uint64(e.number) && pos%s.truth.pointEvery != 0 {
		s.point(&s.steps[len(s.steps)-1])
	}
}

func (f firing) is(kind Kind) bool { return f.fault != nil && f.fault.Kind == kind }

// redeliver gives a replica the repeats that have waited long enough, now that it has had e.
func (n *network) redeliver(r int, e *event) {
	p := &n.peers[r]
	if e.plant == nil && p.random.chance(n.config.Repeats) {
		p.again = append(p.again, repeat{event: *e, wait: p.random.below(20)})
	}
	waiting := p.again[:0]
	for _, again := range p.again {
		if again.wait--; again.wait >= 0 {
			waiting = append(waiting, again)
		} else {
			n.repeat(r, again)
		}
	}
	p.again = waiting
}

func (n *network) repeat(r int, again repeat) {
	pos := n.record(step{replica: r, action: reapply, event: again.event, firing: again.firing})
	if split := again.firing.split; split != nil {
		split.Original, split.Positions[r], split.RepeatCut = split.Positions[r], pos, n.peers[r].clock
	}
}

// flush gives a replica all its waiting repeats.
func (n *network) flush(r int) {
	for _, again := range n.peers[r].again {
		n.repeat(r, again)
	}
	n.peers[r].again = nil
}
