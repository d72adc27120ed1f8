package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Checking 25 GB takes minutes, so a large file that has been checked gets a
// stamp in the user's cache folder: its size and its times of last write and
// last change, under its inode's name. No write, truncation, copy or resetting
// of times leaves all those as they were. Stamps only save time: without one
// the file is checked again, and with one every byte read is still verified.

// stampFromBytes is the size below which a file is checked on every Open.
var stampFromBytes int64 = 256 << 20

// settleTime is the coarsest tick of a file system's clock. A file that was
// written more recently could be written again without its times moving.
const settleTime = 2 * time.Second

type stamp struct{ path, text string }

// stampOf returns the stamp that the file would get now, if it may have one.
func stampOf(file *os.File) (stamp, bool) {
	var stat unix.Stat_t
	cache, err := os.UserCacheDir()
	if err != nil || unix.Fstat(int(file.Fd()), &stat) != nil ||
		stat.Size < stampFromBytes || time.Since(time.Unix(stat.Mtim.Unix())) < settleTime {
		return stamp{}, false
	}
	return stamp{
		path: filepath.Join(cache, "splitpoint", "checked", fmt.Sprintf("%x-%x", stat.Dev, stat.Ino)),
		text: fmt.Sprintln("version", version, "size", stat.Size, "written", stat.Mtim.Nano(), "changed", stat.Ctim.Nano()),
	}, true
}

func (s stamp) saved() bool {
	text, err := os.ReadFile(s.path)
	return err == nil && string(text) == s.text
}

// save is best effort. A torn stamp matches no file.
func (s stamp) save() {
	if os.MkdirAll(filepath.Dir(s.path), 0o700) == nil {
		_ = os.WriteFile(s.path, []byte(s.text), 0o600)
	}
}

// checkUnlessStamped takes the stamp before the check, so that a write during
// the check leaves a stamp that no longer matches.
func checkUnlessStamped(file *os.File, check func() error) error {
	s, stampable := stampOf(file)
	if stampable && s.saved() {
		return nil
	}
	err := check()
	if stampable && err == nil {
		s.save()
	}
	return err
}

// stampWritten stamps the file at path, if it is still the one that was written.
func stampWritten(path string, written os.FileInfo) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	s, stampable := stampOf(file)
	if now, err := file.Stat(); err == nil && stampable && os.SameFile(now, written) && now.ModTime().Equal(written.ModTime()) {
		s.save()
	}
}
