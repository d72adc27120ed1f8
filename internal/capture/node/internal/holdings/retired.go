package holdings

import (
	"slices"
	"sync"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Omission is the logs that a reader knows, and that a node may leave out while they stay so.
type Omission struct {
	*protocol.Retired
	By uint64 // as protocol.HeadRequest.RetiredBy
	// OnlyExpired says that the node must show every log that has records.
	OnlyExpired bool
}

// HoldingWithout is Holding. It leaves out a room's retired logs if they are as the reader knows them, and reports whether it has.
func (r *Rooms) HoldingWithout(room string, omission Omission) (_ protocol.Holding, isShort bool, _ error) {
	standing := r.standing(cluster.PartitionOf(room)) // first, as in HoldingSince
	memory := roomMemories.Get().(*store.RoomMemory)
	defer roomMemories.Put(memory)
	stored, err := r.store.RoomIn(memory, room)
	if err != nil {
		return protocol.Holding{}, false, err
	}
	stored, isShort = omission.Apply(stored)
	holding, err := Describe(r.store, room, stored, nil)
	holding.Standing = standing
	return holding, isShort, err
}

var roomMemories = sync.Pool{New: func() any { return new(store.RoomMemory) }}

// Apply returns the whole room, and false, if any log that it would leave out is new or has changed.
func (o Omission) Apply(room store.Room) (_ store.Room, isShort bool) {
	var short store.Room
	var digest uint64
	for _, log := range room.Logs {
		isNewer := o.By != 0 && log.Runs[len(log.Runs)-1].Epoch > o.By
		if _, isWanted := slices.BinarySearch(o.Except, log.Replica); isWanted || isNewer {
			short.Logs = append(short.Logs, log)
			continue
		}
		for i := range log.Runs {
			run := &log.Runs[i]
			if len(run.Damaged) > 0 || o.OnlyExpired && len(run.Extents) > 0 {
				return room, false
			}
			ofRun := protocol.DigestRun(log.Replica, run.Epoch, run.Claim, run.Expired)
			digest += ofRun
			for _, e := range run.Extents {
				digest += protocol.DigestExtent(ofRun, e.From, e.To, e.Gap, e.Chain)
			}
		}
	}
	if !slices.Contains(o.Digests, digest) {
		return room, false
	}
	return short, true
}
