// Package diskid tells whether a node's disk is its own, and is the one that it last had.
//
// [Folder] answers the first: a data folder names its cluster and its node. [Wear] answers the
// second: it counts the store's commits, and has witnesses outside the store remember the count.
// A node whose disk shows less than a witness remembers is behind.
//
// These hold:
//
//   - A folder that names another node is refused before anything is written to it.
//   - A node that is behind stays so, also through a restart, until it has caught up and calls Renew.
//   - Before it catches up it takes a new incarnation, which is above all that its peers know. That
//     tells recorders that its earlier acknowledgements have died with its disk.
//   - A witness that speaks only after Renew still counts: the store then fails, and the next life begins behind.
//
// What a node may do while it is behind or unproven is the caller's to decide.
package diskid

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// Folder is a node's data folder. Claim it before the store is opened there, and open its wear after.
type Folder struct {
	setBack bool // ClaimUnnamed has taken its generation, as a precaution

	fs    disk.FS
	dir   string
	name  string // the node's
	view  *cluster.View
	peers *wire.Client
	log   *slog.Logger

	unproven atomic.Bool
}

// NewFolder takes a client with the node's own credential.
func NewFolder(fs disk.FS, dir string, peers *wire.Client, log *slog.Logger) *Folder {
	return &Folder{fs: fs, dir: dir, name: peers.View().Config().Name, view: peers.View(), peers: peers, log: log}
}

// Unproven reports whether the data may be another cluster's. The node then takes
// no part in repair, saves nothing and answers no reader.
func (f *Folder) Unproven() bool { return f.unproven.Load() }

// ownerFile says whose a data folder is. The index has only a hash of it, which a rebuild loses.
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

// Claim refuses a folder that is another node's, and leaves it untouched. It puts the node's name on one that
// has none, unless that is an earlier release's, which is for ClaimUnnamed.
func (f *Folder) Claim() (unnamed bool, _ error) {
	mine := ownerOf(f.view.Config())
	found, err := readOwner(f.fs, f.dir)
	switch {
	case err != nil || found == mine:
		return false, err
	case found == owner{}:
		if names, _ := f.fs.List(f.dir); len(names) > 0 && !slices.Contains(names, ownerFile) {
			return true, nil
		}
		f.nameData()
		return false, nil
	case found.cluster != mine.cluster:
		return false, fmt.Errorf("%s holds the data of another cluster's node %q: put this node's own back, or start it with none", f.dir, found.node)
	}
	return false, fmt.Errorf("%s holds the data of node %q, and this is node %q: put its own back, or start it with none", f.dir, found.node, mine.node)
}

func (f *Folder) nameData() {
	if err := writeOwner(f.fs, f.dir, ownerOf(f.view.Config())); err != nil { // a full disk must stay readable
		f.log.Warn("can't note whose the data is", "error", err)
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
