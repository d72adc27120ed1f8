package faultsim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/uplink"
)

const zoneCount = 3

var zoneKinds = []kind{
	{name: "zone alone with the recorders", strike: (*spell).isolateZone},
	{name: "zone loses power", strike: func(s *spell) { s.losePower(s.hostsOfZone()...) }},
}

// newZonedSchedule has six nodes in three zones, faults of whole zones, and a few ordinary ones around them.
func newZonedSchedule(seed uint64) *schedule {
	s := &schedule{seed: seed, nodes: 6, retention: cluster.DefaultRetention, serverNames: []string{"s0", "s1"}, generatedRooms: 3}
	random := s.randomFor("schedule")
	s.victim, s.memory = random.IntN(s.nodes), oneOf[int64](random, 8<<20, 16<<10)
	for range 1 + random.IntN(2) {
		s.add(random, &zoneKinds[random.IntN(len(zoneKinds))])
	}
	for range oneOf(random, 0, 1, 2, 4) {
		s.add(random, &kinds[random.IntN(len(kinds))])
	}
	return s
}

func (s *schedule) zoned() bool {
	if s.seed >= firstMeeting {
		return s.inZones
	}
	return s.seed >= firstZoned
}

// zoneOf is empty in a schedule without zones.
func (s *schedule) zoneOf(node string) string {
	if !s.zoned() {
		return ""
	}
	return fmt.Sprint("z", Must(strconv.Atoi(node[1:]))%zoneCount)
}

// countDomains counts the zones of some nodes or, where there are none, the nodes.
func (s *schedule) countDomains(nodes []string) int {
	domains := map[string]bool{}
	for _, node := range nodes {
		domains[cmp.Or(s.zoneOf(node), node)] = true
	}
	return len(domains)
}

func (s *spell) hostsOfZone() []*host {
	return slices.DeleteFunc(s.everyHost(), func(h *host) bool { return s.zoneOf(h.name) != s.zoneOf(s.host.name) })
}

// isolateZone audits the disks before repair can hide what the zone has acknowledged.
func (s *spell) isolateZone() {
	side := slices.Clone(s.serverNames)
	for _, h := range s.hostsOfZone() {
		side = append(side, h.name)
	}
	rest := slices.DeleteFunc(s.machines(), func(machine string) bool { return slices.Contains(side, machine) })
	mend := s.network.cut(across(side, rest)...)
	s.until(func() { s.locked(func() { s.background.Go(s.audit(2)) }) }, mend)
}

// destination gives the first server of a cluster in zones a recorder that counts nodes, if that is the sabotage.
func (s *server) destination(p *process) uplink.Destination {
	if !s.sabotage.countsNodes || !s.zoned() || s.name != s.serverNames[0] {
		return uplink.Cluster(s.recorderFile, s.network.dialer(p))
	}
	options := wire.ClientOptions{Dial: s.network.dialer(p)}
	return &zoneBlind{Client: wire.NewClient(cluster.NewView(s.recorderFile), options)}
}

// zoneBlind has a recorder count nodes.
type zoneBlind struct {
	*wire.Client
	mu    sync.Mutex
	shown *cluster.Map
}

func (*zoneBlind) ID() string { return "the cluster" }

func (z *zoneBlind) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	return z.Peer(node).Call(ctx, method, body)
}

// Map strikes the zones from a map that has already placed every partition by them.
func (z *zoneBlind) Map() *cluster.Map {
	z.mu.Lock()
	defer z.mu.Unlock()
	if m := z.View().Map(); z.shown == nil || z.shown.Version != m.Version {
		z.shown = m.Next()
		z.shown.Version = m.Version
		for p := range cluster.Partition(cluster.Partitions) {
			z.shown.Order(p)
		}
		for i := range z.shown.Nodes {
			z.shown.Nodes[i].Zone = ""
		}
	}
	return z.shown
}
