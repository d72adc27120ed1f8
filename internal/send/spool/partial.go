package spool

import (
	"os"
	"path/filepath"
)

// A spool that never got all that was meant for it leaves an empty file behind.
// Later ones list that among the Others, and never as Spent.
const (
	partialSuffix = ".partial"
	mostPartial   = 16
)

// MarkPartial says that the spool is such a one.
func (s *Spool) MarkPartial() { s.partial.Store(true) }

func keepAsPartial(path string) error {
	earlier := partialIn(filepath.Dir(path))
	for _, old := range earlier[:max(len(earlier)+1-mostPartial, 0)] {
		_ = os.Remove(old) // a neighbour may have been quicker
	}
	if err := os.Rename(path, withSuffix(path, partialSuffix)); err != nil {
		return err
	}
	return os.Truncate(withSuffix(path, partialSuffix), 0)
}

// partialIn lists the oldest first.
func partialIn(dir string) (paths []string) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if filepath.Ext(file.Name()) == partialSuffix {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths
}
