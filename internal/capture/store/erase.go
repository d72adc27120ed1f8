package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/frame"
)

// An erased room (Options.Erased) is neither shown nor written to, and Purge takes it off the disk.
// That doesn't go by the index alone, which knows nothing of the blocks of a room that was handed
// off, nor of those that a crash left unfiled. It reads every file, and writes over blocks in place.

// HoldsErased reports whether a write that was under way has put an erased room in the index.
func (s *Store) HoldsErased() bool {
	if s.calls.enter() != nil {
		return false
	}
	defer s.calls.leave()
	rooms := s.feed.residents()
	return slices.ContainsFunc(rooms, func(r *room) bool {
		if !s.options.Erased(r.name) {
			return false
		}
		listed, _ := s.index.Get(namedKey(index.RoomKeys, r.name)) // a later call will tell
		return listed != nil
	})
}

// Purge removes from the disk all that it has of the erased rooms. It reads at most bytesPerSecond, unless that is zero.
func (s *Store) Purge(ctx context.Context, bytesPerSecond int64) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.calls.closing, cancel)()
	defer context.AfterFunc(s.health.Context(), cancel)()
	if err := s.keepsakes.dropErased(); err != nil {
		return err
	}
	files, err := s.unlistErased(ctx)
	if err != nil {
		return err
	}
	if err := s.dropErasedChanges(); err != nil {
		return err
	}
	if err := s.shedLog(ctx); err != nil {
		return err
	}
	var unread error
	pace := pacer(ctx, bytesPerSecond)
	for _, f := range files {
		if err := s.blankFile(f.id, true, pace); ctx.Err() != nil {
			return errors.Join(s.Err(), ctx.Err())
		} else if unread == nil {
			unread = err // the other files are still done
		}
	}
	if unread == nil {
		s.damage.awaitedRepair.Store(0)
	}
	return errors.Join(unread, s.compactIndex(ctx))
}

// unlistErased takes the erased rooms out of the index, and returns the files that may hold their blocks.
// Later merges copy none of those, since they go by the index.
func (s *Store) unlistErased(ctx context.Context) (files []blockFile, _ error) {
	defer s.merger.pause()()
	// The second flush is for the writes that were under way at the first.
	for flushes, dropped := 0, true; dropped || flushes < 2; flushes++ {
		err := s.flush(ctx)
		if err == nil {
			files, err = s.finishFiles(ctx)
		}
		if err == nil {
			dropped, err = s.dropErased()
		}
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// shedLog returns once the write-ahead log has none of the files that it has now.
func (s *Store) shedLog(ctx context.Context) error {
	err := s.log.shed()
	for ; err == nil; err = wait.For(ctx, regroupEvery) { // a write that was under way may still need one
		if err := s.flush(ctx); err != nil || !s.log.wal.Shedding() {
			return err
		}
	}
	return err
}

// BlankErased is as much of Purge as takes no room, for a store that a full disk has failed. It leaves the index and the write-ahead log.
func (s *Store) BlankErased(ctx context.Context, bytesPerSecond int64) (err error) {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	defer s.merger.pause()()
	pace := pacer(ctx, bytesPerSecond)
	for _, f := range s.shelf.list() {
		err = cmp.Or(err, s.blankFile(f.id, false, pace)) // the other files are still done
	}
	return err
}

// finishFiles lists the block files, once none of them takes more and the index has heard of all their blocks.
func (s *Store) finishFiles(ctx context.Context) ([]blockFile, error) {
	files := s.shelf.list()
	for _, f := range files {
		for !s.shelf.finish(&f) {
			if err := wait.For(ctx, regroupEvery); err != nil {
				return nil, err
			}
		}
	}
	return files, s.health.Fail(s.shelf.sync())
}

// dropErased reports whether the index had any.
func (s *Store) dropErased() (bool, error) {
	erased := map[string]bool{}
	for _, kind := range []byte{index.RoomKeys, index.StubKeys, index.MarkKeys} { // marks may come before any record
		err := s.list(index.Range{Prefix: []byte{kind}}, func(key, _ []byte) bool {
			if in := field.NewReader(key); kind == index.MarkKeys {
				key = in.Bytes()
			}
			if s.options.Erased(string(key)) {
				erased[string(key)] = true
			}
			return true
		})
		if err != nil {
			return false, err
		}
	}
	for room := range erased {
		if _, err := s.Drop(room, false, func(Room) bool { return true }); err != nil {
			return false, err
		}
	}
	return len(erased) > 0, nil
}

// gap is bytes of a file in which a scan has found no sound frame.
type gap struct{ from, end int64 }

// blankFile writes zeros over the erased rooms' blocks, and if asked over torn and rotten ones, which may be anyone's.
// It writes blanks again too, since after a failed sync they read back and yet aren't on the disk.
func (s *Store) blankFile(id fileID, unsound bool, pace func(int) error) (err error) {
	file, err := s.shelf.openToChange(id)
	if file == nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var gaps []gap
	content, next := disk.Salvage{File: file}, int64(0)
	reach := func(offset int64) {
		if unsound && next < offset {
			gaps = append(gaps, gap{next, offset})
		}
	}
	for found, err := range frame.Scan(&content, 0, info.Size()) {
		if err == nil && (isBlank(found.Payload) || s.options.Erased(block.RoomOf(found.Payload[1:]))) {
			err = writeBlank(file, location{id, found.Offset, len(found.Payload)})
		}
		if err = errors.Join(err, pace(len(found.Payload))); err != nil {
			return err
		}
		reach(found.Offset)
		next = found.End()
	}
	if reach(info.Size()); unsound && content.Lost {
		gaps, err = s.spareNeeded(id, gaps, pace)
	}
	for _, g := range gaps {
		// Whole sectors at a time, since writing part of a bad one would have to read it.
		for at := g.from; at < g.end && err == nil; at += writeBytes - at%writeBytes {
			_, err = file.WriteAt(make([]byte, min(g.end-at, writeBytes-at%writeBytes)), at)
		}
	}
	return errors.Join(err, file.SyncData())
}

// repairPatience is how long an erasure waits for repair to replace blocks that can't be read. It can then write
// over whole bad sectors. But no peer may have them, and after that it writes around them.
const repairPatience = 30 * time.Second

// spareNeeded is for a file that can't be read, perhaps only for now. It returns the gaps, less the blocks that other rooms need.
func (s *Store) spareNeeded(id fileID, gaps []gap, pace func(int) error) ([]gap, error) {
	if _, err := s.checkEntries(map[fileID]int64{id: 0}, pace); err != nil {
		return nil, err
	}
	spare := func(at location) {
		from, end := at.offset, at.offset+frame.HeadSize+int64(at.size)
		if i := slices.IndexFunc(gaps, func(g gap) bool { return at.file == id && g.from <= from && from < g.end }); i >= 0 {
			gaps = slices.Replace(gaps, i, i+1, gap{gaps[i].from, from}, gap{end, gaps[i].end})
		}
	}
	s.damage.awaitedRepair.CompareAndSwap(0, int64(s.clock.uptime())+1)
	patient, waits := s.clock.uptime()-time.Duration(s.damage.awaitedRepair.Load()) < repairPatience, false
	err := s.list(index.Range{Prefix: []byte{index.RoomKeys}}, func(name, _ []byte) bool {
		runs, _, err := loadRuns(s.index, string(name))
		waits = err != nil || slices.ContainsFunc(runs, func(r run) bool {
			if len(r.held.Damaged) == 0 {
				return false
			} else if patient {
				return true
			}
			all, err := s.placeDamage(RunID{string(name), r.replica, r.epoch}, &r.held, spare)
			return !all || err != nil
		})
		return !waits
	})
	if waits {
		err = fmt.Errorf("part of %s can't be read, and repair has yet to replace it", s.shelf.path(id))
	}
	if err = errors.Join(err, s.journal.saveRooms()); err != nil {
		return nil, err
	}
	err = s.listRows(nil, func(_ RunID, row []entry) bool {
		for _, e := range row {
			spare(e.at)
		}
		return true
	})
	return gaps, err
}

// placeDamage visits the blocks in which a run's damaged ranges lay, and reports whether it knows of them all.
func (s *Store) placeDamage(id RunID, held *Holding, visit func(location)) (all bool, _ error) {
	unplaced := held.Damaged.Without(history.Between(1, held.Lapsed))
	err := s.index.Walk(index.Range{Prefix: runPrefix(index.LostKeys, id)}, func(key, value []byte) bool {
		at, first := field.NewReader(key[8:]), field.NewReader(value)
		lost := history.Between(history.Pos(first.Uint()), history.Pos(binary.BigEndian.Uint64(key)))
		if len(lost.Intersect(held.Damaged)) > 0 {
			visit(readLocation(&at))
			unplaced = unplaced.Without(lost)
		}
		return true
	})
	return len(unplaced) == 0, err
}

// compactIndex returns once no table holds a value that has been deleted, and all deletions of files are durable.
func (s *Store) compactIndex(ctx context.Context) error {
	if err := s.index.Compact(ctx); err != nil {
		return err
	}
	var err error
	for _, dir := range []string{indexDir, walDir, blockDir} {
		err = errors.Join(err, disk.SyncDir(s.options.FS, s.path(dir)))
	}
	return err
}
