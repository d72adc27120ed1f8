package diskid

import (
	"errors"
	"os"
	"time"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster/protocol"
)

// birth tells a node's own files from copies of them: it has the inodes of one file in the data and of the one beside it.
type birth [2]struct {
	Number uint64
	Born   int64
}

// findBirth also reports whether the file beside the data was written over in place, by a program that set its
// time back. A change of owner or mode moves a file's time of change too, but then that of both.
func findBirth(fs disk.FS, dir string) (b birth, overwritten bool, err error) {
	var inodes [len(b)]disk.Inode
	for i, path := range []string{fs.PathJoin(dir, ownerFile), wearPath(dir)} {
		if inodes[i], err = disk.InodeOf(fs, path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return b, false, err
		}
		b[i].Number, b[i].Born = inodes[i].Number, inodes[i].Born
	}
	inside, beside := inodes[0], inodes[1]
	both := inside.Changed > inside.Written && time.Duration(inside.Changed-beside.Changed).Abs() < time.Second
	return b, beside.Changed > beside.Written && !both, nil
}

// narrowOwner sets that file's mode back too, so that whoever changes the modes again changes both.
func narrowOwner(fs disk.FS, dir string) {
	path := fs.PathJoin(dir, ownerFile)
	if info, err := fs.Stat(path); err != nil || info.Mode().Perm() == 0o600 {
		return
	}
	if file, err := fs.OpenReadWrite(path, ""); err == nil {
		_ = file.Close() // nothing was written
	}
}

// checkBirth has the node fall behind if its files have been put back from a copy, since nothing says how old that is.
func (w *Wear) checkBirth(fs disk.FS, dir string, overwritten bool) error {
	known, err := meta.Load[birth](w.store, meta.Birth)
	if err != nil {
		return err
	}
	found, _, err := findBirth(fs, dir)
	if err == nil && known != (birth{}) && (found != known || overwritten) {
		err = w.fallBehind()
	}
	if err == nil && found != known && found[0].Number != 0 {
		_ = w.store.NoteMeta(meta.Birth, protocol.Encode(found)) // a failed store stays as it is
	}
	return err
}
