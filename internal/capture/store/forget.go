package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Forget drops those of a log's runs that are spent, with their claims and
// checkpoints. It spares the newest and any that still hold records. A crash
// soon afterwards may bring them back.
func (s *Store) Forget(room, replica string, spent func(epoch uint64) bool) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	r, err := s.lock(room)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	var gone []run
	for i := len(r.runs) - 1; i >= 0; i-- {
		if old := r.runs[i]; old.replica == replica && !r.isNewest(i) && len(old.held.Extents) == 0 && spent(old.epoch) {
			gone, r.runs = append(gone, old), slices.Delete(r.runs, i, i+1)
		}
	}
	if len(gone) == 0 {
		return nil
	}
	defer s.unflushed.Store(true)
	r.past = 0 // so that save writes what is left of them
	return s.save(r, func(batch *pebble.Batch) {
		_ = batch.Delete(namedKey(pastKeys, room), nil)
		for _, old := range gone {
			if prefix := runPrefix(floorKeys, RunID{room, replica, old.epoch}); old.held.Expired > 0 {
				// One key at a time, since range tombstones slow every read until they are compacted.
				_ = s.index.walk(walk{prefix: prefix}, func(pos, _ []byte) bool { // one that is missed only takes space
					return batch.Delete(slices.Concat(prefix, pos), nil) == nil
				})
			}
		}
	})
}
