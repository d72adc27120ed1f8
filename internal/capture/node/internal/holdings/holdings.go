// Package holdings puts what a store holds in the terms of package protocol. To the
// store a claim is only bytes: here they are decoded, merged, and dropped once spent.
package holdings

import (
	"slices"
	"strings"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Rooms is the rooms of one node's store.
type Rooms struct {
	store    *store.Store
	standing func(cluster.Partition) protocol.Standing
}

// NewRooms takes what says how far the node's word counts in a partition, which each holding carries.
func NewRooms(s *store.Store, standing func(cluster.Partition) protocol.Standing) *Rooms {
	return &Rooms{s, standing}
}

// Holding returns what the node holds of a room, or of one replica's log.
func (r *Rooms) Holding(room string, only *string) (protocol.Holding, error) {
	return r.HoldingSince(room, only, 0)
}

// HoldingSince leaves out the runs before an epoch.
func (r *Rooms) HoldingSince(room string, only *string, epoch uint64) (protocol.Holding, error) {
	// The standing comes first: it must not vouch for a catch-up that the rest predates.
	standing := r.standing(cluster.PartitionOf(room))
	if epoch == protocol.NoRuns {
		return protocol.Holding{Standing: standing}, nil
	}
	var stored store.Room
	var err error
	if only != nil {
		stored, err = r.store.LogSince(room, *only, epoch)
	} else {
		stored, err = r.store.Room(room)
	}
	if err != nil {
		return protocol.Holding{}, err
	}
	for i, log := range stored.Logs {
		stored.Logs[i].Runs = slices.DeleteFunc(log.Runs, func(r store.Run) bool { return r.Epoch < epoch })
	}
	holding, err := Describe(r.store, room, stored, only)
	holding.Standing = standing
	return holding, err
}

// HoldingToOpen is HoldingSince the epoch that it returns, as store.LogToOpen chooses.
func (r *Rooms) HoldingToOpen(log protocol.LogID, isHome bool) (_ protocol.Holding, since uint64, _ error) {
	standing := r.standing(cluster.PartitionOf(log.Room))
	stored, since, err := r.store.LogToOpen(log.Room, log.Replica, isHome)
	if err != nil {
		return protocol.Holding{}, 0, err
	}
	holding, err := Describe(r.store, log.Room, stored, nil)
	holding.Standing = standing
	return holding, since, err
}

func Describe(s *store.Store, room string, stored store.Room, only *string) (holding protocol.Holding, err error) {
	for _, log := range stored.Logs {
		if only != nil && log.Replica != *only {
			continue
		}
		runs := make([]protocol.Run, len(log.Runs))
		for i := range runs {
			if runs[i], err = describeRun(s, protocol.LogID{Room: room, Replica: log.Replica}, &log.Runs[i]); err != nil {
				return holding, err
			}
		}
		holding.Logs = append(holding.Logs, protocol.Log{Replica: log.Replica, Runs: runs})
	}
	return holding, nil
}

func describeRun(s *store.Store, log protocol.LogID, stored *store.Run) (protocol.Run, error) {
	run := protocol.Run{Claim: protocol.Claim{Epoch: stored.Epoch}, Expired: stored.Expired}
	if stored.Claim != nil {
		var err error
		if run.Claim, err = protocol.DecodeClaim(stored.Claim); err != nil {
			return run, err
		}
	}
	for _, e := range stored.Extents {
		run.Extents = append(run.Extents, protocol.Extent{From: e.From, To: e.To, Gap: e.Gap, Prev: e.Prev, Chain: e.Chain, Time: e.Time})
		run.Restores = append(run.Restores, e.Restores...)
	}
	for _, d := range stored.Damaged {
		run.Damaged = append(run.Damaged, protocol.Interval{From: d.From, To: d.To})
	}
	if len(run.Extents) == 0 && run.Expired > 0 {
		last, err := s.Checkpoint(RunID(log, stored.Epoch), run.Expired)
		if err != nil {
			return run, err
		}
		if last.Pos != run.Expired { // that floor may have gone since the run was read
			if now, err := storedRun(s, log, stored.Epoch); err != nil {
				return run, err
			} else if now.Expired != run.Expired {
				return describeRun(s, log, now)
			}
		}
		chain := store.FloorChain(last, run.Expired)
		run.Extents = []protocol.Extent{{From: run.Expired + 1, To: run.Expired, Prev: chain, Chain: chain}}
	}
	return run, nil
}

// storedRun returns an empty run if the store has none.
func storedRun(s *store.Store, log protocol.LogID, epoch uint64) (*store.Run, error) {
	room, err := s.LogSince(log.Room, log.Replica, epoch)
	for _, held := range room.Logs {
		if i := slices.IndexFunc(held.Runs, func(r store.Run) bool { return r.Epoch == epoch }); i >= 0 && held.Replica == log.Replica {
			return &held.Runs[i], err
		}
	}
	return &store.Run{Epoch: epoch}, err
}

// FindLog returns one log of a holding, or an empty one.
func FindLog(holding protocol.Holding, replica string) protocol.Log {
	if i, found := slices.BinarySearchFunc(holding.Logs, replica, func(l protocol.Log, name string) int { return strings.Compare(l.Replica, name) }); found {
		return holding.Logs[i]
	}
	return protocol.Log{Replica: replica}
}

// FindRun returns one run of a holding, or an empty one.
func FindRun(holding protocol.Holding, replica string, epoch uint64) *protocol.Run {
	runs := FindLog(holding, replica).Runs
	for i := range runs {
		if runs[i].Claim.Epoch == epoch {
			return &runs[i]
		}
	}
	return &protocol.Run{Claim: protocol.Claim{Epoch: epoch}}
}

// SizeOf is about what a holding takes in a reply.
func SizeOf(holding protocol.Holding) (bytes int) {
	for _, log := range holding.Logs {
		bytes += len(log.Replica)
		for i := range log.Runs {
			run := &log.Runs[i]
			bytes += 128 + 64*len(run.Extents) + 16*len(run.Damaged) + 8*len(run.Restores) + run.Claim.Members.Bytes()
		}
	}
	return bytes
}
