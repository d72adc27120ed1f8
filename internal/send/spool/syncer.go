package spool

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"
)

// longestResync is the most time between two tries after a failed fsync, each of which writes the whole file.
const longestResync = 30 * time.Second

// Sync has what the file holds by now outlast a power cut. It doesn't wait for that.
func (s *Spool) Sync() {
	select {
	case s.spiller.syncs <- struct{}{}:
	default:
	}
}

// keepSynced is apart from run, which a slow fsync must not hold up.
//
// Linux tells of a failed fsync once, and takes its pages for clean, so that no later one writes them.
// The failure therefore stands until all pages have been written again, and synced.
func (sp *spiller) keepSynced() {
	for {
		select {
		case <-sp.syncs:
		case <-sp.stopping:
			return
		}
		for err, pause := sp.sync(), retryEvery; err != nil; pause = min(2*pause, longestResync) {
			sp.unsynced.Store(new(diskFailure(err)))
			select {
			case <-time.After(pause):
			case <-sp.stopping:
				return
			}
			err = sp.syncAnew()
		}
		sp.unsynced.Store(nil)
	}
}

func (sp *spiller) sync() error {
	if err := errors.Join(sp.file.Sync(), sp.syncFolder()); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

func (sp *spiller) syncAnew() error {
	rewritten := make(chan error, 1)
	select {
	case sp.rewrites <- rewritten:
	case <-sp.stopping:
		return nil
	}
	if err := <-rewritten; err != nil {
		return err
	}
	return sp.sync()
}

// rewrite writes all of the file again: memory from memory, and what was moved from the file itself. If the
// kernel has dropped some of that, it is lost as on a damaged disk. Only run calls it.
func (sp *spiller) rewrite() error {
	sp.mu.Lock()
	inMemory, moved := sp.segment.used()/chunkPages, sp.diskChunks
	sp.mu.Unlock()
	for i := range inMemory {
		sp.dirty[i].Store(^uint64(0))
	}
	if _, err := sp.mirror(); err != nil {
		return err
	}
	chunk := make([]byte, chunkPages*pageBytes)
	for i := range moved {
		offset := movedChunk(i).fileOffset()
		n, err := sp.file.ReadAt(chunk, offset)
		if err == nil || errors.Is(err, io.EOF) {
			_, err = sp.file.WriteAt(chunk[:n], offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Spool) syncFolder() error {
	folder, err := os.Open(filepath.Dir(s.path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
