package store

import (
	"errors"
	"slices"

	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/frame"
)

// Drop forgets a room's records and marks, and its claims unless they are to
// be kept, if still approves of the room as it is. Nothing can change the room
// between that call and the drop. A crash soon afterwards may bring the room
// back, or some of it. A room that has lately imported short blocks stays, unless it is erased.
func (s *Store) Drop(name string, keepClaims bool, still func(Room) bool) (dropped bool, err error) {
	if err := s.calls.enter(); err != nil {
		return false, err
	}
	defer s.calls.leave()
	r, err := s.journal.lockSaved(name)
	if err != nil {
		return false, err
	}
	defer r.mu.Unlock()
	if s.log.imports.has(name) && !s.options.Erased(name) || !still(new(RoomMemory).summarize(r.runs)) {
		return false, nil
	}
	keys, waste := [][]byte{namedKey(index.PastKeys, name), namedKey(index.StubKeys, name)}, map[location]bool{}
	for _, kind := range []byte{index.ClaimKeys, index.LostKeys, index.EntryKeys, index.ValueKeys, index.FloorKeys, index.MarkKeys} {
		prefix := roomPrefix(kind, name)
		err := s.index.Walk(index.Range{Prefix: prefix}, func(key, value []byte) bool {
			if keys = append(keys, slices.Concat(prefix, key)); kind == index.EntryKeys {
				for _, e := range appendRow(nil, key, value) {
					waste[e.at] = true
				}
			}
			return true
		})
		if err != nil {
			return false, err
		}
	}
	var kept []run
	for _, old := range r.runs {
		if keepClaims && old.claim != nil {
			kept = append(kept, run{replica: old.replica, epoch: old.epoch, claim: old.claim})
		}
	}
	defer s.log.noteBypass()
	defer s.rooms.forget(r) // which also voids its drafts
	return true, errors.Join(s.noteWaste(waste), s.index.Write(func(batch index.Batch) {
		if len(kept) > 0 {
			batch.Set(namedKey(index.RoomKeys, name), appendRuns(nil, kept))
		} else {
			batch.Delete(namedKey(index.RoomKeys, name))
		}
		for _, key := range keys {
			batch.Delete(key)
		}
	}))
}

// Shed forgets those of a room's extents that are wholly in sound blocks, and that
// aren't needed. It is for a room that changes too often for Drop, and a crash may undo it too.
func (s *Store) Shed(name string, needless func(RunID, Stretch) bool) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	r, err := s.journal.lockSaved(name)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	if s.log.imports.has(name) {
		return nil
	}
	var changes []func(index.Batch)
	waste := map[location]bool{}
	for i := range r.runs {
		run := &r.runs[i]
		id, shed := RunID{name, run.replica, run.epoch}, Holding{}
		for _, e := range run.held.Extents {
			if len(run.filed.lacks(nil, e.From, e.To)) == 0 && needless(id, Stretch{From: e.From, To: e.To}) {
				shed.Extents = append(shed.Extents, e)
			}
		}
		if len(shed.Extents) == 0 {
			continue
		}
		change, err := editEntries(s.index, id, Stretch{From: shed.Extents[0].From, To: shed.last().To}, func(e *entry) bool {
			keep := shed.extentAt(e.To) == nil
			waste[e.at] = waste[e.at] || !keep
			return keep
		})
		if err != nil {
			return s.health.Fail(err) // earlier runs have changed in memory only
		}
		isShed := func(e Extent) bool { return shed.extentAt(e.To) != nil }
		run.held.Extents, run.filed.Extents = slices.DeleteFunc(run.held.Extents, isShed), slices.DeleteFunc(run.filed.Extents, isShed)
		changes = append(changes, change)
	}
	if len(changes) == 0 {
		return nil
	}
	defer s.log.noteBypass()
	return errors.Join(s.noteWaste(waste), s.journal.save(r, changes...))
}

// noteWaste counts blocks as waste in their files. That only tells reclaim where to look.
func (s *Store) noteWaste(blocks map[location]bool) (err error) {
	waste := map[fileID]int64{}
	for at, wasted := range blocks {
		if wasted {
			waste[at.file] += frame.HeadSize + int64(at.size)
		}
	}
	for id, bytes := range waste {
		err = errors.Join(err, s.shelf.update(id, func(f *blockFile) { f.waste += bytes }))
	}
	return err
}
