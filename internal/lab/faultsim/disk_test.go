package faultsim

import (
	"io"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

const (
	dataDir  = "data"
	wearFile = dataDir + ".wear" // which a node keeps beside its data
)

// drive is a machine's disk with its page cache. It outlives the processes that mount it.
type drive struct {
	mu     sync.Mutex
	random *rand.Rand
	fs     *vfs.MemFS
	lying  bool // syncs do nothing
	tight  bool // a fifth is free
	ailments

	// After a failed fsync Linux takes the pages for clean: they read back, and
	// later syncs succeed, but they never reach the disk.
	unwritten []extent
	// Bad sectors fail every read, until they are written again or their file is deleted.
	unreadable []extent

	fuse int    // so many changes from now,
	blow func() // this is called in the midst of one

	stutter int // so many more calls fail in this hiccup

	beginsMerge func() // if set, it is called as a merge creates its file
}

// ailments add up, as faults overlap.
type ailments struct {
	slowness  time.Duration // the most that a sync of records takes, beyond the usual
	hanging   int           // syncs of records don't return
	full      int           // writes fail
	brimming  int           // the same, but for the note of floors, for which deleting a file makes room
	crowded   int           // the disk reports no free space
	badSyncs  int           // half of the syncs fail
	badAccess int           // a fifth of the reads and writes fail
	hiccups   int           // block files can't be opened or read, for a few calls in a row
}

type extent struct {
	name     string
	from, to int
}

func (e extent) overlaps(other extent) bool {
	return e.name == other.name && e.from < other.to && other.from < e.to
}

func (d *drive) change(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// stutters reports whether a call that opens or reads a file meets a hiccup.
func (d *drive) stutters(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hiccups == 0 || path.Ext(name) != ".blocks" {
		return false
	}
	if d.stutter > 0 {
		d.stutter--
	} else if d.random.IntN(3) == 0 {
		d.stutter = oneOf(d.random, 1, 2, 4, 10)
	}
	return d.stutter > 0
}

// afterPowerCut returns what the disk would hold, with a share of the unsynced pages.
func (d *drive) afterPowerCut(percent int) *vfs.MemFS {
	d.mu.Lock()
	defer d.mu.Unlock()
	fs := d.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: d.random})
	for _, e := range d.unwritten {
		edit(fs, e.name, func(b []byte) { clear(b[min(e.from, len(b)):min(e.to, len(b))]) })
	}
	return fs
}

// swap puts another disk in. No live process may have the old one mounted.
func (d *drive) swap(fs *vfs.MemFS) { d.change(func() { d.fs, d.unwritten = fs, nil }) }

// edit changes a file's bytes durably, if there is such a file.
func edit(fs *vfs.MemFS, name string, change func([]byte)) {
	if _, err := fs.Stat(name); err != nil {
		return
	}
	f := Must(fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
	defer f.Close()
	content, _ := io.ReadAll(f) // memory doesn't fail
	change(content)
	Must(f.WriteAt(content, 0))
	Check(f.Sync())
}

// rot flips a bit in one of the files of a folder, and returns its name.
func (d *drive) rot(random *rand.Rand, folder string) (name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	names, _ := d.fs.List(path.Join(dataDir, folder)) // it may not be there yet
	if slices.Sort(names); len(names) == 0 {
		return "nothing"
	}
	name = path.Join(dataDir, folder, oneOf(random, names...))
	edit(d.fs, name, func(b []byte) {
		if len(b) > 0 {
			b[random.IntN(len(b))] ^= 1 << random.IntN(8)
		}
	})
	return name
}

// spoil makes a sector unreadable, in any file of the data folder.
func (d *drive) spoil(random *rand.Rand) extent {
	const sector = 512
	d.mu.Lock()
	defer d.mu.Unlock()
	files := filesUnder(d.fs, dataDir)
	if len(files) == 0 {
		return extent{}
	}
	bad := oneOf(random, files...)
	bad.from = random.IntN(bad.to) / sector * sector
	bad.to = min(bad.to, bad.from+sector)
	d.unreadable = append(d.unreadable, bad)
	return bad
}

// filesUnder lists the files that hold anything, in order.
func filesUnder(fs *vfs.MemFS, name string) (files []extent) {
	if info, err := fs.Stat(name); err != nil || (!info.IsDir() && info.Size() == 0) {
		return nil
	} else if !info.IsDir() {
		return []extent{{name, 0, int(info.Size())}}
	}
	for _, child := range slices.Sorted(slices.Values(Must(fs.List(name)))) {
		files = append(files, filesUnder(fs, path.Join(name, child))...)
	}
	return files
}

// remap forgets bad sectors, of one file or of all in a folder. It needs d.mu.
func (d *drive) remap(name string) {
	d.unreadable = slices.DeleteFunc(d.unreadable, func(e extent) bool { return strings.HasPrefix(e.name+"/", name+"/") })
}

// mount is a drive as one process sees it. Once that is dead, nothing gets through.
type mount struct {
	*vfs.MemFS
	drive *drive
	owner *process
}

func (d *drive) mount(p *process) *mount {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &mount{d.fs, d, p}
}

// alter makes a change, unless the disk refuses it. A torn one is to be done in part.
func (m *mount) alter(needsRoom bool, do func(torn bool) error) error {
	d := m.drive
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case m.owner.dead.Load():
		return syscall.EIO
	case d.blow != nil && d.fuse == 0:
		_ = do(true)
		d.blow()
		d.blow = nil
		return syscall.EIO
	case needsRoom && d.full+d.brimming > 0:
		_ = do(true)
		return syscall.ENOSPC
	case d.badAccess > 0 && d.random.IntN(5) == 0:
		_ = do(true)
		return syscall.EIO
	}
	d.fuse--
	return do(false)
}

// needsRoom reports whether a write to a file fails while the disk is full or brimming.
func (d *drive) needsRoom(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.full > 0 || name != dataDir+"/floors.new"
}

// atomically is alter for a change that can't be torn.
func (m *mount) atomically(needsRoom bool, do func() error) error {
	return m.alter(needsRoom, func(torn bool) error {
		if torn {
			return nil
		}
		return do()
	})
}

func (m *mount) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, mount: m, name: name}, nil
}

func (m *mount) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	err = m.atomically(m.drive.needsRoom(name), func() error {
		m.drive.unwritten = slices.DeleteFunc(m.drive.unwritten, func(e extent) bool { return e.name == name })
		m.drive.remap(name)
		if name == mergingFile && m.drive.beginsMerge != nil {
			m.drive.beginsMerge()
		}
		f, err = m.MemFS.Create(name, category)
		return err
	})
	return m.wrap(name, f, err)
}

func (m *mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (f vfs.File, err error) {
	err = m.atomically(false, func() error { f, err = m.MemFS.OpenReadWrite(name, category); return err })
	return m.wrap(name, f, err)
}

func (m *mount) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if m.drive.stutters(name) {
		return nil, syscall.EIO
	}
	f, err := m.MemFS.Open(name)
	return m.wrap(name, f, err)
}

func (m *mount) OpenDir(name string) (vfs.File, error) { return m.Open(name) }

func (m *mount) Remove(name string) error {
	return m.atomically(false, func() error { m.drive.remap(name); return m.MemFS.Remove(name) })
}

func (m *mount) RemoveAll(name string) error {
	return m.atomically(false, func() error { m.drive.remap(name); return m.MemFS.RemoveAll(name) })
}

func (m *mount) Rename(from, to string) error {
	return m.atomically(false, func() error {
		m.drive.remap(to)
		for i, e := range m.drive.unreadable {
			if strings.HasPrefix(e.name+"/", from+"/") {
				m.drive.unreadable[i].name = to + e.name[len(from):]
			}
		}
		return m.MemFS.Rename(from, to)
	})
}

func (m *mount) MkdirAll(name string, mode os.FileMode) error {
	return m.atomically(false, func() error { return m.MemFS.MkdirAll(name, mode) })
}

// Lock does nothing, so that a killed process holds no lock while it is cleared away.
func (m *mount) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}
	m.drive.change(func() {
		if m.drive.full+m.drive.brimming+m.drive.crowded > 0 {
			usage.AvailBytes = 0
		} else if m.drive.tight {
			usage.AvailBytes = usage.TotalBytes / 5
		}
	})
	return usage, nil
}

type file struct {
	vfs.File
	mount           *mount
	name            string
	written, synced int
	read            int
	rewritten       extent
}

func (f *file) write(b []byte, do func([]byte) (int, error)) (n int, err error) {
	err = f.mount.alter(f.mount.drive.needsRoom(f.name), func(torn bool) error {
		if torn {
			b = b[:f.mount.drive.random.IntN(len(b)+1)]
		}
		n, err = do(b)
		return err
	})
	return n, err
}

func (f *file) Write(b []byte) (int, error) {
	return f.write(b, func(b []byte) (int, error) {
		f.overwrite(extent{f.name, f.written, f.written + len(b)})
		f.written += len(b)
		return f.File.Write(b)
	})
}

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	return f.write(b, func(b []byte) (int, error) {
		f.rewritten = extent{f.name, int(offset), int(offset) + len(b)}
		f.overwrite(f.rewritten)
		return f.File.WriteAt(b, offset)
	})
}

// overwrite mends the bad sectors that a write covers. It needs drive.mu.
func (f *file) overwrite(written extent) {
	f.mount.drive.unreadable = slices.DeleteFunc(f.mount.drive.unreadable, written.overlaps)
}

// readable returns how many of so many bytes come before a bad sector.
func (f *file) readable(offset, bytes int) int {
	d := f.mount.drive
	d.change(func() {
		for _, bad := range d.unreadable {
			if bad.overlaps(extent{f.name, offset, offset + bytes}) {
				bytes = max(bad.from-offset, 0)
			}
		}
	})
	return bytes
}

func (f *file) Read(b []byte) (int, error) {
	good := f.readable(f.read, len(b))
	if good == 0 && len(b) > 0 {
		return 0, syscall.EIO
	}
	n, err := f.File.Read(b[:good])
	f.read += n
	return n, err
}

func (f *file) ReadAt(b []byte, offset int64) (int, error) {
	d, bad := f.mount.drive, false
	if d.change(func() { bad = d.badAccess > 0 && d.random.IntN(5) == 0 }); bad || d.stutters(f.name) {
		return 0, syscall.EIO
	}
	if good := f.readable(int(offset), len(b)); good < len(b) {
		n, _ := f.File.ReadAt(b[:good], offset) // the bad sector's error comes first
		return n, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

// SyncData takes time only for records. The fake clock stands still while anyone
// waits for a mutex, and the index is written with some held.
func (f *file) SyncData() error {
	for d, waiting := f.mount.drive, path.Ext(f.name) == ".wal" || path.Ext(f.name) == ".blocks"; waiting; {
		var takes time.Duration
		d.change(func() {
			waiting = d.hanging > 0 && !f.mount.owner.dead.Load()
			if takes = between(d.random, time.Millisecond, 5*time.Millisecond+d.slowness); waiting {
				takes = 200 * time.Millisecond
			}
		})
		time.Sleep(takes)
	}
	return f.Sync()
}

func (f *file) Sync() error {
	d := f.mount.drive
	return f.mount.atomically(false, func() error {
		dirty := extent{f.name, f.synced, f.written}
		switch f.synced = f.written; {
		case d.badSyncs > 0 && d.random.IntN(2) == 0:
			if dirty.from < dirty.to {
				d.unwritten = append(d.unwritten, dirty)
			}
			return syscall.EIO
		case d.lying:
			return nil
		}
		d.unwritten = slices.DeleteFunc(d.unwritten, func(e extent) bool {
			return e.name == f.name && f.rewritten.from <= e.from && e.to <= f.rewritten.to
		})
		return f.File.Sync()
	})
}
