package diskid

import (
	"fmt"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster/protocol"
)

// stamp is an empty file beside the data, with the disk's wear in its name. A backup that is copied over the
// folder keeps the inodes and sets every content back, but leaves a file whose name it doesn't have.
type stamp struct {
	fs     disk.FS
	prefix string
	path   string // empty until there is one
	moved  time.Time
	// twice says that there was an older one too at the start, so old files may be back among newer ones.
	twice bool
}

const (
	stampFormat = "%d-%d"
	// stampInterval is how much older than the last acknowledgement a backup must be for the stamp to tell.
	stampInterval = 250 * time.Millisecond
)

// openStamp returns the most wear that any stamp has, and leaves only that one.
func openStamp(fs disk.FS, dir string) (s stamp, most protocol.Wear) {
	s = stamp{fs: fs, prefix: wearPath(dir) + "-"}
	folder := fs.PathDir(s.prefix)
	names, _ := fs.List(folder) // then it is no witness
	for _, name := range names {
		var wear protocol.Wear
		rest, ours := strings.CutPrefix(name, fs.PathBase(s.prefix))
		if _, err := fmt.Sscanf(rest, stampFormat, &wear.Generation, &wear.Commits); !ours || err != nil || fs.PathBase(s.name(wear)) != name {
			continue
		}
		older := s.name(wear)
		if !wear.Less(most) {
			most, s.path, older = wear, older, s.path
		}
		if older != "" {
			s.twice = true
			_ = fs.Remove(older) // the next start meets it again
		}
	}
	return s, most
}

func (s *stamp) name(wear protocol.Wear) string {
	return s.prefix + fmt.Sprintf(stampFormat, wear.Generation, wear.Commits)
}

// note needs no fsync: a stamp that lags only notices less.
func (s *stamp) note(wear protocol.Wear) error {
	if time.Since(s.moved) < stampInterval {
		return nil
	}
	path := s.name(wear)
	if s.moved = time.Now(); s.path == "" || s.fs.Rename(s.path, path) != nil {
		file, err := s.fs.Create(path, "")
		if err != nil {
			return err
		}
		defer file.Close()
	}
	s.path = path
	return nil
}
