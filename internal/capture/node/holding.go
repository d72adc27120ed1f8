package node

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// mergeClaims is store.Options.MergeClaims. Only a later release can have written a claim that doesn't decode.
func mergeClaims(old, update []byte) ([]byte, error) {
	if bytes.Equal(old, update) {
		return old, nil
	}
	claim, err := protocol.DecodeClaim(update)
	if err == nil && old != nil {
		var held protocol.Claim
		held, err = protocol.DecodeClaim(old)
		update = protocol.EncodeClaim(protocol.Claim{}.Merge(held).Merge(claim))
	}
	if err != nil {
		return nil, fmt.Errorf("a claim is in a format that this program doesn't read: %w", err)
	}
	return update, nil
}

// claimBase is store.Options.ClaimBase.
func claimBase(encoded []byte) (epoch uint64, pos history.Pos) {
	claim, err := protocol.DecodeClaim(encoded)
	if err != nil {
		return 0, 0
	}
	return claim.Base.Epoch, claim.Base.Pos
}

func runID(log protocol.LogID, epoch uint64) store.RunID {
	return store.RunID{Room: log.Room, Replica: log.Replica, Epoch: epoch}
}

// holding returns what the node holds of a room, or of one replica's log.
func (n *Node) holding(room string, only *string) (protocol.Holding, error) {
	return n.holdingSince(room, only, 0)
}

// holdingSince leaves out the runs before an epoch.
func (n *Node) holdingSince(room string, only *string, epoch uint64) (protocol.Holding, error) {
	// The standing comes first: it must not vouch for a catch-up that the rest predates.
	standing := n.standing.in(cluster.PartitionOf(room))
	var stored store.Room
	var err error
	if only != nil {
		stored, err = n.store.Log(room, *only)
	} else {
		stored, err = n.store.Room(room)
	}
	if err != nil {
		return protocol.Holding{}, err
	}
	for i, log := range stored.Logs {
		stored.Logs[i].Runs = slices.DeleteFunc(log.Runs, func(r store.Run) bool { return r.Epoch < epoch })
	}
	holding, err := describeRoom(n.store, room, stored, only)
	holding.Standing = standing
	return holding, err
}

func describeRoom(s *store.Store, room string, stored store.Room, only *string) (holding protocol.Holding, err error) {
	for _, log := range stored.Logs {
		if only != nil && log.Replica != *only {
			continue
		}
		runs := make([]protocol.Run, len(log.Runs))
		for i := range runs {
			if runs[i], err = describe(s, protocol.LogID{Room: room, Replica: log.Replica}, &log.Runs[i]); err != nil {
				return holding, err
			}
		}
		holding.Logs = append(holding.Logs, protocol.Log{Replica: log.Replica, Runs: runs})
	}
	return holding, nil
}

func describe(s *store.Store, log protocol.LogID, stored *store.Run) (protocol.Run, error) {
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
		last, err := s.Checkpoint(runID(log, stored.Epoch), run.Expired)
		if err != nil {
			return run, err
		}
		if last.Pos != run.Expired { // that floor may have gone since the run was read
			if now, err := storedRun(s, log, stored.Epoch); err != nil {
				return run, err
			} else if now.Expired != run.Expired {
				return describe(s, log, now)
			}
		}
		run.Extents = []protocol.Extent{{From: run.Expired + 1, To: run.Expired, Prev: last.Chain, Chain: last.Chain}}
	}
	return run, nil
}

// storedRun returns an empty run if the store has none.
func storedRun(s *store.Store, log protocol.LogID, epoch uint64) (*store.Run, error) {
	room, err := s.Log(log.Room, log.Replica)
	for _, held := range room.Logs {
		if i := slices.IndexFunc(held.Runs, func(r store.Run) bool { return r.Epoch == epoch }); i >= 0 && held.Replica == log.Replica {
			return &held.Runs[i], err
		}
	}
	return &store.Run{Epoch: epoch}, err
}

// findLog returns one log of a holding, or an empty one.
func findLog(holding protocol.Holding, replica string) protocol.Log {
	if i, found := slices.BinarySearchFunc(holding.Logs, replica, func(l protocol.Log, name string) int { return strings.Compare(l.Replica, name) }); found {
		return holding.Logs[i]
	}
	return protocol.Log{Replica: replica}
}

// findRun returns one run of a holding, or an empty one.
func findRun(holding protocol.Holding, replica string, epoch uint64) *protocol.Run {
	runs := findLog(holding, replica).Runs
	for i := range runs {
		if runs[i].Claim.Epoch == epoch {
			return &runs[i]
		}
	}
	return &protocol.Run{Claim: protocol.Claim{Epoch: epoch}}
}

// sizeOf is about what a holding takes in a reply.
func sizeOf(holding protocol.Holding) (bytes int) {
	for _, log := range holding.Logs {
		bytes += len(log.Replica)
		for i := range log.Runs {
			run := &log.Runs[i]
			bytes += 128 + 64*len(run.Extents) + 16*len(run.Damaged) + 8*len(run.Restores) + run.Claim.Members.Bytes()
		}
	}
	return bytes
}
