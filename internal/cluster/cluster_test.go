package cluster

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func mapOf(nodes, zones int) *Map {
	m := &Map{Copies: 3, Retention: time.Hour}
	for i := range nodes {
		n := Node{Name: fmt.Sprint("node-", i+1), Addr: fmt.Sprintf("host%d:7000", i), State: Active}
		if zones > 0 {
			n.Zone = fmt.Sprint("z", i%zones)
		}
		m.Nodes = append(m.Nodes, n)
	}
	return m
}

// Data on disk lies where these say, so they must never change.
func TestPlacementIsPinned(t *testing.T) {
	p := PartitionOf("doc/42")
	var names []string
	for _, n := range mapOf(5, 0).Order(p) {
		names = append(names, n.Name)
	}
	if got := fmt.Sprint(p, names); got != "988 [node-1 node-4 node-5 node-2 node-3]" {
		t.Fatal(got)
	}
}

func TestHomesSpreadOverZonesAndNodes(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {4, 2}, {12, 3}, {50, 0}, {50, 5}} {
		m, load := mapOf(size[0], size[1]), map[string]int{}
		for p := range Partition(Partitions) {
			zones := map[string]bool{}
			for _, n := range m.Homes(p) {
				zones[n.Zone] = true
				load[n.Name]++
			}
			if len(m.Order(p)) != size[0] || len(zones) < min(3, size[1]) {
				t.Fatalf("%v: partition %d has the homes %v", size, p, m.Homes(p))
			}
		}
		for name, count := range load {
			if mean := Partitions * 3 / size[0]; count > mean*5/4 {
				t.Errorf("%v: %s has %d partitions, and the mean is %d", size, name, count, mean)
			}
		}
	}
}

func TestOneNodeMovesAtMostOneHome(t *testing.T) {
	for _, size := range [][2]int{{4, 0}, {5, 2}, {7, 3}, {9, 4}} {
		before := mapOf(size[0], size[1])
		for i, drained := range before.Nodes {
			after := before.Next()
			after.Nodes[i].State = Draining
			for p := range Partition(Partitions) {
				for _, home := range before.Homes(p) {
					if after.IsHome(p, home.Name) == (home.Name == drained.Name) {
						t.Fatalf("%v: draining %s turns %v into %v", size, drained.Name, before.Homes(p), after.Homes(p))
					}
				}
			}
		}
	}
}

func TestValidate(t *testing.T) {
	for want, spoil := range map[string]func(*Map){
		"1 to 1000 nodes":  func(m *Map) { m.Nodes = nil },
		"copies is 1":      func(m *Map) { m.Copies = 1 },
		"retention":        func(m *Map) { m.Retention = -1 },
		"node name":        func(m *Map) { m.Nodes[0].Name = "../x" },
		"are named":        func(m *Map) { m.Nodes[0].Name = m.Nodes[1].Name },
		"have the address": func(m *Map) { m.Nodes[0].Addr = m.Nodes[1].Addr },
		"others dial":      func(m *Map) { m.Nodes[0].Addr = "0.0.0.0:7000" },
		"host:port":        func(m *Map) { m.Nodes[0].Addr = "host:70000" },
		"stay active":      func(m *Map) { m.Nodes[0].State, m.Nodes[1].State = Draining, Draining },
	} {
		m := mapOf(3, 0)
		spoil(m)
		if err := m.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func create(t testing.TB) (*Config, []*Config) {
	admin, nodes, err := Create(mapOf(3, 0))
	if err != nil {
		t.Fatal(err)
	}
	return admin, nodes
}

func TestOnlyAdminsFileHoldsTheAuthority(t *testing.T) {
	admin, nodes := create(t)
	for _, c := range append(nodes, admin) {
		read, err := Parse(c.Marshal())
		if err != nil {
			t.Fatal(err)
		}
		if read.Identity != c.Identity || !slices.Equal(read.Map.Nodes, admin.Map.Nodes) || (read.Authority != nil) != (c == admin) {
			t.Errorf("%s reads back as %+v", c.Name, read)
		}
	}
}

func TestViewAdoptsOnlyNewerMapsOfItsAuthority(t *testing.T) {
	admin, nodes := create(t)
	stranger, _ := create(t)
	next, forged := admin.Map.Next(), admin.Map.Next()
	if admin.Authority.Sign(next) != nil || stranger.Authority.Sign(forged) != nil {
		t.Fatal("can't sign")
	}
	view := NewView(nodes[0])
	_, replaced := view.Watch()
	if view.Adopt(forged.Signed()) == nil || view.Adopt(bytes.Replace(next.Signed(), []byte("host0"), []byte("evil0"), 1)) == nil {
		t.Fatal("adopted a map that the authority didn't sign")
	}
	if view.Adopt(next.Signed()) != nil || view.Adopt(admin.Map.Signed()) != nil || view.Map().Version != 2 {
		t.Fatalf("has map %d", view.Map().Version)
	}
	<-replaced
}

func FuzzParse(f *testing.F) {
	admin, nodes := create(f)
	f.Add(admin.Marshal())
	f.Add(nodes[0].Marshal())
	f.Add(admin.Map.Signed())
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = NewView(admin).Adopt(data)
		if c, err := Parse(data); err == nil {
			if _, err := Parse(c.Marshal()); err != nil {
				t.Fatal(err)
			}
		}
	})
}
