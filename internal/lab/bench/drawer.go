package bench

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/sim"
)

// drawer draws questions of every kind from a room's facts.
type drawer struct {
	*Facts
	random    *rand.Rand
	spots     []spot
	byPlace   map[history.Place]spot
	file      string // where a command may write
	onCluster bool
}

// spot is a landmark with the event that was seen there.
type spot struct {
	sim.Point
	seen Sighting
}

func (s spot) bound() string { return fmt.Sprintf("%s:%d", s.Replica, s.Pos) }

func newDrawer(facts *Facts, dir string, onCluster bool) *drawer {
	d := &drawer{Facts: facts, byPlace: map[history.Place]spot{}, file: filepath.Join(dir, "written"), onCluster: onCluster}
	for _, p := range facts.Landmarks {
		sightings := facts.Logs[p.Replica].Sightings
		if at := slices.IndexFunc(sightings, func(s Sighting) bool { return s.Pos == p.Pos }); at >= 0 {
			s := spot{p, sightings[at]}
			d.spots, d.byPlace[history.Place{Replica: p.Replica, Pos: p.Pos}] = append(d.spots, s), s
		}
	}
	return d
}

// seed gives a row of figures dice of its own, so that its questions don't depend on which others are asked.
func (d *drawer) seed(seed uint64, row string) {
	d.random = rand.New(rand.NewPCG(seed, xxh3.HashString(row)))
}

// calls returns up to count questions of a kind.
func (d *drawer) calls(k kind, count int) (calls []call) {
	const mostFailures = 200 // in a row
	for failures := 0; len(d.spots) > 0 && len(calls) < count && failures < mostFailures; failures++ {
		if c := k.draw(d); c != nil {
			calls, failures = append(calls, *c), 0
		}
	}
	return calls
}

// region is a part of a room's history.
type region func(*drawer, spot) bool

func inPartition(d *drawer, s spot) bool {
	return slices.ContainsFunc(d.Logs[s.Replica].Partitioned, func(r [2]history.Pos) bool { return r[0] <= s.Pos && s.Pos <= r[1] })
}

func recent(d *drawer, s spot) bool {
	return s.Pos >= d.Recent
}

// connected leaves out the partitions, and keeps to the landmarks that are spread evenly, which begin a stretch.
func connected(d *drawer, s spot) bool {
	_, beginsStretch := d.at(s.Replica, s.Pos+stretch)
	return beginsStretch && !inPartition(d, s)
}

func (d *drawer) at(replica string, pos history.Pos) (spot, bool) {
	s, found := d.byPlace[history.Place{Replica: replica, Pos: pos}]
	return s, found
}

func (d *drawer) spotIn(where region) (spot, bool) {
	for _, i := range d.random.Perm(len(d.spots)) {
		if where(d, d.spots[i]) {
			return d.spots[i], true
		}
	}
	return spot{}, false
}

func (d *drawer) replica() string { return d.Replicas[d.random.IntN(len(d.Replicas))] }

func (d *drawer) otherThan(replica string) string {
	count := len(d.Replicas)
	return d.Replicas[(slices.Index(d.Replicas, replica)+1+d.random.IntN(count-1))%count]
}

// expectAround returns the verdict on a range that ends somewhere among some points.
// It is unsure unless that is the same at each of them, at what they share, and at all that they hold.
func (d *drawer) expectAround(replicas []string, points ...sim.Point) sim.Expected {
	shared, all := points[0].Before, points[0].Cut
	var cuts []sim.Clock
	for _, p := range points {
		cuts = append(cuts, p.Cut)
		for i := range shared {
			shared[i], all[i] = min(shared[i], p.Before[i]), max(all[i], p.Cut[i])
		}
	}
	until := func(cut sim.Clock) sim.Expected {
		return d.Expect(sim.Range{Replicas: replicas, Until: &sim.Point{Cut: cut}})
	}
	want := until(shared)
	for _, cut := range append(cuts, all) {
		other := until(cut)
		if other.Unsure || !slices.Equal(want.Earliest, other.Earliest) || !slices.Equal(want.FirstLasting, other.FirstLasting) {
			want.Unsure = true
		}
	}
	return want
}
