package store

import (
	"cmp"
	"errors"
	"math"
	"os"
	"slices"

	"example.com/splitpoint/internal/base/disk"
)

// settleMerges deals at a start with what merges have left. It needs the files' lengths to have been checked.
func (s *Store) settleMerges() {
	fs, files := s.options.FS, s.shelf.list()
	if _, err := fs.Stat(s.shelf.unfinishedPath()); !errors.Is(err, os.ErrNotExist) {
		_ = s.health.Fail(fs.Remove(s.shelf.unfinishedPath())) // or an erasure would miss what it holds
	}
	// An index that has gone back in time misses a merge's sources, and doesn't know the file that has their records.
	// A copy of a running node's folder can have it the other way round.
	missesFiles := slices.ContainsFunc(files, func(f blockFile) bool { return f.short > 0 && f.waste < f.size })
	for _, f := range files {
		var err error
		switch {
		case s.Err() != nil:
			return
		case f.durable > 0:
			if f.short == f.durable && f.waste >= f.size { // a source that was deleted just before a crash
				err = s.health.Fail(s.shelf.remove(f))
			}
		case missesFiles:
			err = s.mendFromUnknown(f)
		case f.series != 0: // it was expected, and no entry points at it
			err = s.health.Fail(s.shelf.remove(f))
		}
		if err != nil {
			s.options.Logger.Warn("can't settle a file that the index doesn't know", "file", f.id, "error", err)
		}
	}
}

// mendFromUnknown tells the index a file's length before any entry points at it.
func (s *Store) mendFromUnknown(f blockFile) error {
	size, err := s.shelf.syncFound(f)
	if err = errors.Join(err, disk.SyncDir(s.options.FS, s.path(blockDir))); err != nil {
		return err
	}
	if err := s.shelf.update(f.id, func(f *blockFile) { f.durable = size }); err != nil {
		return err
	}
	waits := false // for what some of its blocks rest on
	unread, err := s.shelf.scan(f.id, 0, size, func(at location, b Block) error {
		if err := s.mendFrom(at, b); !errors.Is(err, errUnspelled) {
			return err
		}
		waits = true
		return nil
	})
	if unread > 0 || waits {
		err = errors.Join(err, s.leaveToScrub(f.id))
	}
	return err
}

// orderToAdopt finds the files' series, and puts each period's merged files last, the newest first. The first block
// that is met of a position gets its entry, and a label doesn't show that its block has rotted and been copied again.
func (sh *shelf) orderToAdopt(files []blockFile) {
	var h hand
	defer h.close()
	for i := range files {
		if f := &files[i]; f.durable == 0 {
			f.series = sh.findOwnIndex(&h, f.id).series
		}
	}
	slices.SortStableFunc(files, func(a, b blockFile) int {
		return cmp.Or(cmp.Compare(a.id.period, b.id.period), cmp.Compare(cmp.Or(b.series, math.MaxUint64), cmp.Or(a.series, math.MaxUint64)))
	})
}

// adoptFile files the blocks that lie past what the index knew of a file, and returns its size.
// Of a merged file it reads only the labels, if those are sound.
func (s *Store) adoptFile(f blockFile) (size int64, err error) {
	if f.series != 0 && f.durable == 0 {
		if labelled, whole := s.shelf.labels(f.id); whole { // it was synced before it got its name
			size, err = s.shelf.length(f.id)
			return size, errors.Join(err, disk.SyncDir(s.options.FS, s.path(blockDir)), s.journal.fileByRoom(labelled))
		}
	}
	if size, err = s.shelf.syncFound(f); err == nil {
		_, err = s.shelf.scan(f.id, f.durable, size, s.journal.adopt)
	}
	return size, err
}
