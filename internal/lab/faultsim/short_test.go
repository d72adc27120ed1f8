package faultsim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/send/uplink"
)

// These leave a node without what short records rest on, while its peers can't always fill that in first.
var shortKinds = []kind{
	{name: "missed packs", oneNode: true, strike: func(s *spell) {
		s.meddle(func(node string, packed []byte, random *rand.Rand) []byte {
			if node == s.host.name && random.IntN(3) == 0 {
				return nil
			}
			return packed
		})
	}},
	{name: "spoilt packs", oneNode: true, strike: func(s *spell) {
		s.meddle(func(_ string, packed []byte, random *rand.Rand) []byte {
			if pack.IsShort(packed) && random.IntN(4) == 0 {
				packed = slices.Clone(packed)
				packed[len(packed)-1-random.IntN(8)] ^= 1
			}
			return packed
		})
	}},
}

// newShortSchedule takes a plain, an aimed, a runs' or a merging schedule, and has nodes miss packs amid its faults.
func newShortSchedule(seed uint64) *schedule {
	const unused = 50_000_000 // by those kinds' own tests
	firsts := []uint64{1, firstAimed, firstRuns, firstMerging}
	s := newSchedule(seed - firstShort + unused + firsts[seed%uint64(len(firsts))])
	random := s.randomFor("short")
	s.longRests, s.oldServer = random.IntN(4) > 0, oneOf(random, "", "", s.serverNames[1])
	for range 2 + random.IntN(5) {
		s.add(random, &shortKinds[random.IntN(3)/2])
	}
	return s
}

// checkpointInterval bounds how far back a short record may rest.
func (s *schedule) checkpointInterval() uint64 {
	if s.longRests {
		return history.DefaultInterval
	}
	return 16
}

// meddler changes a pack on its way to a node, or returns nil if it is lost.
type meddler func(node string, packed []byte, random *rand.Rand) []byte

// meddlers are those of the spells that are under way.
type meddlers struct {
	mu     sync.Mutex
	active map[*spell]meddler
	tally  tally // of the packs
}

func (s *spell) meddle(with meddler) {
	m := &s.meddlers
	m.mu.Lock()
	if m.active == nil {
		m.active = map[*spell]meddler{}
	}
	m.active[s] = with
	m.mu.Unlock()
	s.until(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.active, s)
	})
}

func (m *meddlers) pass(node string, packed []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	for s, meddle := range m.active {
		if packed != nil {
			packed = meddle(node, packed, s.random)
		}
	}
	return packed
}

func (m *meddlers) addTo(t *tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.add(m.tally)
}

// meddled is a recorder's way to the nodes.
type meddled struct {
	uplink.Destination
	world *world
	isOld bool // it knows only level 2, as one of 98968dba does, and so sends whole records

	mu    sync.Mutex
	shown *cluster.Map
}

func (d *meddled) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method != protocol.Append {
		return d.Destination.Call(ctx, node, method, body)
	}
	if body = d.world.meddlers.pass(node, body); body == nil {
		return nil, wire.ErrUnreachable
	}
	isShort := pack.IsShort(body)
	encoded, err := d.Destination.Call(ctx, node, method, body)
	var reply protocol.AppendReply
	if err == nil && protocol.Decode(encoded, &reply) == nil {
		d.world.meddlers.count(isShort, len(reply.Unfounded))
	}
	return encoded, err
}

func (m *meddlers) count(isShort bool, unfounded int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tally.Unfounded += unfounded; isShort {
		m.tally.ShortPacks++
	} else {
		m.tally.WholePacks++
	}
}

func (d *meddled) Map() *cluster.Map {
	m := d.Destination.Map()
	if !d.isOld {
		return m
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.shown == nil || d.shown.Version != m.Version {
		d.shown = m.Next()
		d.shown.Version, d.shown.Level = m.Version, protocol.ShortLevel-1
	}
	return d.shown
}

// meddled leaves the destination as it is in other schedules.
func (s *server) meddled(to uplink.Destination) uplink.Destination {
	isShortKind := func(f fault) bool {
		return f.kind == &shortKinds[0] || f.kind == &shortKinds[1] || f.kind == missedInTurn
	}
	if !slices.ContainsFunc(s.faults, isShortKind) {
		return to
	}
	return &meddled{Destination: to, world: s.world, isOld: s.name == s.oldServer}
}
