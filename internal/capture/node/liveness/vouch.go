package liveness

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	// Tokens are a millisecond apart for each recorder, within these bounds.
	minVouchInterval, maxVouchInterval = 2 * time.Second, 4 * time.Second
	// A poke waits longer for a recorder that is connected, and so may only be
	// slow, than for one that would have to reconnect first.
	pokeAbsent    = 1500 * time.Millisecond
	pokeConnected = 6 * time.Second
	forgetAfter   = time.Minute
)

// proof is how lately, and for how long without a break, a session has vouched.
type proof struct {
	vouched     moment // zero if never
	steadySince moment
}

// straggler is a partition with a proof of its own.
type straggler struct {
	partition cluster.Partition
	proof
	opened moment // when the session last opened a log there while it was behind, or zero
}

type session struct {
	id   protocol.Session
	slot int // 1 plus its place in Roll.awaited, or 0

	proof                  // for every partition but those apart
	apart      []straggler // that a recent vouch has left out, in order
	spare      []straggler // memory for the next apart
	oldest     moment      // up to which every partition is vouched for
	heard      time.Time   // its last vouch to this node or, by their word, to others
	poked      moment
	pokes      int           // that still wait
	hurried    moment        // by a roll call
	pace       time.Duration // of that call
	issued     moment        // its last token
	touched    moment
	backlog    time.Duration
	queue      time.Duration
	buffered   bool
	yields     bool
	checks     []protocol.RoomDigest // the room of each poke that waits for checks
	wanted     []cluster.Partition   // that of each poke or roll call that has hurried it, and waits
	prefix     *cluster.Prefix       // of its first call, or nil
	connection context.Context       // nil if it has never called
	caller     *wire.Session         // likewise
	changed    chan struct{}         // closed when a proof or poked moves
	attendance
}

func (s *session) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *session) isHurriedSince(issued moment) bool { return s.hurried > issued && len(s.wanted) > 0 }

func (s *session) connected() bool { return s.connection != nil && s.connection.Err() == nil }

func (p proof) liveAt(now moment) bool { return p.vouched > 0 && now-p.vouched <= protocol.MaxLag }

func (p proof) renewed(issued, now moment) proof {
	if !p.liveAt(now) {
		p.steadySince = now
	}
	return proof{max(p.vouched, issued), p.steadySince}
}

// proofFor returns the proof for a partition, or with none the newest of all.
func (s *session) proofFor(partition *cluster.Partition) proof {
	if partition != nil {
		if p := s.stragglerIn(*partition); p != nil {
			return p.proof
		}
	}
	return s.proof
}

func (s *session) stragglerIn(partition cluster.Partition) *straggler {
	byPartition := func(a straggler, p cluster.Partition) int { return cmp.Compare(a.partition, p) }
	if i, apart := slices.BinarySearchFunc(s.apart, partition, byPartition); apart {
		return &s.apart[i]
	}
	return nil
}

// echoed takes in a vouch. Each is true by itself, so their order doesn't matter.
// In an overload every vouch lists hundreds of partitions, so the lists are merged in one pass.
func (s *session) echoed(issued, now moment, behind []cluster.Partition) {
	before, old := s.proof, s.apart
	s.proof, s.apart, s.spare = s.renewed(issued, now), s.spare[:0], old
	for len(behind) > 0 || len(old) > 0 {
		switch {
		case len(old) == 0 || (len(behind) > 0 && behind[0] < old[0].partition):
			s.apart, behind = append(s.apart, straggler{partition: behind[0], proof: before}), behind[1:]
		case len(behind) > 0 && behind[0] == old[0].partition:
			s.apart, behind, old = append(s.apart, old[0]), behind[1:], old[1:]
		default:
			if p := old[0].renewed(issued, now); p.vouched < s.vouched || now-p.steadySince < protocol.MaxLag {
				s.apart = append(s.apart, straggler{old[0].partition, p, old[0].opened})
			}
			old = old[1:]
		}
	}
	if len(s.apart) == 0 { // the overload is over
		s.apart, s.spare = nil, nil
	}
	s.oldest = s.vouched
	for _, p := range s.apart {
		s.oldest = min(s.oldest, p.vouched)
	}
	s.announce()
}

// Vouch is the roll's part of protocol.Vouch. It leaves out what the reply says of the map and the disk.
func (r *Roll) Vouch(ctx context.Context, from *wire.Session, request protocol.VouchRequest) (protocol.VouchReply, error) {
	if len(request.Name) > protocol.MaxNameBytes {
		return protocol.VouchReply{}, fmt.Errorf("%w: a recorder's name is longer than %d bytes", protocol.ErrMalformed, protocol.MaxNameBytes)
	}
	slices.Sort(request.Behind)
	received := r.wall().UnixNano()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range append([]protocol.Session{request.Session, request.Replaces}, request.Earlier...) {
		if s := r.sessions[id]; s != nil && s.prefix != nil && !strings.HasPrefix(string(*s.prefix), string(from.Prefix)) {
			return protocol.VouchReply{}, fmt.Errorf("%w: that recorder has rooms outside the credential's prefix", wire.ErrDenied)
		}
	}
	s := r.session(request.Session)
	if s.prefix == nil {
		s.prefix = new(from.Prefix)
	}
	if s.connection != from.Context() || s.connection.Err() != nil { // its end may have overtaken this call
		context.AfterFunc(from.Context(), func() { r.noteClosed(s, from) })
		s.met, s.origin = max(s.met, s.touched-time.Since(from.Began), 1), originOf(from.Caller)
	}
	s.connection, s.backlog, s.queue = from.Context(), request.Backlog, request.Queue
	s.caller, s.buffered, s.yields = from, request.Buffered, request.Yields
	issued := moment(request.Echo.Serial)
	echoes := request.Echo.Life == r.life && issued > 0 && issued < s.touched
	if echoes {
		s.met = max(s.met, issued)
	}
	if r.note(s, &request); request.Leaving {
		r.awaitStored(ctx) // or a kill of all nodes would bring it back
	}
	if echoes {
		s.echoed(issued, s.touched, slices.Compact(request.Behind))
		r.awaited.update(s)
		s.heard = time.Now().Add(s.vouched - s.touched)
		due := func() moment {
			if s.isHurriedSince(issued) {
				return issued + s.pace
			}
			return issued + r.interval()
		}
		for now := s.touched; s.poked < issued && now < due() && ctx.Err() == nil; now = r.now() {
			r.await(ctx, s, due()-now)
		}
	}
	awaited := echoes && (s.poked > issued && s.pokes > 0 || s.isHurriedSince(issued))
	s.issued = r.now()
	token := protocol.Token{Life: r.life, Serial: uint64(s.issued)}
	reply := protocol.VouchReply{Received: received, Answered: r.wall().UnixNano(), Token: token, Recorders: r.connected, Backlog: r.backlog, Awaited: awaited}
	reply.Checks = slices.Compact(slices.Sorted(slices.Values(s.checks)))
	if awaited {
		reply.Wanted = slices.Compact(slices.Sorted(slices.Values(s.wanted)))
	}
	return reply, ctx.Err()
}

// Poke answers protocol.Poke.
func (r *Roll) Poke(ctx context.Context, _ *wire.Session, request protocol.PokeRequest) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.session(request.Session)
	poked := s.touched
	s.poked = poked
	s.pokes++
	defer func() { s.pokes-- }()
	if request.Check != 0 {
		s.checks = append(s.checks, request.Check)
		defer func() { s.checks = withoutOne(s.checks, request.Check) }()
	}
	if request.Partition != nil {
		s.wanted = append(s.wanted, *request.Partition)
		defer func() { s.wanted = withoutOne(s.wanted, *request.Partition) }()
	}
	s.announce()
	if request.Partition != nil && isUrgent(ctx) {
		r.summoner.summon(s.caller, *request.Partition)
	}
	patience := pokeConnected
	if request.Partition != nil {
		patience = protocol.MaxLag // it must also save all that it has, which may take that long
	}
	for s.proofFor(request.Partition).vouched < poked && ctx.Err() == nil {
		// One that is cut off may be back at any moment, however long it has been silent. One that has hung up
		// has had its time, for a reader at least: a refusal costs less than a seal.
		now := r.now()
		hadItsTime := now-poked >= pokeAbsent || request.Partition != nil && s.killed(now)
		if now-poked >= patience || hadItsTime && !s.connected() {
			break
		}
		r.await(ctx, s, pokeAbsent/6)
	}
	return s.proofFor(request.Partition).vouched > poked, ctx.Err()
}

// Life is that of the roll's tokens.
func (r *Roll) Life() uint64 { return r.life }
