package store

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/disk"
)

// indexFS keeps Pebble, which retries a failed flush at once and for ever, from
// spinning on a bad disk.
//
// A running store parks the flush. But pebble.Open waits for one, and panics at
// some failed syncs. So until it returns, the first write that fails is the last
// to reach the disk, as in a crash: Pebble is told that all went well, and the
// store closes it unused.
type indexFS struct {
	disk.FS
	store *Store
}

// change makes a change to the disk, unless it is to be left out.
func (x indexFS) change(do func() error) error {
	if x.store.opened.Load() {
		return do()
	}
	if x.store.Err() == nil {
		_ = x.store.fail(do())
	}
	return nil
}

// park holds up Pebble's background work from the store's failure until it stops.
func (x indexFS) park() error {
	err := x.store.Err()
	if err == nil || !x.store.opened.Load() {
		return nil
	}
	<-x.store.stopped.Done()
	return err
}

// GetDiskUsage ends every compaction, also one that failed to read and so created nothing.
func (x indexFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	if err := x.park(); err != nil {
		return vfs.DiskUsage{}, err
	}
	return x.FS.GetDiskUsage(name)
}

func (x indexFS) Create(name string, category vfs.DiskWriteCategory) (disk.File, error) {
	if err := x.park(); err != nil {
		return nil, err
	}
	created := vfs.NewMemFile(nil)
	err := x.change(func() error {
		// A marker names a file that Pebble has just made, and must not outlast it in a power cut.
		if strings.HasPrefix(x.PathBase(name), "marker.") {
			if err := disk.SyncDir(x.FS, x.PathDir(name)); err != nil {
				return err
			}
		}
		file, err := x.FS.Create(name, category)
		if err == nil {
			created = file
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return indexFile{created, x}, nil
}

func (x indexFS) OpenDir(name string) (disk.File, error) {
	folder, err := x.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return indexFile{folder, x}, nil
}

func (x indexFS) Remove(name string) error {
	if x.store.Err() != nil && !x.store.opened.Load() {
		return nil
	}
	return x.FS.Remove(name)
}

func (x indexFS) Rename(from, to string) error {
	return x.change(func() error { return x.FS.Rename(from, to) })
}

type indexFile struct {
	disk.File
	fs indexFS
}

func (f indexFile) Write(b []byte) (n int, err error) {
	if f.fs.store.opened.Load() {
		return f.File.Write(b)
	}
	return len(b), f.fs.change(func() error { _, err := f.File.Write(b); return err })
}

func (f indexFile) Sync() error     { return f.fs.change(f.File.Sync) }
func (f indexFile) SyncData() error { return f.fs.change(f.File.SyncData) }
