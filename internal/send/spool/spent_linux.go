package spool

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A folder has an attribute for each of its last spent spools, so that processes which end at once overwrite none.
// Its name is spentPrefix and the ID in hexadecimal, and its value the time.
const (
	spentPrefix = "user.splitpoint.spent."
	mostSpent   = 16
)

func spentName(id uint64) string { return spentPrefix + strconv.FormatUint(id, 16) }

// noteSpent may fail, since not every file system has attributes. A recorder is then only waited for longer.
func noteSpent(dir string, id uint64) {
	spent := slices.DeleteFunc(listSpent(dir), func(known uint64) bool { return known == id })
	for _, old := range spent[:max(len(spent)+1-mostSpent, 0)] {
		_ = unix.Removexattr(dir, spentName(old))
	}
	_ = unix.Setxattr(dir, spentName(id), fmt.Appendf(nil, "%016x", time.Now().UnixNano()), 0)
}

// listSpent returns the oldest first.
func listSpent(dir string) (ids []uint64) {
	names, times := make([]byte, 64<<10), map[uint64][]byte{}
	size, _ := unix.Listxattr(dir, names)
	for name := range strings.SplitSeq(string(names[:max(size, 0)]), "\x00") {
		digits, ours := strings.CutPrefix(name, spentPrefix)
		if id, err := strconv.ParseUint(digits, 16, 64); ours && err == nil {
			ids, times[id] = append(ids, id), make([]byte, 16)
			_, _ = unix.Getxattr(dir, name, times[id])
		}
	}
	slices.SortFunc(ids, func(a, b uint64) int { return bytes.Compare(times[a], times[b]) })
	return ids
}
