// Package disk is the file system as storage code sees it, so that tests can
// put one in its place that loses unsynced writes or fails.
//
// The interface is Pebble's, since a node's index needs that one anyway. Its
// vfs.NewCrashableMem and errorfs.Wrap are the stand-ins.
package disk

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a file system, and File an open file or folder.
type (
	FS   = vfs.FS
	File = vfs.File
)

// OS returns the real file system. What it creates is private to its owner.
func OS() FS { return private{vfs.Default} }

type private struct{ vfs.FS }

func (p private) MkdirAll(dir string, _ os.FileMode) error { return p.FS.MkdirAll(dir, 0o700) }

func (p private) Create(name string, category vfs.DiskWriteCategory) (File, error) {
	file, err := p.FS.Create(name, category)
	return narrow(name, file, err)
}

func (p private) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (File, error) {
	file, err := p.FS.OpenReadWrite(name, category, options...)
	return narrow(name, file, err)
}

func (p private) Lock(name string) (io.Closer, error) {
	lock, err := p.FS.Lock(name)
	return narrow(name, lock, err)
}

// narrow makes a file private while it is still empty.
func narrow[F io.Closer](name string, file F, err error) (none F, _ error) {
	if err != nil {
		return none, err
	}
	if info, err := os.Stat(name); err == nil && info.Mode().Perm() == 0o600 {
		return file, nil // its time of change stays that of its last write
	}
	if err := os.Chmod(name, 0o600); err != nil {
		return none, errors.Join(err, file.Close())
	}
	return file, nil
}

// Create makes an empty file whose name survives a power loss.
func Create(fs FS, name string) (File, error) {
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := SyncDir(fs, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// MakeDir makes a folder and its parents, so that they survive a power loss.
func MakeDir(fs FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil {
		// Its maker may have stopped short of this. If the parent can't be opened, that wasn't us.
		// A full disk must stay readable.
		if err = SyncDir(fs, parent); errors.Is(err, os.ErrPermission) || Full(err) {
			return nil
		}
		return err
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if parent != dir {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// SyncDir makes the names in a folder durable, which syncing a file does not.
func SyncDir(fs FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Rewrite makes a range of a file durable that an earlier process wrote. Syncing
// is not enough: if that has failed once, Linux takes the pages for clean.
func Rewrite(fs FS, name string, from, to int64) error {
	if from >= to {
		return nil
	}
	file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = writeAgain(file, from, to)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// writeAgain leaves out the sectors that can't be read.
func writeAgain(file File, from, to int64) error {
	content := make([]byte, to-from)
	_, err := file.ReadAt(content, from)
	if err == nil {
		_, err = file.WriteAt(content, from)
		return err
	} else if !Unreadable(err) {
		return err
	} else if to-from <= sectorBytes {
		return nil
	}
	middle := (from + to) / 2
	return errors.Join(writeAgain(file, from, middle), writeAgain(file, middle, to))
}
