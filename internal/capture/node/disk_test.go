package node_test

import (
	"errors"
	"io"
	"math"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "example.com/splitpoint/internal/base/expect"
)

// files lists those under a folder that hold anything.
func files(fs vfs.FS, dir string) (paths []string) {
	for _, name := range Must(fs.List(dir)) {
		if info := Must(fs.Stat(path.Join(dir, name))); info.IsDir() {
			paths = append(paths, files(fs, path.Join(dir, name))...)
		} else if info.Size() > 0 {
			paths = append(paths, path.Join(dir, name))
		}
	}
	return paths
}

// unreadable is a disk on which one file has a bad sector, or can't even be opened, until it is made anew.
type unreadable struct {
	vfs.FS
	name string
	at   int64 // -1 for all of it
}

func (u *unreadable) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if name == u.name {
		u.at = 1 << 60
	}
	return u.FS.Create(name, category)
}

func (u *unreadable) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := u.FS.Open(name, options...)
	if err == nil && name == u.name && u.at < 0 {
		return nil, errors.Join(syscall.EIO, file.Close())
	}
	return u.spoil(name, file, err)
}

func (u *unreadable) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := u.FS.OpenReadWrite(name, category, options...)
	return u.spoil(name, file, err)
}

func (u *unreadable) spoil(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || name != u.name {
		return file, err
	}
	return &badSector{File: file, at: u.at}, nil
}

type badSector struct {
	vfs.File
	at, next int64
}

func (f *badSector) ReadAt(b []byte, offset int64) (int, error) {
	if f.at < 0 || (offset <= f.at && f.at < offset+int64(len(b))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func (f *badSector) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.next)
	if f.next += int64(n); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

// recordOldAndNew leaves records of room r that have long been at rest, and others that have just come.
func (r *rig) recordOldAndNew() {
	r.record("r", 1, 3000, "x")
	time.Sleep(3 * time.Minute)
	r.cut("n2", "*")
	r.record("r", 3001, 3010, "y")
}

func TestANodeStartsWhateverItCannotRead(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordOldAndNew()
		r.kill(r.names()...)
		r.heal()
		images := map[string]*vfs.MemFS{}
		for name, h := range r.hosts {
			images[name] = h.fs
		}
		h := r.hosts["n0"]
		for _, file := range files(h.fs, "") {
			size := Must(images["n0"].Stat(file)).Size()
			for _, at := range []int64{-1, 0, size - 1} {
				r.Logf("byte %d of %s", at, file)
				for name, image := range images {
					r.hosts[name].fs = image.CrashClone(vfs.CrashCloneCfg{})
				}
				h.wrap = func(fs vfs.FS) vfs.FS { return &unreadable{fs, file, at} }
				r.start("n0", "n2")
				time.Sleep(2 * time.Second)
				if strings.HasSuffix(file, ".wal") { // or it is still whole
					r.expectOneOf("r", "x1-3000 y3001-3010 closed", "unavailable")
				}
				r.start("n1")
				r.reopenIfAsked("n0")
				r.awaitWhole()
				r.kill("n1", "n2")
				Equal(r.T, "records", r.holds("n0", "r"), 3010)
				r.start("n2")
				r.awaitReady("n2")
				r.expect("r", "x1-3000 y3001-3010 closed")
				r.kill(r.names()...)
			}
		}
	})
}

// reopenIfAsked does what a node's host does.
func (r *rig) reopenIfAsked(name string) {
	time.Sleep(time.Second)
	if r.hosts[name].node.Store().Mendable() {
		r.kill(name)
		r.start(name)
	}
}

func TestANodeStartsOnAFullDiskAndServesWhatItHas(t *testing.T) {
	for what, refused := range map[string][]errorfs.OpKind{
		"no block is left": {errorfs.OpFileWrite, errorfs.OpFilePreallocate},
		"nor anything else": {errorfs.OpFileWrite, errorfs.OpFilePreallocate, errorfs.OpFileWriteAt,
			errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileSync, errorfs.OpFileSyncData},
	} {
		t.Run(what, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				h := r.hosts["n0"]
				r.recordOldAndNew()
				r.kill("n0", "n1")
				h.full.Store(true)
				h.wrap = func(fs vfs.FS) vfs.FS {
					return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if h.full.Load() && slices.Contains(refused, op.Kind) {
							return syscall.ENOSPC
						}
						return nil
					}))
				}
				r.heal()
				for range 2 {
					r.kill("n0")
					r.start("n0")
					r.awaitReady("n0")
					r.expect("r", "x1-3000 y3001-3010 closed")
				}
				r.start("n1")
				r.record("r", 3011, 3020, "x")
				Equal(r.T, "whole", Must(r.reader.Health(r.soon(), time.Minute)).Whole, false)

				h.full.Store(false)
				r.reopenIfAsked("n0")
				r.awaitWhole()
				r.kill("n1")
				r.record("r", 3021, 3030, "y")
				r.expect("r", "x1-3000 y3001-3010 x3011-3020 y3021-3030 closed")
			})
		})
	}
}

// The index has the only copies of the claims, and the write-ahead log those of the newest records.
func TestReadErrorsThatPassOnAllNodesLoseNothing(t *testing.T) {
	for _, folder := range []string{"index", "wal", "blocks"} {
		withCluster(t, 3, func(r *rig) {
			r.recordOldAndNew()
			r.kill(r.names()...)
			r.heal()
			for _, name := range r.names() {
				over := time.Now().Add(3 * time.Second)
				r.hosts[name].wrap = func(fs vfs.FS) vfs.FS {
					return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if reads := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead; reads && strings.Contains(op.Path, folder) && time.Now().Before(over) {
							return syscall.EIO
						}
						return nil
					}))
				}
				r.start(name)
			}
			for _, name := range r.names() {
				r.reopenIfAsked(name)
			}
			r.awaitWhole()
			r.expect("r", "x1-3000 y3001-3010 closed")
		})
	}
}

// fading is a disk whose index tables can be read only so many times, until the index is built again.
type fading struct {
	vfs.FS
	left *atomic.Int64
}

func (f fading) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return fadingFile{file, f.left}, nil
}

func (f fading) RemoveAll(name string) error {
	if f.PathBase(name) == "index" {
		f.left.Store(math.MaxInt64)
	}
	return f.FS.RemoveAll(name)
}

type fadingFile struct {
	vfs.File
	left *atomic.Int64
}

func (f fadingFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.left.Add(-1) < 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestANodeStartsWheneverItsIndexFails(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordOldAndNew()
		for i := range 4 { // so that what the node knows of itself lies in older tables than what the store does
			r.record("r", 3011+i, 3011+i, "z")
			time.Sleep(2 * time.Minute)
		}
		r.kill(r.names()...)
		h := r.hosts["n0"]
		image, failed := h.fs, true
		for reads := int64(0); failed; reads++ {
			left := new(atomic.Int64)
			left.Store(reads)
			h.fs, h.wrap = image.CrashClone(vfs.CrashCloneCfg{}), func(fs vfs.FS) vfs.FS { return fading{fs, left} }
			r.start("n0")
			if failed = left.Load() < 0 || left.Load() > reads; left.Load() > reads {
				Equal(r.T, "records in the new index", r.holds("n0", "r"), 3014)
			}
			r.kill("n0")
		}
	})
}
