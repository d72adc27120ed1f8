package sim

import (
	"math"
	"slices"
	"time"

	"example.com/splitpoint/history"
)

const never = time.Duration(math.MaxInt64)

// Clock is a causal cut: how many of the events born at each replica it holds.
type Clock [MaxReplicas]uint32

// Covers reports whether c holds all of other.
func (c Clock) Covers(other Clock) bool {
	for i := range c {
		if c[i] < other[i] {
			return false
		}
	}
	return true
}

func (c Clock) size() (events uint64) {
	for _, n := range c {
		events += uint64(n)
	}
	return events
}

// dot is an event's id, with its origin as an index.
type dot struct{ origin, seq uint32 }

type event struct {
	dot
	number, key uint32
	home        int
	clock       Clock            // the event and its ancestors
	parents     [MaxReplicas]dot // by home; zero where there is none
	born        time.Duration
	plant       *plant
}

// stream holds the events born at one replica, from the oldest that some
// replica may still need.
type stream struct {
	events  []event
	dropped uint32
}

func (s *stream) len() uint32 { return s.dropped + uint32(len(s.events)) }

// view is what a replica has applied.
type view struct {
	clock Clock
	heads [MaxReplicas]dot
}

// peer is a replica as the network sees it.
type peer struct {
	view
	random random // its own, so that no draw depends on how the steps are batched
	online bool
	pos    history.Pos
	time   time.Duration              // of its last record
	due    [MaxReplicas]time.Duration // when each stream's next event arrives
	next   time.Duration              // the earliest of these whose ancestors are all here
	from   int                        // and its stream
	again  []repeat
	passed int // how many of Config.Landmarks
	// skipped holds the events that it skipped, until it applies a descendant. Till then it is only behind.
	skipped []event
}

// network decides who applies which event when, as a list of steps.
type network struct {
	config  *Config
	random  random
	zipf    zipf
	peers   []peer
	streams []stream
	seqs    []uint32 // by origin
	born    uint64
	birth   time.Duration // of the next event
	cuts    []cutOff
	script  script
	truth   *Truth
	steps   []step
}

// cutOff is a partition that has begun.
type cutOff struct {
	side replicaSet
	ends time.Duration
}

func newNetwork(c *Config, truth *Truth) *network {
	n := &network{
		config: c, random: random(mix(c.Seed, 0)), zipf: newZipf(c.Keys, c.Skew), truth: truth,
		peers: make([]peer, c.Replicas), streams: make([]stream, c.Replicas), seqs: make([]uint32, c.Replicas+c.Origins),
	}
	for r := range n.peers {
		joins := slices.ContainsFunc(c.Lives, func(l Life) bool { return l.Kind == Join && l.Replica == r })
		n.peers[r].online, n.peers[r].random = !joins, random(n.random.next())
		n.reconnect(r)
	}
	n.script.write(n)
	n.birth = n.pause()
	return n
}

// pause draws the time between two births.
func (n *network) pause() time.Duration {
	const longest = 30 * 24 * time.Hour
	return time.Duration(min(-math.Log(1-n.random.float())/n.config.Rate*float64(time.Second), float64(longest)))
}

// nextStep is when something happens next, or never.
func (n *network) nextStep() time.Duration {
	next := n.birth
	if next == never && n.config.Ragged {
		return never
	}
	for r := range n.peers {
		next = min(next, n.peers[r].next)
	}
	return next
}

// advance adds the steps up to a moment, and stops early once there are enough.
func (n *network) advance(to time.Duration, enough int) {
	for len(n.steps) < enough {
		next := n.nextStep()
		if next > to || next == never {
			return
		}
		for r := range n.peers {
			for p := &n.peers[r]; p.next <= min(to, n.birth) && p.next != never && len(n.steps) < enough; {
				n.deliver(r, p.next, n.pending(r, p.from))
			}
		}
		if n.birth <= to && n.birth != never && len(n.steps) < enough {
			n.give()
		}
		if n.nextStep() == never {
			for r := range n.peers {
				n.flush(r)
			}
		}
	}
}

// give gives birth to the next event, if any replica is fit to.
func (n *network) give() {
	now := n.birth
	n.birth += n.pause()
	plant := n.script.prepare(n.born+1, now)
	origin, home, found := n.pickOrigin(plant)
	if !found {
		if !slices.ContainsFunc(n.peers, func(p peer) bool { return p.online }) {
			n.birth = never
		}
		return
	}
	n.born++
	n.seqs[origin]++
	p, s := &n.peers[home], &n.streams[home]
	e := event{
		dot: dot{uint32(origin), n.seqs[origin]}, number: uint32(n.born), key: uint32(n.zipf.draw(&n.random)),
		home: home, clock: p.clock, parents: p.heads, born: now, plant: plant,
	}
	e.clock[home]++
	n.script.announce(&e)
	if len(s.events) == cap(s.events) {
		n.trim(home)
	}
	s.events = append(s.events, e)
	n.deliver(home, now, &e)
	for r := range n.peers {
		if r != home && n.peers[r].clock[home]+1 == e.clock[home] {
			n.send(r, home, now)
		}
	}
	if n.born == n.config.Events {
		n.birth = never
	} else if plant != nil && plant.rival != nil {
		n.birth = now // too soon for any other replica to have heard of e
	}
}

// pickOrigin picks an origin whose home holds all the events born there.
func (n *network) pickOrigin(plant *plant) (origin, home int, found bool) {
	replicas := len(n.peers)
	if origin = n.random.below(replicas); n.config.Origins > 0 {
		origin = replicas + n.random.below(n.config.Origins)
	}
	var avoid replicaSet
	if plant != nil {
		avoid = plant.avoid
	}
	for i := range 2 * replicas {
		home = (origin + i) % replicas
		p := &n.peers[home]
		if p.online && p.clock[home] == n.streams[home].len() && (i >= replicas || !avoid.has(home)) {
			if i > 0 {
				origin = home
			}
			return origin, home, true
		}
	}
	return 0, 0, false
}

// trim drops the events that no replica can need again, and leaves room for as many as stay.
func (n *network) trim(home int) {
	s := &n.streams[home]
	needed := s.len()
	for r := range n.peers {
		if n.peers[r].online {
			needed = min(needed, n.peers[r].clock[home])
		}
	}
	for _, saved := range n.script.saved {
		needed = min(needed, saved.clock[home])
	}
	kept := s.events[needed-s.dropped:]
	if cap(s.events) > 8*len(kept)+64 {
		s.events = nil
	}
	s.events, s.dropped = slices.Grow(append(s.events[:0], kept...), len(kept)), needed
}

// pending returns the next event of a stream that a replica lacks, or nil.
func (n *network) pending(r, home int) *event {
	s := &n.streams[home]
	if i := n.peers[r].clock[home] - s.dropped; n.peers[r].online && int(i) < len(s.events) {
		return &s.events[i]
	}
	return nil
}

// send decides when a stream's next event reaches a replica.
func (n *network) send(r, home int, now time.Duration) {
	p := &n.peers[r]
	p.due[home] = never
	if e := n.pending(r, home); e != nil {
		due := e.born + 1 + time.Duration(float64(n.config.Delay)*(0.5+p.random.float()))
		if r < len(n.config.Lag) {
			due += n.config.Lag[r]
		}
		p.due[home] = max(due, now)
		for _, cut := range n.cuts {
			if cut.side.has(r) != cut.side.has(home) {
				p.due[home] = max(p.due[home], cut.ends)
			}
		}
	}
	p.next = never
	for from := range n.peers {
		if due := max(p.due[from], p.time); due < p.next {
			held := p.clock
			if held[from]++; held.Covers(n.pending(r, from).clock) {
				p.next, p.from = due, from
			}
		}
	}
}

// reconnect starts a replica's deliveries afresh, after its view has changed.
func (n *network) reconnect(r int) {
	p := &n.peers[r]
	for home := range n.peers {
		p.due[home] = never
	}
	for home := range n.peers {
		n.send(r, home, p.time)
	}
}

func (n *network) deliver(r int, now time.Duration, e *event) {
	p := &n.peers[r]
	for home := range n.peers {
		if e.clock[home] >= p.clock[home] {
			p.heads[home] = dot{}
		}
	}
	p.heads[e.home], p.clock[e.home], p.time = e.dot, e.clock[e.home], now
	if e.plant == nil {
		n.record(step{replica: r, action: apply, event: *e})
	} else {
		n.script.fire(r, e)
	}
	if len(p.skipped) > 0 {
		p.skipped = slices.DeleteFunc(p.skipped, func(skipped event) bool { return skipped.dot != e.dot && e.clock.Covers(skipped.clock) })
	}
	if len(p.again) > 0 || n.config.Repeats > 0 {
		n.redeliver(r, e)
	}
	if every := n.config.CheckEvery; every > 0 && p.clock.size()%every == 0 || n.config.CheckFirst && p.clock.size() == 1 {
		n.record(step{replica: r, action: check})
	}
	n.send(r, e.home, now)
}

// record adds a step that takes a position.
func (n *network) record(s step) history.Pos {
	p := &n.peers[s.replica]
	p.pos++
	s.pos, s.time, s.cut = p.pos, p.time, p.clock
	n.steps = append(n.steps, s)
	if p.pos%n.truth.pointEvery == 0 {
		n.point(&n.steps[len(n.steps)-1])
	}
	if ahead := n.config.Landmarks[p.passed:]; len(ahead) > 0 && ahead[0] == p.pos {
		p.passed++
		n.truth.Landmarks = append(n.truth.Landmarks, n.pointOf(&s))
	}
	return p.pos
}
