package holdings

import (
	"slices"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// HoldingWithout is Holding. It leaves out a room's retired logs if they are as the reader knows them, and reports whether it has.
func (r *Rooms) HoldingWithout(room string, retired *protocol.Retired) (_ protocol.Holding, isShort bool, _ error) {
	standing := r.standing(cluster.PartitionOf(room)) // first, as in HoldingSince
	stored, err := r.store.Room(room)
	if err != nil {
		return protocol.Holding{}, false, err
	}
	stored, isShort = WithoutRetired(stored, retired)
	holding, err := Describe(r.store, room, stored, nil)
	holding.Standing = standing
	return holding, isShort, err
}

// WithoutRetired returns the whole room, and false, if any log that it would leave out is new or has changed.
func WithoutRetired(room store.Room, retired *protocol.Retired) (_ store.Room, isShort bool) {
	var short store.Room
	var digest uint64
	for _, log := range room.Logs {
		if _, isWanted := slices.BinarySearch(retired.Except, log.Replica); isWanted {
			short.Logs = append(short.Logs, log)
			continue
		}
		for i := range log.Runs {
			run := &log.Runs[i]
			if len(run.Extents) > 0 || len(run.Damaged) > 0 {
				return room, false
			}
			digest += protocol.DigestRun(log.Replica, run.Epoch, run.Claim, run.Expired)
		}
	}
	if !slices.Contains(retired.Digests, digest) {
		return room, false
	}
	return short, true
}
