// Package clusterdir lays a cluster's files out in a folder:
//
//	cluster.json    records and reads; written last, so it marks a finished set-up
//	recorder.json   only records
//	reader.json     only reads
//	sweeper.json    reads, and writes marks
//	operator.json   reads, and seals logs
//	admin.json      does all that, changes the cluster and issues credentials
//	NAME/           all that the node NAME needs, on whichever host it runs
//	    node.json   its credential, and the newest map that it has seen
//	    pending.json  that credential, while an admin has yet to see it in the map
//	    vote.json   its part in choosing the next map, and its permit to heal
//	    *.spare     by which node.json and vote.json are replaced on a full disk
//	    data/       what it has captured
//	    data.wear   by which it notices that data/ was emptied or rolled back
//	    data.wear-*  the same, for a copy that is made over the folder
//	    pid, lock   of the process that runs it
//	    metrics     the address of that process's metrics
package clusterdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster"
)

// The names in a cluster's folder, and in a node's.
const (
	ClusterFile  = "cluster.json"
	RecorderFile = "recorder.json"
	ReaderFile   = "reader.json"
	SweeperFile  = "sweeper.json"
	OperatorFile = "operator.json"
	AdminFile    = "admin.json"

	NodeFile    = "node.json"
	PendingFile = "pending.json"
	VoteFile    = "vote.json"
	DataDir     = "data"
	PidFile     = "pid"
	MetricsFile = "metrics"
	lockFile    = "lock"
)

var clientFiles = []struct {
	file, name string
	role       cluster.Role
}{
	{RecorderFile, "recorder", cluster.RoleRecorder},
	{ReaderFile, "reader", cluster.RoleReader},
	{SweeperFile, "sweeper", cluster.RoleReader | cluster.RoleSweeper},
	{OperatorFile, "operator", cluster.RoleReader | cluster.RoleOperator},
	{ClusterFile, "client", cluster.RoleRecorder | cluster.RoleReader},
}

// Exists reports whether a cluster was set up in dir.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, ClusterFile))
	return err == nil
}

// Create sets a new cluster up in dir. It never replaces the credentials of one that has been used.
func Create(dir string, first *cluster.Map) error {
	admin, nodes, err := cluster.Create(first)
	if err != nil {
		return err
	}
	admin.Map.HealAfter = cluster.DefaultHealAfter
	clients := make([]*cluster.Config, len(clientFiles))
	for i, f := range clientFiles {
		if clients[i], err = admin.Authority.Issue(f.name, f.role, admin.Map); err != nil {
			return err
		}
		if err := admin.Map.Enrol(clients[i].Credential()); err != nil {
			return err
		}
	}
	if err := admin.Authority.SignFirst(admin.Map, nodes); err != nil { // again: nobody has seen it yet
		return err
	}
	if err := checkUnused(dir); err != nil {
		return err
	}
	if err := disk.MakeDir(disk.OS(), dir); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := SaveNode(filepath.Join(dir, node.Name), node); err != nil {
			return err
		}
	}
	if err := disk.WriteFile(filepath.Join(dir, AdminFile), admin.Marshal()); err != nil {
		return err
	}
	for i, f := range clientFiles {
		if err := disk.WriteFile(filepath.Join(dir, f.file), clients[i].Marshal()); err != nil {
			return err
		}
	}
	return nil
}

// checkUnused lets a set-up that was cut short be done again, which leaves
// admin.json only in its last instants.
func checkUnused(dir string) error {
	for _, pattern := range []string{ClusterFile, AdminFile, "*/" + PidFile} {
		if found, _ := fs.Glob(os.DirFS(dir), pattern); len(found) > 0 {
			return fmt.Errorf("%s already holds a cluster's files (%s): use another folder", dir, found[0])
		}
	}
	return nil
}

// SaveNode writes a node's credential and map into its folder, which it makes if need be.
func SaveNode(nodeDir string, config *cluster.Config) error {
	if err := disk.MakeDir(disk.OS(), nodeDir); err != nil {
		return err
	}
	return rewrite(filepath.Join(nodeDir, NodeFile), config)
}

// SeedNode makes a node's folder from the node.json at path, unless the folder has its own, whose map may be newer.
// To the node, a folder that was lost and made again is its oldest backup.
func SeedNode(nodeDir, path string) error {
	seed, err := cluster.Load(path)
	if err != nil {
		return err
	}
	if seed.Role&cluster.RoleNode == 0 {
		return fmt.Errorf("%s is no node's credential", path)
	}
	own, err := cluster.Load(filepath.Join(nodeDir, NodeFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return SaveNode(nodeDir, seed)
	case err != nil:
		return err
	case !own.SameCluster(seed):
		return fmt.Errorf("%s belongs to another cluster than %s", nodeDir, path)
	case own.ID != seed.ID:
		return fmt.Errorf("%s belongs to node %s, under another credential than %s", nodeDir, own.Name, path)
	}
	return nil
}

// Newest returns dir's cluster.json, with the newest map that it or a node in dir has seen.
func Newest(dir string) (*cluster.Config, error) {
	config, err := cluster.Load(filepath.Join(dir, ClusterFile))
	if err != nil {
		return nil, err
	}
	paths, _ := fs.Glob(os.DirFS(dir), "*/"+NodeFile)
	for _, path := range paths {
		// A node with a damaged file says so itself, and must not keep the others down.
		node, err := cluster.Load(filepath.Join(dir, path))
		if err == nil && node.SameCluster(config) && node.Map.Version > config.Map.Version {
			config = config.WithMap(node.Map)
		}
	}
	return config, nil
}

// Credentials lists the clients' credentials that count: those in the map, and
// any older ones whose files lie in dir.
func Credentials(dir string, newest *cluster.Config) []cluster.Credential {
	all := slices.Clone(newest.Map.Credentials)
	paths, _ := fs.Glob(os.DirFS(dir), "*.json")
	for _, path := range paths {
		c, err := cluster.Load(filepath.Join(dir, path))
		if err != nil || !c.SameCluster(newest) || c.Role&(cluster.RoleNode|cluster.RoleAdmin) != 0 || newest.Map.Revokes(c.ID) {
			continue
		}
		if !slices.ContainsFunc(all, func(listed cluster.Credential) bool { return listed.ID == c.ID }) {
			all = append(all, c.Credential())
		}
	}
	slices.SortStableFunc(all, func(a, b cluster.Credential) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// Refresh puts newest's map into the file at path, and into the files that
// Create wrote beside it. Stale files work too, as long as they name a node that runs.
func Refresh(path string, newest *cluster.Config) error {
	paths := []string{path}
	for _, f := range clientFiles {
		paths = append(paths, filepath.Join(filepath.Dir(path), f.file))
	}
	var errs []error
	for _, path := range paths {
		if old, err := cluster.Load(path); err == nil && old.SameCluster(newest) && old.Map.Version < newest.Map.Version {
			errs = append(errs, rewrite(path, old.WithMap(newest.Map)))
		}
	}
	return errors.Join(errs...)
}

// rewrite follows a link, so that no second copy of a key takes the link's place. The file keeps its owner.
func rewrite(path string, config *cluster.Config) error {
	draft, err := disk.NewDraft(followed(path))
	if err != nil {
		return err
	}
	defer draft.Discard()
	if old, err := os.Stat(path); err == nil {
		owner := old.Sys().(*syscall.Stat_t)
		_ = draft.Chown(int(owner.Uid), int(owner.Gid)) // only root could take a file from its owner
	}
	if _, err := draft.Write(config.Marshal()); err != nil {
		return err
	}
	return draft.Publish()
}

func followed(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// Keep writes a file of a running node that holds a map. A full disk must not keep
// the node from revoking a credential or from shortening the retention.
func Keep(nodeDir, name string, content []byte, m *cluster.Map) error {
	const growth = 32 << 10
	const bytesPerSignature = 100 // of its permit, and of a proposal's
	room := 2*len(m.Signed()) + growth + 2*int(m.Reserved())*bytesPerSignature
	return disk.Spared{Path: followed(filepath.Join(nodeDir, name)), Room: room}.Write(content)
}
