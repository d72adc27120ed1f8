package folder

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/pack"
)

// lockPatience covers a reader's glance at the lock, and a writer that was just killed.
const lockPatience = time.Second

// Writer is the one process that records to a folder. To its recorder it is a
// capture node, and answers the calls of package protocol.
type Writer struct {
	*Folder
	lock   *flock.Flock
	failed context.Context
	fail   context.CancelCauseFunc

	writing                         sync.Mutex
	blocks, catalogFile, statusFile *os.File
	status                          status
	issued                          map[uint64]time.Time // tokens that await their echo
	serial                          uint64
	decoder                         pack.Decoder
}

// OpenWriter opens a folder for recording, and creates it if need be.
func OpenWriter(ctx context.Context, dir string) (_ *Writer, err error) {
	if err := disk.MakeDir(disk.OS(), dir); err != nil {
		return nil, err
	}
	w := &Writer{lock: writerLock(dir), issued: map[uint64]time.Time{}}
	w.failed, w.fail = context.WithCancelCause(context.Background())
	defer func() {
		if err != nil {
			_ = w.release()
			err = fmt.Errorf("%s: %w", dir, err)
		}
	}()
	waiting, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	if _, err := w.lock.TryLockContext(waiting, 5*time.Millisecond); errors.Is(err, context.DeadlineExceeded) {
		return nil, ErrInUse
	} else if err != nil {
		return nil, err
	}
	fresh := unused(dir)
	for name, file := range map[string]**os.File{blocksFile: &w.blocks, catalogFile: &w.catalogFile, statusFile: &w.statusFile} {
		if *file, err = os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return nil, err
		}
	}
	if fresh {
		rand.Read(w.status.ID[:])
		if err := errors.Join(w.status.write(w.statusFile), w.statusFile.Sync(), disk.SyncDir(disk.OS(), dir)); err != nil {
			return nil, err
		}
	}
	if w.Folder, err = Open(dir); err != nil {
		return nil, err
	}
	return w, w.recover()
}

// recover cuts off the torn tail that a killed writer may have left.
func (w *Writer) recover() error {
	old, err := w.refresh()
	if err != nil {
		return err
	}
	if w.damaged {
		return fmt.Errorf("%w: record to a new folder", ErrDamaged)
	}
	// The vouches go on counting, so that a reader never sees an old one as new.
	w.status, w.serial = status{ID: old.ID, Catalog: w.catalogEnd, Vouched: old.Vouched}, old.Vouched
	if info, err := w.blocks.Stat(); err != nil {
		return err
	} else if info.Size() > w.catalog.blocksEnd {
		if err := w.blocks.Truncate(w.catalog.blocksEnd); err != nil {
			return err
		}
	}
	if err := errors.Join(w.catalogFile.Truncate(w.catalogEnd), w.catalogFile.Sync()); err != nil {
		return err
	}
	return w.status.write(w.statusFile)
}

// ID tells this folder from any other, wherever it is moved.
func (w *Writer) ID() string { return hex.EncodeToString(w.status.ID[:]) }

// Failed ends, with the cause, once the folder can't be written to. Trying
// again would prove nothing, since a failed sync may have dropped the data.
func (w *Writer) Failed() context.Context { return w.failed }

// commit makes blocks durable at the end of their file, and then the items that speak of them.
func (w *Writer) commit(blocks, items []byte) (err error) {
	if len(items) == 0 {
		return nil
	}
	defer func() {
		if err != nil {
			w.fail(err)
		}
	}()
	if len(blocks) > 0 {
		if err := writeDurably(w.blocks, blocks, w.catalog.blocksEnd); err != nil {
			return err
		}
	}
	framed := append(frame.Begin(nil), items...)
	frame.Seal(framed, w.status.Catalog, version)
	if err := writeDurably(w.catalogFile, framed, w.status.Catalog); err != nil {
		return err
	}
	w.status.Catalog += int64(len(framed))
	if err := w.status.write(w.statusFile); err != nil {
		return err
	}
	if _, err = w.refresh(); err == nil && w.damaged {
		return ErrDamaged
	}
	return err
}

func writeDurably(file *os.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// Close ends the writer's turn. Logs that were not closed become silent.
func (w *Writer) Close() error {
	w.writing.Lock()
	defer w.writing.Unlock()
	return errors.Join(w.statusFile.Sync(), w.release())
}

func (w *Writer) release() (err error) {
	for _, file := range []*os.File{w.blocks, w.catalogFile, w.statusFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return errors.Join(err, w.lock.Close())
}
