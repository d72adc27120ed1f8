package cluster

import "slices"

// This file says which nodes can be done without. Callers pass the nodes that they haven't heard, and never count them.

// ZoneLevel is the level from which every writer is held to two zones. Recorders of a lower one count nodes.
const ZoneLevel Level = 1

// ZonedFrom is the level of the programs that count this map's zones.
func (m *Map) ZonedFrom() Level {
	if m.Copies == 2 {
		return ZoneLevel + 1
	}
	return ZoneLevel
}

// CountsZones reports whether the map has zones, and no writer can save in one of them alone.
func (m *Map) CountsZones() bool { return m.Level >= ZoneLevel && m.SavesByZone() }

// SavesByZone reports whether the map has zones, and they are its domains. Below ZoneLevel, old nodes and recorders may not heed that.
func (m *Map) SavesByZone() bool { return m.Zoned() && m.namesZones() }

func (m *Map) namesZones() bool {
	return slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Zone != "" })
}

// GivesUpZones reports whether two nodes of one zone can save a fact, which took two zones under the map before.
func (m *Map) GivesUpZones(before *Map) bool {
	return before.namesZones() && len(before.Nodes) > 1 && !before.zoneSavesAlone() && m.zoneSavesAlone()
}

func (m *Map) zoneSavesAlone() bool { return !m.Zoned() && countZones(m.Nodes) < len(m.Nodes) }

// MaySave reports whether some nodes could save a fact by themselves, under this map.
func (m *Map) MaySave(nodes []Node) bool {
	if m.Level < ZoneLevel {
		return len(nodes) >= m.SaveCount()
	}
	var holders Holders
	for _, n := range nodes {
		holders.Add(m.Domain(n))
	}
	return holders.Save(m)
}

// MayHoldAlone reports whether a fact that was saved under this map or an earlier one may lie on none but some nodes.
// The copies that were lost with nodes up to the version mended have been made again.
func (m *Map) MayHoldAlone(nodes []Node, mended uint64) bool {
	switch mended = max(mended, m.Mended); {
	case mended < m.Lost && !m.lostOnlyBeside(nodes, mended):
		return len(nodes) > 0
	case m.Unspread:
		return len(nodes) >= m.SaveCount()
	default:
		return m.MaySave(nodes)
	}
}

// ZoneMayHoldAlone reports whether zones count, and yet a fact from before that may lie on two nodes of one.
func (m *Map) ZoneMayHoldAlone() bool {
	return m.Unspread && countZones(m.Nodes) < len(m.Nodes)
}

func countZones(nodes []Node) int {
	zones := map[Domain]bool{}
	for _, n := range nodes {
		zones[zoneOf(n)] = true
	}
	return len(zones)
}

// lostOnlyBeside reports whether some nodes share a zone with all that were lost after a version, so that other zones have every fact.
func (m *Map) lostOnlyBeside(nodes []Node, version uint64) bool {
	if m.LostZone == "" || version < m.LostElsewhere || !m.spansZones() {
		return false
	}
	return !slices.ContainsFunc(nodes, func(n Node) bool { return n.Zone != m.LostZone })
}

// spansZones reports whether every saved fact has reached two zones.
func (m *Map) spansZones() bool { return m.CountsZones() && !m.Unspread }

// NoteLoss notes in an edited map that it is about to drop a node without its copies.
func (m *Map) NoteLoss(n Node) {
	if n.Zone != m.LostZone {
		m.LostZone, m.LostElsewhere = n.Zone, m.Lost
	}
	if n.Zone == "" || !m.spansZones() {
		m.LostZone, m.LostElsewhere = "", 0
	}
	m.Lost = m.Version
}

// GivenUpSince lists the nodes of an earlier map that may have been dropped without their copies.
func (m *Map) GivenUpSince(before *Map) []Node {
	inOneZone := m.LostZone != "" && before.Version >= m.LostElsewhere
	return slices.DeleteFunc(Without(before.Nodes, Names(m.Nodes)...), func(n Node) bool { return inOneZone && n.Zone != m.LostZone })
}

// AreEnoughHomes reports whether some nodes are homes enough to save every room's facts.
func (m *Map) AreEnoughHomes(names []string) bool {
	for p := range Partition(Partitions) {
		if !m.MaySave(Among(m.Homes(p), names...)) {
			return false
		}
	}
	return true
}

// MayBeAllHomes reports whether a room may have no home but among some nodes.
func (m *Map) MayBeAllHomes(nodes []Node) bool {
	if m.Zoned() && countZones(nodes) < min(m.HomeCount(), 3) {
		return false
	}
	return len(nodes) >= m.HomeCount()
}

// MayMoveWithout reports whether rooms may move while some nodes are down: every room then still has most of its homes, in two zones.
func (m *Map) MayMoveWithout(nodes []Node) bool {
	if len(nodes) == 0 {
		return true
	}
	if !m.CountsZones() || m.HomeCount() < 3 || m.MayHoldAlone(nodes, m.Lost) {
		return false
	}
	mostHomesInAZone := max(m.HomeCount()-2, 0) // the first three lie in three zones
	return min(len(nodes), mostHomesInAZone) < m.Majority()
}

// MayHandOff reports whether a node may let go of a partition's room once the named homes have shown it. That takes them
// all, but for a drained node whose place one of its own zone has taken. So no zone that is up loses its copy.
func (m *Map) MayHandOff(from Node, p Partition, shown []string) bool {
	unheard := Without(m.Homes(p), shown...)
	if len(unheard) == 0 {
		return true
	}
	succeeded := slices.ContainsFunc(Among(m.Homes(p), shown...), func(home Node) bool { return zoneOf(home) == zoneOf(from) })
	return from.State != Active && succeeded && m.MayMoveWithout(unheard)
}

// MayEmpty reports whether a node can hand all its rooms off while some others are down.
func (m *Map) MayEmpty(from Node, down []Node) bool {
	up := Names(Without(m.Nodes, Names(down)...))
	for p := range Partition(Partitions) {
		if !m.MayHandOff(from, p, up) {
			return false
		}
	}
	return true
}

// IsQuorum reports whether some of the map's nodes speak for the cluster. Any two sets that do share a node.
//
// That takes most of the nodes. Where zones count, all but one zone will do however large it is, and so one zone alone never does.
func (m *Map) IsQuorum(nodes []Node) bool {
	some, all := m.voters(nodes), m.voters(m.Nodes)
	most := 2*len(some) > len(all) || (2*len(some) == len(all) && 2*len(nodes) > len(m.Nodes))
	if !m.CountsZones() {
		return most
	}
	allButOneZone := !m.MaySave(Without(all, Names(some)...))
	return allButOneZone || (most && m.MaySave(some))
}

// tieLevel is the level from which Leaving nodes, which may be switched off, only break ties.
const tieLevel Level = 2

// voters returns those of some nodes that count in full towards a quorum.
func (m *Map) voters(nodes []Node) []Node {
	if m.Level < tieLevel || m.DrainedState() != Leaving {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.State == Leaving })
}

// KnowNewest reports whether the nodes that have answered must between them know of any later map. One that
// isn't ready may have lost what it knew, so that takes a quorum of ready ones, or else every node.
func (m *Map) KnowNewest(answered, ready []string) bool {
	return m.IsQuorum(Among(m.Nodes, ready...)) || len(Without(m.Nodes, answered...)) == 0
}

// Without returns a copy of some nodes that lacks the named ones.
func Without(nodes []Node, names ...string) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return slices.Contains(names, n.Name) })
}

// Among returns a copy of some nodes that has only the named ones.
func Among(nodes []Node, names ...string) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !slices.Contains(names, n.Name) })
}

// Names lists those of some nodes.
func Names(nodes []Node) []string {
	names := make([]string, len(nodes))
	for i := range nodes {
		names[i] = nodes[i].Name
	}
	return names
}
