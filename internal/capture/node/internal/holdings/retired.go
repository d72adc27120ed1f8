package holdings

import (
	"slices"
	"strings"
	"sync"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Omission is the logs and runs that a reader knows, and that a node may leave out while they stay so.
type Omission struct {
	Retired *protocol.Retired // nil for none
	By      uint64            // as protocol.HeadRequest.RetiredBy
	Known   []protocol.KnownRuns
	// OnlyExpired says that the node must show every run that has records.
	OnlyExpired bool
}

// HoldingWithout is Holding, less what is as the reader knows it. It reports whether that goes for the retired logs, and for which runs.
func (r *Rooms) HoldingWithout(room string, omission Omission) (_ protocol.Holding, isShort bool, _ []protocol.Abridged, _ error) {
	standing := r.standing(cluster.PartitionOf(room)) // first, as in HoldingSince
	memory := roomMemories.Get().(*store.RoomMemory)
	defer roomMemories.Put(memory)
	stored, err := r.store.RoomIn(memory, room)
	if err != nil {
		return protocol.Holding{}, false, nil, err
	}
	if omission.Retired != nil {
		stored, isShort = omission.Apply(stored)
	}
	abridged := omission.abridge(stored)
	holding, err := Describe(r.store, room, stored, nil)
	holding.Standing = standing
	return holding, isShort, abridged, err
}

// abridge takes the known runs out of those of a room's logs in which they haven't changed.
func (o Omission) abridge(room store.Room) (abridged []protocol.Abridged) {
	for _, known := range o.Known {
		i, found := slices.BinarySearchFunc(room.Logs, known.Replica, func(l store.Log, name string) int { return strings.Compare(l.Replica, name) })
		if !found || o.OnlyExpired {
			continue
		}
		var others []store.Run
		var digest uint64
		for k := range room.Logs[i].Runs {
			run := &room.Logs[i].Runs[k]
			if _, isClosed := protocol.ClosedEnd(run.Claim); isClosed && run.Epoch <= known.Through && len(run.Damaged) == 0 {
				digest += digestRun(known.Replica, run)
			} else {
				others = append(others, *run)
			}
		}
		if slices.Contains(known.Digests, digest) {
			room.Logs[i].Runs, abridged = others, append(abridged, protocol.Abridged{Replica: known.Replica, Digest: digest})
		}
	}
	return abridged
}

func digestRun(replica string, run *store.Run) uint64 {
	ofRun := protocol.DigestRun(replica, run.Epoch, run.Claim, run.Expired)
	digest := ofRun
	for _, e := range run.Extents {
		digest += protocol.DigestExtent(ofRun, e.From, e.To, e.Gap, e.Chain)
	}
	return digest
}

var roomMemories = sync.Pool{New: func() any { return new(store.RoomMemory) }}

// Apply returns the whole room, and false, if any log that it would leave out is new or has changed.
func (o Omission) Apply(room store.Room) (_ store.Room, isShort bool) {
	var short store.Room
	var digest uint64
	for _, log := range room.Logs {
		isNewer := o.By != 0 && log.Runs[len(log.Runs)-1].Epoch > o.By
		if _, isWanted := slices.BinarySearch(o.Retired.Except, log.Replica); isWanted || isNewer {
			short.Logs = append(short.Logs, log)
			continue
		}
		for i := range log.Runs {
			run := &log.Runs[i]
			if len(run.Damaged) > 0 || o.OnlyExpired && len(run.Extents) > 0 {
				return room, false
			}
			digest += digestRun(log.Replica, run)
		}
	}
	if !slices.Contains(o.Retired.Digests, digest) {
		return room, false
	}
	return short, true
}
