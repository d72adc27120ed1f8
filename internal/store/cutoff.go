package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/splitpoint/history"
)

// Expire adopts a peer's word that a run has expired up to a checkpoint. It
// becomes durable within seconds.
func (s *Store) Expire(id RunID, at history.Checkpoint) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	defer s.unflushed.Store(true)
	return s.setFloors(id.Room, map[RunID][]history.Checkpoint{id: {at}})
}

// setFloors stores checkpoints for runs of one room, each run's in order, and
// expires every run up to its last. One write does for all, since each holds the whole room.
func (s *Store) setFloors(room string, floors map[RunID][]history.Checkpoint) error {
	if len(floors) == 0 {
		return nil
	}
	r, err := s.lockSaved(room)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	held := summarize(r.runs)
	var spent [][]byte
	var changes []func(*pebble.Batch)
	for id, cuts := range floors {
		expired, last := held.run(id).Expired, cuts[len(cuts)-1].Pos
		if last > expired && !slices.Contains(s.bases(held, id), expired) {
			spent = append(spent, appendPos(runPrefix(floorKeys, id), expired))
		}
		// Before the old floor there are only tombstones to wade through.
		change, err := s.index.edit(id, Stretch{expired, last}, func(e *entry) bool { return e.To > last })
		if err != nil {
			return err
		}
		changes = append(changes, change)
	}
	return s.save(r, append(changes, func(batch *pebble.Batch) {
		for _, key := range spent {
			_ = batch.Delete(key, nil)
		}
		for id, cuts := range floors {
			for _, floor := range cuts {
				encoded, _ := floor.AppendBinary(nil)
				_ = batch.Set(appendPos(runPrefix(floorKeys, id), floor.Pos), encoded, nil)
			}
			last, run := cuts[len(cuts)-1], r.run(id.Replica, id.Epoch)
			run.held.expire(last.Pos, last.Chain)
			run.filed.expire(last.Pos, last.Chain)
		}
	})...)
}

// bases returns the positions of a run after which later runs may begin, by
// their claims or by their records.
func (s *Store) bases(held Room, id RunID) (bases []history.Pos) {
	for _, later := range held.runs(id.Replica) {
		if later.Epoch > id.Epoch && len(later.Extents) > 0 {
			bases = append(bases, later.Extents[0].after())
		}
		if later.Claim != nil && s.options.ClaimBase != nil {
			if epoch, pos := s.options.ClaimBase(later.Claim); epoch == id.Epoch {
				bases = append(bases, pos)
			}
		}
	}
	return bases
}

// floor returns a run's last floor at or before pos, or the zero Checkpoint.
func (x index) floor(id RunID, pos history.Pos) (floor history.Checkpoint, err error) {
	walkErr := x.walk(walk{prefix: runPrefix(floorKeys, id), start: appendPos(nil, pos+1), backward: true}, func(_, value []byte) bool {
		err = floor.UnmarshalBinary(value)
		return false
	})
	return floor, errors.Join(err, walkErr)
}
