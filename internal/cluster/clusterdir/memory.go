package clusterdir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// Memory is a node's file in its machine's memory. It outlasts the process, and doesn't go back with the node's volume.
// The bytes before mapOffset are the caller's, and the rest are the newest map that the node has had.
type Memory struct{ *os.File }

const (
	mapOffset = 64
	// forgetAfter bounds what nodes that are gone leave behind.
	forgetAfter = 7 * 24 * time.Hour
)

// OpenMemory opens that of the node in a folder, or makes it.
func OpenMemory(nodeDir string, config *cluster.Config) (*Memory, error) {
	dir, err := memoryDir()
	if err != nil {
		return nil, err
	}
	if nodeDir, err = filepath.Abs(nodeDir); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s-%.16x", config.Name, sha256.Sum256([]byte(config.ClusterID()+config.ID+nodeDir)))
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) // or it may be forgotten, which is safe
	forgetUnused(dir)
	return &Memory{file}, nil
}

func memoryDir() (string, error) {
	root := "/dev/shm"
	if _, err := os.Stat(root); err != nil {
		root = os.TempDir()
	}
	dir := filepath.Join(root, fmt.Sprint("splitpoint-", os.Getuid()))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	info, err := os.Lstat(dir)
	if err == nil && (!info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid()) {
		err = fmt.Errorf("%s isn't this user's folder", dir)
	}
	return dir, err
}

func forgetUnused(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || time.Since(info.ModTime()) < forgetAfter {
			continue
		}
		if file, err := os.Open(filepath.Join(dir, entry.Name())); err == nil {
			if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
				_ = os.Remove(file.Name()) // the next start meets it again
			}
			_ = file.Close()
		}
	}
}

// KeepMap takes the place of the map before.
func (m *Memory) KeepMap(newest *cluster.Map) error {
	_, err := m.WriteAt(newest.Signed(), mapOffset)
	return errors.Join(err, m.Truncate(int64(mapOffset+len(newest.Signed()))))
}

// Map returns what KeepMap was last given, which the caller must verify.
func (m *Memory) Map() []byte {
	signed, _ := io.ReadAll(io.NewSectionReader(m, mapOffset, cluster.MaxMapBytes))
	return signed
}
