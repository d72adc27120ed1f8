package node

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A floor waits so long for the word of another home that has answered before. If that is in vain, none waits for it during homeRest.
const homePatience, homeRest = 5 * peerPatience, 30 * peerPatience

// copyFloors takes over the peer's expiry of records that aren't here. It leaves those that another home still has to the
// round with that one: it may keep them for a late tail that the peer never had, and a floor after a tail hides it.
func (r *round) copyFloors(ctx context.Context, rooms []string) error {
	for rooms := range slices.Chunk(rooms, roomsPerCall) {
		elsewhere := r.keptElsewhere(ctx, rooms)
		err := askInPages(ctx, r, protocol.Floors, rooms, func(room string, theirs []protocol.RunFloors) error {
			return r.takeFloors(room, theirs, elsewhere)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// keptElsewhere returns what the rooms' other homes hold of logs with several runs, as far as they answer.
func (r *round) keptElsewhere(ctx context.Context, rooms []string) map[store.RunID][]protocol.Run {
	byHome := map[string][]string{}
	for _, room := range rooms {
		for _, home := range r.m.Homes(cluster.PartitionOf(room)) {
			if home.Name != r.name && home.Name != r.peer.Name() {
				byHome[home.Name] = append(byHome[home.Name], room)
			}
		}
	}
	kept := map[store.RunID][]protocol.Run{}
	for name, rooms := range byHome {
		if at, was := r.copier.silentHomes.Load(name); was && time.Since(at.(time.Time)) < homeRest {
			continue
		}
		patience := peerPatience
		if r.standing.hasHeard(name) {
			patience = homePatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		_ = eachHolding(ctx, r.cluster.Wire().Peer(name), rooms, func(rooms []string, theirs []protocol.Holding) error {
			for i, holding := range theirs {
				for _, log := range holding.Logs {
					for j := 0; j < len(log.Runs) && len(log.Runs) > 1; j++ {
						id := store.RunID{Room: rooms[i], Replica: log.Replica, Epoch: log.Runs[j].Claim.Epoch}
						kept[id] = append(kept[id], log.Runs[j])
					}
				}
			}
			return nil
		})
		if ctx.Err() != nil {
			r.copier.silentHomes.Store(name, time.Now())
		}
		cancel()
	}
	return kept
}

func (r *round) takeFloors(room string, theirs []protocol.RunFloors, elsewhere map[store.RunID][]protocol.Run) error {
	mine, err := r.holding(room, nil)
	if err != nil {
		return err
	}
	floors := store.Floors{}
	var past protocol.Past
	for i, f := range theirs {
		if i == 0 || f.Replica != theirs[i-1].Replica {
			past = findLog(mine, f.Replica).Past()
		}
		id, run := store.RunID{Room: room, Replica: f.Replica, Epoch: f.Epoch}, findRun(mine, f.Replica, f.Epoch)
		newer := slices.DeleteFunc(f.Checkpoints, func(c history.Checkpoint) bool { return c.Pos <= run.Expired })
		if len(newer) == 0 {
			continue
		}
		last := newer[len(newer)-1].Pos
		kept := f.Epoch > past.Oldest && slices.ContainsFunc(elsewhere[id], func(other protocol.Run) bool {
			return other.Expired < last && isWhole(&other, max(other.Expired, run.Expired), last)
		})
		if !kept && wantsFloor(last, run, past.Oldest) && !past.Covers(&run.Claim, last) {
			floors[id] = newer
		}
	}
	if err := r.store.Expire(room, floors); err != nil {
		return err
	}
	if mine, err = r.holding(room, nil); err != nil {
		return err
	}
	return r.forgetSpent(room, mine) // the oldest run's floor is what the runs before it were kept for
}
