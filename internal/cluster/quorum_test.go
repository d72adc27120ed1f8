package cluster

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// inZones has a node for each letter, in the zone of that name, or in none for a hyphen.
func inZones(zones string, level Level) *Map {
	m := &Map{Version: 1, Copies: 3, Level: level}
	for i, zone := range zones {
		n := Node{Name: fmt.Sprint("n", i), State: Active}
		if zone != '-' {
			n.Zone = string(zone)
		}
		m.Nodes = append(m.Nodes, n)
	}
	return m
}

func (m *Map) edited(edit func(*Map)) *Map {
	next := m.Next()
	edit(next)
	next.Follow(m)
	return next
}

func (m *Map) lose(name string) *Map {
	return m.edited(func(next *Map) {
		next.NoteLoss(Among(m.Nodes, name)[0])
		next.Nodes = Without(m.Nodes, name)
	})
}

func TestOneZoneMaySaveAloneUntilTheUpgrade(t *testing.T) {
	m := inZones("aabbcc", 0)
	zone := m.Nodes[:2]
	Equal(t, "at level 0", m.MaySave(zone), true)
	m = m.edited(func(next *Map) { next.Level = 1 })
	Equal(t, "at level 1", m.MaySave(zone), false)
	m = m.edited(func(next *Map) { next.Revoke("x") })
	Equal(t, "it may hold older facts alone", m.MayHoldAlone(zone, 0), true)
	Equal(t, "the map that nodes must settle under", m.PlacedSince(), uint64(2))
}

func TestAnUpgradeWithNoZonesMovesNothing(t *testing.T) {
	m := inZones("----", 0).edited(func(next *Map) { next.Level = 1 })
	Equal(t, "placed since", m.PlacedSince(), uint64(1))
}

func TestAfterALossOnlyTheLostNodesZoneCanBeDoneWithout(t *testing.T) {
	m := inZones("aaabbbccc", 1).lose("n0").lose("n1")
	needs := func(name string, mended uint64) bool { return m.MayHoldAlone(Among(m.Nodes, name), mended) }
	Equal(t, "that zone, and another", []bool{needs("n2", 0), needs("n4", 0)}, []bool{false, true})
	earlier := m.Lost
	m = m.lose("n3")
	Equal(t, "after losses in both", []bool{needs("n2", 0), needs("n4", 0)}, []bool{true, true})
	Equal(t, "with the first mended", []bool{needs("n2", earlier), needs("n4", earlier)}, []bool{true, false})

	m = inZones("aaabbbccc", 0).edited(func(next *Map) { next.Level = 1 }).lose("n0")
	Equal(t, "where the zone may have saved alone", needs("n1", 0), true)
}

func TestAStoredMapKeepsWhatItSaysOfZones(t *testing.T) {
	var m Map
	Check(json.Unmarshal([]byte(`{"version":9,"lost":8,"lost_zone":"a","lost_elsewhere":5,"unspread":true,"level":1}`), &m))
	next := m.Next()
	Equal(t, "the next map", fmt.Sprintln(next.LostZone, next.LostElsewhere, next.Unspread), "a 5 true\n")
}

func TestQuorumsOverlapAndOutlastAZone(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		zones := make([]byte, 1+random.IntN(8))
		for i := range zones {
			zones[i] = "-aaaabbcd"[random.IntN(9)]
		}
		m := inZones(string(zones), Level(random.IntN(2)))
		m.Copies = 2 + random.IntN(4)
		for chosen := range 1 << len(zones) {
			var some []Node
			for i, n := range m.Nodes {
				if chosen>>i&1 == 1 {
					some = append(some, n)
				}
			}
			rest := Without(m.Nodes, Names(some)...)
			if m.IsQuorum(some) && m.IsQuorum(rest) {
				t.Fatalf("seed %d: %v and the rest are both quorums", seed, some)
			}
			for _, n := range rest {
				if m.IsQuorum(some) && !m.IsQuorum(append(slices.Clone(some), n)) {
					t.Fatalf("seed %d: %v is no quorum with %v", seed, some, n)
				}
			}
			if m.CountsZones() && !m.MaySave(some) && !m.IsQuorum(rest) {
				t.Fatalf("seed %d: there is no quorum without %v", seed, some)
			}
			if len(Without(m.Homes(Partition(chosen)), Names(some)...)) == 0 && !m.MayBeAllHomes(some) {
				t.Fatalf("seed %d: %v are all of a room's homes", seed, some)
			}
		}
	}
}

func TestALeavingNodeOnlyBreaksTies(t *testing.T) {
	for _, zones := range []string{"----", "-----", "------", "abca", "abcab", "aaabca", "abcd", "abcdab"} {
		for leaving := 1; leaving <= 2; leaving++ {
			m := inZones(zones, TopLevel)
			for i := range leaving {
				m.Nodes[len(zones)-1-i].State = Leaving
			}
			if active := m.Count(Active); active > 2 {
				Equal(t, zones+" does without them and one more", m.IsQuorum(m.Nodes[1:active]), true)
			}
			for set := range 1 << len(zones) {
				some := slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return set>>slices.Index(m.Nodes, n)&1 == 0 })
				if m.IsQuorum(some) && m.IsQuorum(Without(m.Nodes, Names(some)...)) {
					t.Errorf("%s: %v and the rest are both quorums", zones, Names(some))
				}
			}
		}
	}
}
