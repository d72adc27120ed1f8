package cluster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// A Permit lets the nodes heal the cluster while its authority is offline. It is the authority's signatures, made
// in advance, of the only maps that they may put in force: the admin's last, with one node Absent or with none.
// So it can do nothing else, and every release takes the maps that it signs. The admin's next map outranks them
// all, which revokes it.
//
// A version stands for one such map. Modulo one more than the number of nodes, it is the place
// of the node that is absent, or past the last for none. One turn of that wheel allows one healing.
type Permit struct {
	After      uint64   `json:"after"`      // a version
	Signatures [][]byte `json:"signatures"` // for those that follow it; empty where the node can't be spared
}

const (
	// permitTurns is how many healings a permit allows.
	permitTurns = 32
	// absentLeavesLevel is the level from which an absent node may be Leaving. Admins and nodes must agree on a permit's maps.
	absentLeavesLevel Level = 2
	// mostSignedBytes keeps a change of a very large map quick. Its permit has fewer turns.
	mostSignedBytes = 64 << 20
)

// ErrNotPermitted reports a map that a permit has no signature for.
var ErrNotPermitted = errors.New("the nodes' permit to heal is missing or used up: renew it with `admin set`")

func (m *Map) wheel() uint64 { return uint64(len(m.Nodes)) + 1 }

// Heals reports whether the nodes may take over a silent one's rooms. They give rooms back whatever it says.
func (m *Map) Heals() bool { return m.HealAfter > 0 && len(m.Nodes) > m.Copies }

// Reserved counts the versions after this one that a permit may have signed. It is zero if the map has no permit.
func (m *Map) Reserved() uint64 {
	if _, hasAbsent := m.AbsentNode(); !m.Heals() && !hasAbsent {
		return 0
	}
	return (permitTurns + 1) * m.wheel()
}

// AbsentNode returns the node whose rooms the others have taken over, if there is one.
func (m *Map) AbsentNode() (Node, bool) {
	i := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Absent })
	if i < 0 {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// WithAbsent returns the next map of a permit, in which only the named node is absent. With any other name none is.
func (m *Map) WithAbsent(name string) (*Map, error) {
	place := slices.Index(append(Names(m.Nodes), name), name)
	version := m.Version + 1
	for version%m.wheel() != uint64(place) {
		version++
	}
	return m.permitted(version)
}

// permitted returns the map that a reserved version stands for.
func (m *Map) permitted(version uint64) (*Map, error) {
	whole := m.Next()
	whole.Version = version
	for i, n := range whole.Nodes {
		if n.Absent {
			whole.Nodes[i].State, whole.Nodes[i].Absent = Active, false
		}
	}
	if whole.CountsZones() && !m.CountsZones() { // as in Follow: an admin has taken the rest of the absent node's zone away
		whole.Unspread = true
	}
	place := int(version % m.wheel())
	if place == len(m.Nodes) {
		return whole, nil
	}
	healed := whole.Next()
	healed.Version = version
	node := &healed.Nodes[place]
	node.State, node.Absent = Draining, true
	if m.Level >= absentLeavesLevel {
		node.State = healed.DrainedState()
	}
	keepsZone := slices.ContainsFunc(healed.Nodes, func(n Node) bool { return n.State == Active && n.Zone == node.Zone })
	switch {
	case !m.Heals():
		return nil, errors.New("there is no node to spare, or healing is off")
	case whole.Count(Active) < len(whole.Nodes):
		return nil, errors.New("an admin has drained a node, and has yet to remove or activate it")
	case healed.HomeCount() < m.Copies:
		return nil, errors.New("there is no node to spare")
	case (node.Zone != "" && !keepsZone) || healed.Zoned() != whole.Zoned():
		return nil, errors.New("it is the only node of its zone")
	}
	return healed, nil
}

// Permit returns the permit of a signed map, or nil if it has none.
func (a *Authority) Permit(m *Map) (*Permit, error) {
	if m.Reserved() == 0 {
		return nil, nil
	}
	turns := min(max(mostSignedBytes/uint64(len(m.signed))/m.wheel(), 1), permitTurns)
	last := (m.Version/m.wheel()+turns+1)*m.wheel() - 1 // in which no node is absent
	if returned, _ := m.WithAbsent(""); !m.Heals() {    // that map reserves no version
		last = returned.Version
	}
	p := &Permit{After: m.Version, Signatures: make([][]byte, last-m.Version)}
	for i := range p.Signatures {
		next, unspared := m.permitted(p.After + 1 + uint64(i))
		if unspared != nil {
			continue
		}
		if err := a.Sign(next); err != nil {
			return nil, err
		}
		p.Signatures[i] = next.signature()
	}
	return p, nil
}

// PermitFrom is Permit, with a signature for the map itself too.
func (a *Authority) PermitFrom(m *Map) (*Permit, error) {
	if err := a.Sign(m); err != nil {
		return nil, err
	}
	p := &Permit{After: m.Version - 1, Signatures: [][]byte{m.signature()}}
	rest, err := a.Permit(m)
	if rest != nil {
		p.Signatures = append(p.Signatures, rest.Signatures...)
	}
	return p, err
}

func (m *Map) signature() []byte { return slices.Clone(m.signed[len(m.signed)-ed25519.SignatureSize:]) }

// Covers reports whether the permit, which may be nil, has signatures for maps that follow m.
func (p *Permit) Covers(m *Map) bool {
	return p != nil && p.After <= m.Version && m.Version < p.After+uint64(len(p.Signatures))
}

// HealingsLeft counts those that the permit surely allows after m.
func (p *Permit) HealingsLeft(m *Map) int {
	if !p.Covers(m) {
		return 0
	}
	return int((p.After + uint64(len(p.Signatures)) - m.Version) / m.wheel())
}

// Sign is Authority.Sign for a map from WithAbsent. The Config is any of the cluster's.
func (p *Permit) Sign(m *Map, c *Config) error {
	if p == nil || m.Version <= p.After || m.Version-p.After > uint64(len(p.Signatures)) {
		return ErrNotPermitted
	}
	message, err := m.message()
	if err != nil {
		return err
	}
	message = append(message, p.Signatures[m.Version-p.After-1]...)
	if _, err := verifyMap(c.root, message); err != nil {
		return fmt.Errorf("%w (%w)", ErrNotPermitted, err)
	}
	m.signed = message
	return nil
}
