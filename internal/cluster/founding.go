package cluster

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"example.com/splitpoint/internal/base/disk"
)

// On a cluster's first day, nodes that have all lost their disks and their machines begin it anew, since they can't tell
// that from a first start. Their clients can: each remembers when the nodes said that it was founded, and tells them.
// One that has loaded its file remembers through a restart, in its user's cache folder, if it may write there.

// foundingsKeptFor bounds what clusters that are gone leave in that folder.
const foundingsKeptFor = 30 * 24 * time.Hour

// Founded returns the first time that NoteFounded was given for the cluster, in Unix microseconds, or zero.
func (v *View) Founded() int64 { return v.founded.Load() }

// NoteFounded takes a node's word, which may be zero for none.
func (v *View) NoteFounded(at int64) {
	if at > 0 && v.founded.CompareAndSwap(0, at) && v.config.foundingPath != "" {
		keepFounding(v.config.foundingPath, at)
	}
}

func foundingPath(c *Config) string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "splitpoint", c.ClusterID()+".founded")
}

// recallFounding takes anything but a number for no memory.
func recallFounding(path string) int64 {
	text, _ := disk.ReadText(path, 32)
	at, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return 0
	}
	return max(at, 0)
}

// keepFounding makes no home folder. Where it fails, the process alone remembers.
func keepFounding(path string, at int64) {
	dir := filepath.Dir(path)
	_, _ = os.Mkdir(filepath.Dir(dir), 0o700), os.Mkdir(dir, 0o700)
	if recallFounding(path) == 0 {
		_ = disk.WriteFile(path, strconv.AppendInt(nil, at, 10))
	}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == filepath.Ext(path) && time.Since(info.ModTime()) > foundingsKeptFor {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}
