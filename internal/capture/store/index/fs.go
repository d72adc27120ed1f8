package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/base/disk"
)

// guardedFS shields Pebble from a bad disk, on which it retries a flush at once
// and for ever, and panics if it can't sync a folder. Once the store has failed
// no change reaches the disk, which is left as after a crash.
//
// A running store parks Pebble's background work. But pebble.Open waits for a
// flush, so it is told that all went well, and the store closes it unused.
type guardedFS struct {
	disk.FS
	index *Index
	// truthful is for a compaction, which is told of a failure also during pebble.Open.
	// Otherwise its table, which doesn't exist, would take the place of sound ones.
	truthful bool
	// shielded is for the manifest and its marker, whose making and writes never seem to fail. Pebble has by then
	// renumbered its tables for the new version, and doesn't undo that. The store learns of the failure from its health.
	shielded bool
}

// compacting is Pebble's category for the tables that a compaction writes.
const compacting vfs.DiskWriteCategory = "pebble-compaction"

// change makes a change to the disk, unless the store has failed.
func (x guardedFS) change(do func() error) error {
	err := x.index.health.Err()
	if err == nil {
		err = x.index.health.Fail(do())
	}
	if !x.index.opened.Load() && !x.truthful || x.shielded {
		return nil
	}
	return err
}

// park holds up Pebble's background work from the store's failure until the index is closed.
func (x guardedFS) park() error {
	err := x.index.health.Err()
	if err == nil || !x.index.opened.Load() {
		return nil
	}
	<-x.index.closing
	return err
}

// GetDiskUsage ends every compaction, also one that failed to read and so created nothing.
func (x guardedFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	if err := x.park(); err != nil {
		return vfs.DiskUsage{}, err
	}
	return x.FS.GetDiskUsage(name)
}

func (x guardedFS) Create(name string, category vfs.DiskWriteCategory) (disk.File, error) {
	if category == compacting {
		if err := x.index.awaitBooking(); err != nil {
			return nil, err
		}
	}
	isMarker := strings.HasPrefix(x.PathBase(name), "marker.")
	x.truthful, x.shielded = category == compacting, isMarker || strings.HasPrefix(x.PathBase(name), "MANIFEST-")
	if !x.shielded {
		if err := x.park(); err != nil {
			return nil, err
		}
	}
	created := vfs.NewMemFile(nil)
	err := x.change(func() error {
		// A marker names a file that Pebble has just made, and must not outlast it in a power cut.
		if isMarker {
			if err := disk.SyncDir(x.FS, x.PathDir(name)); err != nil {
				return err
			}
		}
		file, err := x.FS.Create(name, category)
		if err == nil && strings.HasSuffix(name, ".sst") {
			created = newBufferedTable(file)
		} else if err == nil {
			created = file
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return guardedFile{created, x}, nil
}

// Open looks at a table's version, which has no checksum. Pebble panics if rot has made it a later one.
func (x guardedFS) Open(name string, options ...vfs.OpenOption) (disk.File, error) {
	file, err := x.FS.Open(name, options...)
	if err != nil {
		return nil, x.checkRead(err)
	}
	if file = (guardedFile{file, x}); !strings.HasSuffix(name, ".sst") {
		return file, nil
	}
	var end [12]byte // the version, and a magic number
	info, err := file.Stat()
	if err == nil && info.Size() >= int64(len(end)) {
		_, err = file.ReadAt(end[:], info.Size()-int64(len(end)))
	}
	if _, newest := pebbleFormat.MaxTableFormat().AsTuple(); err == nil && binary.LittleEndian.Uint32(end[:]) > newest {
		err = fmt.Errorf("the version of %s: %w", name, pebble.ErrCorruption)
		x.index.Condemn(err)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkRead casts doubt on an index that the disk can't read.
func (x guardedFS) checkRead(err error) error {
	if !disk.Unreadable(err) {
		return err
	}
	x.index.Condemn(err)
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func (x guardedFS) OpenDir(name string) (disk.File, error) {
	folder, err := x.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFolder{folder, x}, nil
}

func (x guardedFS) Remove(name string) error {
	if x.index.health.Err() != nil {
		return nil //nolint:nilerr // a failed store's files are kept, and Pebble need not know
	}
	return x.FS.Remove(name)
}

func (x guardedFS) Rename(from, to string) error {
	return x.change(func() error { return x.FS.Rename(from, to) })
}

type guardedFile struct {
	disk.File
	fs guardedFS
}

func (f guardedFile) Read(b []byte) (int, error) {
	n, err := f.File.Read(b)
	return n, f.fs.checkRead(err)
}

func (f guardedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return n, f.fs.checkRead(err)
}

func (f guardedFile) Write(b []byte) (n int, err error) {
	if err := f.fs.change(func() error { _, err := f.File.Write(b); return err }); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (f guardedFile) Sync() error     { return f.fs.change(f.File.Sync) }
func (f guardedFile) SyncData() error { return f.fs.change(f.File.SyncData) }

type guardedFolder guardedFile

func (f guardedFolder) Sync() error {
	_ = f.fs.change(f.File.Sync) // the next change gets the error
	return nil
}
