package membership

import (
	"context"
	"maps"
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Statuses has, by name, those of the nodes that have answered.
type Statuses map[string]*protocol.NodeStatus

// askStatuses also says why each of the other nodes hasn't.
func askStatuses(ctx context.Context, client *wire.Client, m *cluster.Map) (statuses Statuses, failures []string) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	statuses = Statuses{}
	answers := askAll(ctx, client, m.Nodes, protocol.Status.Method, protocol.Encode(protocol.None{}))
	for range m.Nodes {
		a, status := <-answers, new(protocol.NodeStatus)
		if a.err == nil {
			a.err = protocol.Decode(a.body, status)
		}
		if a.err == nil {
			statuses[a.node] = status
		} else {
			failures = append(failures, a.err.Error())
		}
	}
	return statuses, failures
}

// lacking returns those of a map's nodes that haven't answered.
func (s Statuses) lacking(m *cluster.Map) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return s[n.Name] != nil })
}

func (s Statuses) quorumSays(m *cluster.Map, says func(*protocol.NodeStatus) bool) bool {
	return m.IsQuorum(slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return s[n.Name] == nil || !says(s[n.Name]) }))
}

// HaveSettled reports whether the active nodes that are of use have fetched their rooms under a map, and are homes enough for every room.
// No fact of an earlier map then rests on any other node.
func (s Statuses) HaveSettled(m *cluster.Map) bool { return s.haveSettledBut(m, nil) }

func (s Statuses) refilling(m *cluster.Map) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool {
		return n.State != cluster.Active || s[n.Name] == nil || !s[n.Name].Behind
	})
}

// haveSettledBut does without some of them, if each of their rooms then has a home that has settled.
func (s Statuses) haveSettledBut(m *cluster.Map, excused []cluster.Node) bool {
	s = s.ofUse()
	isFetching := func(n cluster.Node) bool {
		status := s[n.Name]
		return status != nil && n.State == cluster.Active && (status.Map != m.Version || !status.Ready || !status.Settled || status.Failure != "")
	}
	others := cluster.Without(m.Nodes, cluster.Names(excused)...)
	return !m.MaySave(excused) && !slices.ContainsFunc(others, isFetching) && m.AreEnoughHomes(slices.Collect(maps.Keys(s)))
}

// ofUse leaves out the nodes whose disks are broken.
func (s Statuses) ofUse() Statuses {
	s = maps.Clone(s)
	maps.DeleteFunc(s, func(_ string, status *protocol.NodeStatus) bool { return status.Broken })
	return s
}

// IsOfUse reports whether the named node gives its status, and its disk isn't broken.
func IsOfUse(ctx context.Context, client *wire.Client, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := protocol.Status.Call(ctx, client.Peer(name), protocol.None{})
	return err == nil && !status.Broken
}
