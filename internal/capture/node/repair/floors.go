package repair

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// A floor waits so long for the word of another node that has answered before. If that is in vain, none waits for it during homeRest.
const homePatience, homeRest = 5 * calls.Patience, 30 * calls.Patience

// copyFloors takes over the peer's expiry of records that aren't here. It leaves those that another node still has to the
// round with that one: a floor bars copying what lies before it, and the peer may have missed a late tail or a longer retention.
func (r *round) copyFloors(ctx context.Context, rooms []string) error {
	for rooms := range slices.Chunk(rooms, calls.MostRooms) {
		elsewhere := r.keptElsewhere(ctx, rooms)
		err := askInPages(ctx, r, protocol.Floors, rooms, func(room string, theirs []protocol.RunFloors) error {
			return r.takeFloors(room, theirs, elsewhere[room])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// kept is what other nodes hold of a room.
type kept struct {
	answers []succession.Answer
	partial bool // one of them hasn't answered
}

// keptElsewhere asks the nodes that may have been the rooms' homes lately. The peer is asked only if one of those is silent.
func (r *round) keptElsewhere(ctx context.Context, rooms []string) map[string]*kept {
	byNode, all := map[string][]string{}, map[string]*kept{}
	for _, room := range rooms {
		all[room] = new(kept)
		p := cluster.PartitionOf(room)
		for i, node := range r.m.Order(p) {
			if node.Name != r.name && node.Name != r.peer.Name() && (i < len(protocol.Candidates(r.m, p)) || node.State != cluster.Active) {
				byNode[node.Name] = append(byNode[node.Name], room)
			}
		}
	}
	for name, rooms := range byNode {
		r.askKept(ctx, name, rooms, all)
	}
	r.askKept(ctx, r.peer.Name(), slices.DeleteFunc(slices.Clone(rooms), func(room string) bool { return !all[room].partial }), all)
	return all
}

func (r *round) askKept(ctx context.Context, name string, rooms []string, all map[string]*kept) {
	if at, was := r.copier.silentHomes.Load(name); !was || time.Since(at.(time.Time)) >= homeRest {
		patience := calls.Patience
		if r.standing.HasHeard(name) {
			patience = homePatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		err := eachHolding(ctx, r.cluster.Wire().Peer(name), rooms, nil, func(rooms []string, theirs []protocol.Holding) error {
			for i, holding := range theirs {
				all[rooms[i]].answers = append(all[rooms[i]].answers, succession.Answer{Node: name, Holding: holding})
			}
			return nil
		})
		if err == nil {
			return
		} else if ctx.Err() != nil {
			r.copier.silentHomes.Store(name, time.Now())
		}
	}
	for _, room := range rooms {
		all[room].partial = true
	}
}

// has reports whether a node has all of a run's records after one position and up to another, but those that it has expired.
func (k *kept) has(id store.RunID, after, to history.Pos) bool {
	return slices.ContainsFunc(k.answers, func(a succession.Answer) bool {
		other := holdings.FindRun(a.Holding, id.Replica, id.Epoch)
		return len(other.Extents) > 0 && other.Expired < to && isWhole(other, max(other.Expired, after), to)
	})
}

// hiddenTails names the replicas that have records before their logs' floors, which the silent node may still show.
func (k *kept) hiddenTails(mine succession.Answer) (replicas []string) {
	if !k.partial {
		return nil
	}
	for _, log := range succession.Resolve(append(slices.Clip(k.answers), mine)) {
		if log.HidesRecords() {
			replicas = append(replicas, log.Replica)
		}
	}
	return replicas
}

func (r *round) takeFloors(room string, theirs []protocol.RunFloors, elsewhere *kept) error {
	mine, err := r.rooms.Holding(room, nil)
	if err != nil {
		return err
	}
	floors, hidden := store.Floors{}, elsewhere.hiddenTails(succession.Answer{Node: r.name, Holding: mine})
	var past protocol.Past
	for i, f := range theirs {
		if i == 0 || f.Replica != theirs[i-1].Replica {
			past = holdings.FindLog(mine, f.Replica).Past()
		}
		id, run := store.RunID{Room: room, Replica: f.Replica, Epoch: f.Epoch}, holdings.FindRun(mine, f.Replica, f.Epoch)
		newer := slices.DeleteFunc(f.Checkpoints, func(c history.Checkpoint) bool { return c.Pos <= run.Expired })
		if len(newer) == 0 {
			continue
		}
		last := newer[len(newer)-1].Pos
		kept := f.Epoch > past.Oldest && (elsewhere.has(id, run.Expired, last) || slices.Contains(hidden, f.Replica))
		if !kept && wantsFloor(last, run, past.Oldest) && !past.Covers(&run.Claim, last) {
			floors[id] = newer
		}
	}
	if err := r.store.Expire(room, floors); err != nil {
		return err
	}
	if mine, err = r.rooms.Holding(room, nil); err != nil {
		return err
	}
	return r.rooms.ForgetSpent(room, mine) // the oldest run's floor is what the runs before it were kept for
}
