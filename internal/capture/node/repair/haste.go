package repair

import (
	"time"

	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster/protocol"
)

// overdue is how long a round may take before it ranks higher.
const overdue = 30 * time.Second

// situation is all that decides how a round's work ranks, on both its nodes.
type situation struct {
	urgent, followsLoss, followsOutage bool // as in round

	isFilling     bool
	isReady       bool
	isDispensable bool // as in Standing
	isAwaited     bool // by a node that has restarted, or by an operator
	isOverdue     bool
	isShedding    bool // as in schedule.Load
}

// comparing is bounded by the rooms that have changed. While a node catches up its peers
// carry all acknowledgements, so it gets little but their spare time, unless the cluster needs it.
func (s situation) comparing() protocol.Haste {
	switch {
	case s.urgent && (s.isFilling || !s.isDispensable):
		return protocol.Needed
	case s.urgent && !s.isReady && !s.isOverdue: // the peers' rounds with each other will make it so, and come first
		return protocol.Routine
	case s.urgent, s.followsLoss, s.isAwaited, s.isOverdue:
		return protocol.Soon
	}
	return protocol.Routine
}

func (s situation) copying() protocol.Haste {
	mayBeOnlyCopy := s.followsLoss && !s.isDispensable
	// Where recorders keep sending two copies, the third must not fall ever further behind. But what an outage
	// has left is done at any pace, and records that wait in a spool, with no copy at all, come before a third.
	fallsBehind := s.isOverdue && !s.followsOutage && !s.isShedding
	if mayBeOnlyCopy || fallsBehind {
		return protocol.Needed
	}
	return s.comparing()
}

func (r *round) situation() situation {
	return situation{
		urgent: r.urgent, followsLoss: r.followsLoss, followsOutage: r.followsOutage,
		isFilling: r.isFilling(), isReady: r.standing.IsReady(), isDispensable: r.standing.IsDispensable(r.m),
		isAwaited: r.isWantedSince(r.lastBegan), isOverdue: time.Since(r.began) > overdue, isShedding: r.schedule.Load().IsShedding,
	}
}

// class is that of all the round's steps on this node, but for imports.
func (r *round) class() schedule.Class { return schedule.OfRepair(r.situation().comparing()) }
