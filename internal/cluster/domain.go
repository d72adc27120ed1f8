package cluster

// Domain is what may be lost at one stroke: a zone where the map is Zoned, and otherwise a node.
// A fact is saved once SaveCount domains have it.
type Domain struct{ zone, node string }

// zoneOf gives a node with no zone one of its own.
func zoneOf(n Node) Domain {
	if n.Zone == "" {
		return Domain{node: n.Name}
	}
	return Domain{zone: n.Zone}
}

// Zoned reports whether a room's homes lie in three zones, so that one can be down while the others
// save. Order deals out the zones in turn, so that holds for all rooms or for none. With two copies, the first spare is the third.
func (m *Map) Zoned() bool {
	homes := m.Homes(0)
	if len(homes) == 2 && m.Level >= m.ZonedFrom() && m.Count(Active) > 2 && m.namesZones() {
		homes = m.Order(0)
	}
	if len(homes) < 3 {
		return false
	}
	first, second, third := zoneOf(homes[0]), zoneOf(homes[1]), zoneOf(homes[2])
	return first != second && first != third && second != third
}

// Domain returns the one that a node lies in.
func (m *Map) Domain(n Node) Domain {
	if n.Zone != "" && m.Zoned() {
		return zoneOf(n)
	}
	return Domain{node: n.Name}
}

// Holders collects the domains that have a fact. The zero value has none.
type Holders struct {
	first   Domain
	domains int // counted up to two, which always save
}

// Add takes in the domain of one more copy.
func (h *Holders) Add(domain Domain) {
	switch {
	case h.domains == 0:
		h.first, h.domains = domain, 1
	case domain != h.first:
		h.domains = 2
	}
}

// Save reports whether the fact is saved.
func (h *Holders) Save(m *Map) bool { return h.domains >= m.SaveCount() }

// Need reports whether a copy in some domain would bring the fact nearer to being saved.
func (h *Holders) Need(m *Map, domain Domain) bool { return !h.Save(m) && domain != h.first }
