package client

import (
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// restarted is what a node has said of its restarts, as in protocol.HeadReply.
type restarted struct {
	unmet       []string
	unconfirmed map[string]protocol.Lapse
}

// anyNeeds reports whether some node's restart stays in doubt unless a peer answers.
func anyNeeds(byNode map[string]restarted, peer string) bool {
	for _, r := range byNode {
		if _, doubted := r.unconfirmed[peer]; doubted && slices.Contains(r.unmet, peer) {
			return true
		}
	}
	return false
}

// noteRestarts finds the nodes whose answers count though, since they started, they haven't heard one of the room's that gave none.
// Where no witnesses confirm such a restart, its time counts as that of a restore does, while the other node is absent.
// Only the view says who has answered: byNode also has replies that came too late, or under another map.
func (v *view) noteRestarts(byNode map[string]restarted, holders []cluster.Node) {
	wasRestored := slices.ContainsFunc(v.writeOffs, func(w protocol.WriteOff) bool { return w.Restored })
	for _, absent := range cluster.Names(holders) {
		if slices.ContainsFunc(v.answers, func(a succession.Answer) bool { return a.Node == absent }) {
			continue
		}
		found := source.Restart{Absent: absent}
		for _, a := range v.answers {
			if !a.Standing.Ready || !slices.Contains(byNode[a.Node].unmet, absent) {
				continue
			}
			found.Nodes = append(found.Nodes, a.Node)
			if lapse, doubted := byNode[a.Node].unconfirmed[absent]; doubted {
				v.writeOffs, found.Hides = append(v.writeOffs, protocol.WriteOff{Lapse: lapse, Restored: true}), !wasRestored
			}
		}
		if slices.Sort(found.Nodes); len(found.Nodes) > 0 && (len(v.unconfirmed.Nodes) == 0 || found.Hides && !v.unconfirmed.Hides) {
			v.unconfirmed = found
		}
	}
}
