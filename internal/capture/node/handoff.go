package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// keepAfterReceipts outlasts any reader's poll, which might otherwise ask the
// homes before they have a room and this node after it has dropped it.
const keepAfterReceipts = 10 * time.Second

// strays are the rooms that the node holds but is no home to, each with its last
// receipt. The homes fetch them in their rounds of repair; the node's part is to
// see that they have, and let go.
type strays map[string]receipt

// receipt is what every home had of a room at one time.
type receipt struct {
	at time.Time // zero if there is none
	// all says that they had all of held, which is what this node had then.
	all  bool
	held protocol.Summary
	// records lets a room that goes on spilling shed what it had before.
	records map[store.RunID]succession.Set
}

// isStray is for a room that the node is no home to. A candidate keeps the
// claims, since it may be asked to take the room's records at any time.
func (n *Node) isStray(m *cluster.Map, held protocol.Summary) bool {
	return held.Held != "" || (held.Runs != 0 && !isCandidate(m, held.Room, n.name))
}

// handOff lets go of whatever has had two receipts.
func (n *Node) handOff(ctx context.Context, m *cluster.Map, strays strays) error {
	due := slices.DeleteFunc(slices.Sorted(maps.Keys(strays)), func(room string) bool {
		return time.Since(strays[room].at) < keepAfterReceipts
	})
	unreachable := map[string]bool{}
	for rooms := range slices.Chunk(due, roomsPerCall) {
		answers := n.askHomes(ctx, m, rooms, unreachable)
		err := inSteps(ctx, n.tending, rooms, func(room string) error {
			before := strays[room]
			now, err := n.receipt(m, room, answers[room])
			if strays[room] = now; err != nil {
				return err
			}
			gone, err := n.letGo(m, before, now)
			if gone {
				delete(strays, room)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// askHomes returns, for each room, the answers of those homes that have this map.
// They will keep what they show until they get receipts in turn.
func (n *Node) askHomes(ctx context.Context, m *cluster.Map, rooms []string, unreachable map[string]bool) map[string][]protocol.Holding {
	byHome := map[string][]string{}
	for _, room := range rooms {
		if homes := m.Homes(cluster.PartitionOf(room)); !slices.ContainsFunc(homes, func(h cluster.Node) bool { return unreachable[h.Name] }) {
			for _, home := range homes {
				byHome[home.Name] = append(byHome[home.Name], room)
			}
		}
	}
	answers := map[string][]protocol.Holding{}
	for home, rooms := range byHome {
		theirs, err := holdings(ctx, n.cluster.Wire().Peer(home), rooms)
		if unreachable[home] = err != nil; err != nil {
			continue
		}
		for i, room := range rooms {
			if theirs[i].Standing.Map == m.Version {
				answers[room] = append(answers[room], theirs[i])
			}
		}
	}
	return answers
}

func (n *Node) receipt(m *cluster.Map, room string, homes []protocol.Holding) (r receipt, err error) {
	stored, err := n.store.Room(room)
	if r.held = summarize(room, stored); err != nil || len(homes) < m.HomeCount() {
		return r, err
	}
	mine, err := n.describeRoom(room, stored, nil)
	if err != nil {
		return r, err
	}
	r.all = !slices.ContainsFunc(homes, func(home protocol.Holding) bool {
		lacks := lacking(room, home, mine)
		return len(lacks.claims)+len(lacks.parts) > 0 || lacks.floors
	})
	r.records = map[store.RunID]succession.Set{}
	for _, log := range mine.Logs {
		for i := range log.Runs {
			if len(log.Runs[i].Extents) < 2 {
				continue // one takes no more memory, however long it grows
			}
			shared, epoch := succession.Readable(&log.Runs[i]), log.Runs[i].Claim.Epoch
			for _, home := range homes {
				shared = shared.Intersect(succession.Readable(findRun(home, log.Replica, epoch)))
			}
			if len(shared) > 0 {
				r.records[store.RunID{Room: room, Replica: log.Replica, Epoch: epoch}] = shared
			}
		}
	}
	if r.all || len(r.records) > 0 {
		r.at = time.Now()
	}
	return r, nil
}

// letGo drops a room that hasn't changed since its first receipt, and otherwise
// the records that both cover. It reports whether the room is a stray no more.
func (n *Node) letGo(m *cluster.Map, first, second receipt) (gone bool, err error) {
	room := second.held.Room
	if !n.isStray(m, second.held) {
		return true, nil
	}
	if first.all && second.all && first.held == second.held {
		gone, err = n.store.Drop(room, isCandidate(m, room, n.name), func(now store.Room) bool {
			return summarize(room, now) == first.held && n.view.Map().Version == m.Version
		})
		if gone {
			n.upkeep.handedOff.Add(1)
		}
		return gone, err
	}
	if len(first.records) == 0 || len(second.records) == 0 {
		return false, nil
	}
	return false, n.store.Shed(room, func(id store.RunID, s store.Stretch) bool {
		return first.records[id].Covers(s.From, s.To) && second.records[id].Covers(s.From, s.To) && n.view.Map().Version == m.Version
	})
}
