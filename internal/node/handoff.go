package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/store"
)

// keepAfterReceipts outlasts any reader's poll, which might otherwise ask the
// homes before they have a room and this node after it has dropped it.
const keepAfterReceipts = 10 * time.Second

// stray is a room that the node holds but is no home to. The homes fetch it in
// their rounds of repair; the node's part is to see that they have, and let go.
type stray struct {
	protocol.Summary
	received time.Time // when every home was first seen to have it all
}

type strays map[string]stray

// isStray is for a room that the node is no home to. A candidate keeps the
// claims, since it may be asked to take the room's records at any time.
func (n *Node) isStray(m *cluster.Map, held protocol.Summary) bool {
	return held.Held != "" || (held.Runs != 0 && !isCandidate(m, held.Room, n.name))
}

// handOff drops the strays for which all homes have given receipts, twice.
func (n *Node) handOff(ctx context.Context, m *cluster.Map, strays strays) {
	due := slices.DeleteFunc(slices.Sorted(maps.Keys(strays)), func(room string) bool {
		return time.Since(strays[room].received) < keepAfterReceipts
	})
	for rooms := range slices.Chunk(due, roomsPerCall) {
		receipts := n.receipts(ctx, m, rooms)
		for _, room := range rooms {
			s := strays[room]
			switch {
			case receipts[room] < m.HomeCount():
				strays[room] = stray{Summary: s.Summary}
			case s.received.IsZero():
				strays[room] = stray{Summary: s.Summary, received: time.Now()}
			default:
				n.drop(m, strays, room)
			}
		}
	}
}

// receipts counts, for each room, the homes that hold all that this node does.
// They answer under this map, so they will keep it until they get receipts in turn.
func (n *Node) receipts(ctx context.Context, m *cluster.Map, rooms []string) map[string]int {
	byHome := map[string][]string{}
	for _, room := range rooms {
		for _, home := range m.Homes(cluster.PartitionOf(room)) {
			byHome[home.Name] = append(byHome[home.Name], room)
		}
	}
	receipts := map[string]int{}
	for home, rooms := range byHome {
		theirs, err := holdings(ctx, n.cluster.Wire().Peer(home), rooms)
		if err != nil {
			continue
		}
		for i, room := range rooms {
			mine, err := n.holding(room, nil)
			lacks := lacking(room, theirs[i], mine)
			if err == nil && theirs[i].Standing.Map == m.Version && len(lacks.claims)+len(lacks.parts)+len(lacks.expiries) == 0 {
				receipts[room]++
			}
		}
	}
	return receipts
}

// drop lets go of a stray, unless it has changed since its receipts. Then it needs
// new ones: the survey won't see to that, since expiry is not in the feed.
func (n *Node) drop(m *cluster.Map, strays strays, name string) {
	received := strays[name].Summary
	var now protocol.Summary
	dropped, err := n.store.Drop(received.Room, isCandidate(m, received.Room, n.name), func(room store.Room) bool {
		now = summarize(received.Room, room)
		return now == received && n.view.Map().Version == m.Version
	})
	if err != nil {
		n.log.Warn("can't drop a room that was handed off", "room", received.Room, "error", err)
		return
	}
	if dropped {
		n.upkeep.handedOff.Add(1)
	}
	if strays[name] = (stray{Summary: now}); dropped || !n.isStray(m, now) {
		delete(strays, name)
	}
}
