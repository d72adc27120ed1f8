package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/wire"
)

const (
	vouchInterval = 2 * time.Second
	// A poke waits longer for a recorder that is connected, and so may only be
	// slow, than for one that would have to reconnect first.
	pokeAbsent    = 1500 * time.Millisecond
	pokeConnected = 6 * time.Second
	forgetAfter   = time.Minute
)

// moment is a time on the node's own clock, since its start.
type moment = time.Duration

// vouches knows how lately each recorder has proved that it is alive and has
// saved everything. A vouch counts from when the node issued the token that it
// echoes, so one that has waited in a socket's buffer is as old as it should be.
type vouches struct {
	life uint64
	wall func() time.Time

	mu                 sync.Mutex
	last               moment
	lastMono, lastWall time.Time
	sessions           map[protocol.Session]*session
}

type session struct {
	vouched     moment // zero if never
	steadySince moment
	poked       moment
	touched     moment
	connection  context.Context // nil if it has never called
	changed     chan struct{}   // closed when vouched or poked moves
}

func newVouches(wall func() time.Time) *vouches {
	return &vouches{
		life: rand.Uint64() | 1, wall: wall, sessions: map[protocol.Session]*session{},
		lastMono: time.Now(), lastWall: wall().Round(0),
	}
}

// now never returns a moment twice. The monotonic clock stands still while a
// machine is suspended, so a leap of the wall clock counts as time too: a wrong
// leap only ages the vouches.
func (v *vouches) now() moment {
	mono, wall := time.Now(), v.wall().Round(0)
	passed := mono.Sub(v.lastMono)
	if leap := wall.Sub(v.lastWall); leap > passed+time.Second {
		passed = max(passed, min(leap, forgetAfter))
	}
	v.last, v.lastMono, v.lastWall = v.last+max(passed, 1), mono, wall
	return v.last
}

func (v *vouches) session(id protocol.Session) *session {
	s := v.sessions[id]
	if s == nil {
		s = &session{changed: make(chan struct{})}
		v.sessions[id] = s
	}
	s.touched = v.now()
	return s
}

func (s *session) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *session) connected() bool { return s.connection != nil && s.connection.Err() == nil }

func (s *session) liveAt(now moment) bool { return s.vouched > 0 && now-s.vouched <= protocol.MaxLag }

// await lets go of the lock until the session changes, the time passes or ctx ends.
func (v *vouches) await(ctx context.Context, s *session, limit time.Duration) {
	changed := s.changed
	v.mu.Unlock()
	defer v.mu.Lock()
	select {
	case <-changed:
	case <-time.After(limit):
	case <-ctx.Done():
	}
}

func (n *Node) vouch(ctx context.Context, from *wire.Session, request protocol.VouchRequest) (protocol.VouchReply, error) {
	v := n.vouches
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.session(request.Session)
	s.connection = from.Context()
	if issued := moment(request.Echo.Serial); request.Echo.Life == v.life && issued > 0 && issued < s.touched {
		if !s.liveAt(s.touched) {
			s.steadySince = s.touched
		}
		s.vouched = max(s.vouched, issued)
		s.announce()
		for now := s.touched; s.poked < issued && now < issued+vouchInterval && ctx.Err() == nil; now = v.now() {
			v.await(ctx, s, issued+vouchInterval-now)
		}
	}
	return protocol.VouchReply{Token: protocol.Token{Life: v.life, Serial: uint64(v.now())}, Map: n.view.Map().Version}, ctx.Err()
}

// poke reports whether the session echoes a token that is issued from now on.
func (n *Node) poke(ctx context.Context, _ *wire.Session, id protocol.Session) (bool, error) {
	v := n.vouches
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.session(id)
	poked := s.touched
	s.poked = poked
	s.announce()
	for s.vouched < poked && ctx.Err() == nil {
		if waited := v.now() - poked; waited >= pokeConnected || (waited >= pokeAbsent && !s.connected()) {
			break
		}
		v.await(ctx, s, pokeAbsent/6)
	}
	return s.vouched > poked, ctx.Err()
}

// live lists the live sessions among those that hold the logs open.
func (v *vouches) live(logs []protocol.Log) (live []protocol.Live) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.now()
	for _, log := range logs {
		if len(log.Runs) == 0 {
			continue
		}
		claim := &log.Runs[len(log.Runs)-1].Claim
		if s := v.sessions[claim.Session]; s != nil && !claim.Closed && s.liveAt(now) {
			live = append(live, protocol.Live{Session: claim.Session, Age: now - s.vouched, Steady: now - s.steadySince})
		}
	}
	return live
}

func (v *vouches) report(status *protocol.NodeStatus) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.now()
	for _, s := range v.sessions {
		if !s.connected() || s.vouched == 0 {
			continue
		}
		status.RecorderLag = max(status.RecorderLag, now-s.vouched)
		if s.liveAt(now) {
			status.Recorders++
		} else {
			status.Stalled++
		}
	}
}

// forget drops the sessions that have gone.
func (v *vouches) forget() {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.now()
	for id, s := range v.sessions {
		if idle := now - s.touched; idle > forgetAfter && (!s.connected() || idle > time.Hour) {
			delete(v.sessions, id)
		}
	}
}
