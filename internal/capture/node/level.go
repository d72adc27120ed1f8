package node

import (
	"log/slog"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func (n *Node) reportLevel(status *protocol.NodeStatus) {
	status.Level = cluster.TopLevel
	if server := n.server.Load(); server != nil {
		status.OldRecorders = server.Outdated(protocol.Vouch.Method)
	}
}

// raiser returns what gives a store's folder the cluster's level. The node takes the map even if that fails,
// since the store then takes no writes, and gets the level when it is opened again.
func raiser(s *store.Store, log *slog.Logger) func(cluster.Level) {
	return func(level cluster.Level) {
		if level > cluster.TopLevel {
			log.Error("nobody will talk to this node until it runs a newer release", "level", cluster.TopLevel, "cluster_level", level)
		} else if err := s.Raise(uint8(level)); err != nil {
			log.Warn("can't note the cluster's level in the data folder", "error", err)
		}
	}
}
