package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// ownerFile says whose a data folder is. It is no key of the index, which a rebuild would lose.
const ownerFile = "owner"

type owner struct{ cluster, node string }

func ownerOf(config *cluster.Config) owner { return owner{config.ClusterID(), config.Name} }

func (o owner) line() string {
	return fmt.Sprintf("cluster %s node %s sum %016x\n", o.cluster, o.node, xxh3.HashString(o.cluster+" "+o.node))
}

// readOwner returns the zero owner if the file is absent, as in an earlier release's folder, or damaged.
func readOwner(fs disk.FS, dir string) (o owner, err error) {
	file, err := fs.Open(fs.PathJoin(dir, ownerFile))
	if errors.Is(err, os.ErrNotExist) || disk.Unreadable(err) {
		return o, nil
	} else if err != nil {
		return o, err
	}
	defer file.Close()
	content := make([]byte, 256)
	size, err := (&disk.Salvage{File: file}).ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return o, err
	}
	text := string(content[:size])
	_, _ = fmt.Sscanf(text, "cluster %s node %s", &o.cluster, &o.node)
	if line := o.line(); text[:min(len(text), len(line))] != line {
		return owner{}, nil
	}
	return o, nil
}

// claimData refuses a folder that is another node's, and leaves it untouched. It puts the node's name on one that
// has none, unless that is an earlier release's, which is for claimUnnamed.
func (n *Node) claimData(fs disk.FS, dir string) (unnamed bool, _ error) {
	mine := ownerOf(n.view.Config())
	found, err := readOwner(fs, dir)
	switch {
	case err != nil || found == mine:
		return false, err
	case found == owner{}:
		if names, _ := fs.List(dir); len(names) > 0 && !slices.Contains(names, ownerFile) {
			return true, nil
		}
		n.nameData(fs, dir)
		return false, nil
	case found.cluster != mine.cluster:
		return false, fmt.Errorf("%s holds the data of another cluster's node %q: put this node's own back, or start it with none", dir, found.node)
	}
	return false, fmt.Errorf("%s holds the data of node %q, and this is node %q: put its own back, or start it with none", dir, found.node, mine.node)
}

func (n *Node) nameData(fs disk.FS, dir string) {
	if err := writeOwner(fs, dir, ownerOf(n.view.Config())); err != nil { // a full disk must stay readable
		n.log.Warn("can't note whose the data is", "error", err)
	}
}

// writeOwner writes in place, so that mending the file doesn't make the folder look like a copy.
func writeOwner(fs disk.FS, dir string, o owner) error {
	if err := disk.MakeDir(fs, dir); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(fs.PathJoin(dir, ownerFile), "")
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(o.line()), 0)
	return errors.Join(err, file.Sync(), file.Close(), disk.SyncDir(fs, dir))
}

func wearPath(dir string) string { return filepath.Clean(dir) + ".wear" }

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

// checkBirth has the node fall behind if its files have been put back from a copy, since nothing says how old that is.
func (w *wear) checkBirth(fs disk.FS, dir string) error {
	known, err := meta.Load[birth](w.store, meta.Birth)
	if err != nil {
		return err
	}
	found, overwritten, err := findBirth(fs, dir)
	if err == nil && known != (birth{}) && (found != known || overwritten) {
		err = w.fallBehind()
	}
	if err == nil && found != known && found[0].Number != 0 {
		_ = w.store.NoteMeta(meta.Birth, protocol.Encode(found)) // a failed store stays as it is
	}
	return err
}
