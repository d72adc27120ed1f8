package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/splitpoint/internal/base/disk"
)

const (
	defaultFileBytes = 64 << 20
	mostSpares       = 4
	spareSuffix      = ".spare"
)

func (l *Log) path(first uint64) string { return l.fs.PathJoin(l.dir, fmt.Sprintf("%020d.wal", first)) }

func (l *Log) listFiles() error {
	if err := disk.MakeDir(l.fs, l.dir); err != nil {
		return err
	}
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if first, err := strconv.ParseUint(strings.TrimSuffix(name, ".wal"), 10, 64); err == nil && first > 0 {
			l.files = append(l.files, file{first: first})
		} else if strings.HasSuffix(name, spareSuffix) {
			// Should the count of commits have been lost, a spare's would pass for new.
			if err := l.fs.Remove(l.fs.PathJoin(l.dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// startFile ends the current file. Only a log that has filled one is likely to fill a spare.
func (l *Log) startFile(busy bool) error {
	first := l.Commits() + 1
	created, err := l.create(l.path(first), busy)
	if err != nil {
		return err
	}
	if l.current != nil {
		err = l.current.Close()
	}
	l.current = created
	l.out.Reset(created)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files = slices.DeleteFunc(l.files, func(f file) bool { return f.first == first }) // it held only a torn commit
	l.files = append(l.files, file{first: first})
	return err
}

func (l *Log) create(path string, fromSpare bool) (disk.File, error) {
	var spare string
	if fromSpare {
		spare = l.takeSpare(0)
	}
	if spare == "" {
		return disk.Create(l.fs, path)
	}
	reused, err := l.fs.ReuseForWrite(spare, path, "")
	if err != nil {
		return nil, err
	}
	if err := disk.SyncDir(l.fs, l.dir); err != nil {
		return nil, errors.Join(err, reused.Close())
	}
	return reused, nil
}

// takeSpare returns one if there are more than so many, or else "".
func (l *Log) takeSpare(beyond int) (path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spares) > beyond {
		path, l.spares = l.spares[0], l.spares[1:]
	}
	return path
}

// Trim frees the files that hold only commits before the given one. It must
// not be called concurrently with itself.
func (l *Log) Trim(before uint64) error {
	l.mu.Lock()
	quiet := l.files[len(l.files)-1].first <= before
	spent := l.files[len(l.files)-1].first < before
	l.mu.Unlock()
	if spent {
		if err := l.commit(func(*group) {}); err != nil {
			return err
		}
	}
	size := l.Size()
	for oldest, ok := l.takeSpent(before); ok; oldest, ok = l.takeSpent(before) {
		if err := l.retire(oldest); err != nil {
			return err
		}
	}
	kept := mostSpares
	if quiet { // so that no record outstays its retention here
		kept = 0
	}
	if err := l.removeSpares(kept); err != nil {
		return err
	}
	if quiet && size > 0 { // no new file may follow, and a power cut must not bring erased records back
		return disk.SyncDir(l.fs, l.dir)
	}
	return nil
}

func (l *Log) removeSpares(kept int) error {
	for spare := l.takeSpare(kept); spare != ""; spare = l.takeSpare(kept) {
		if err := l.fs.Remove(spare); err != nil {
			return err
		}
	}
	return nil
}

// Shed deletes the spares and ends the current file. Trim then deletes all files before the next, however busy the
// log is, since one that is written over keeps old commits for a while. It must not be called concurrently with Trim.
func (l *Log) Shed() error {
	if err := l.removeSpares(0); err != nil {
		return err
	}
	err := l.commit(func(g *group) { g.fresh = true })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shed = l.files[len(l.files)-1].first
	return err
}

// Shedding reports whether Trim has yet to free a file from before the last Shed.
func (l *Log) Shedding() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.files[0].first < l.shed
}

// takeSpent unlists the oldest file, if it holds only commits before the given one.
func (l *Log) takeSpent(before uint64) (oldest file, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if oldest, ok = l.files[0], len(l.files) > 1 && l.files[1].first <= before; ok {
		l.files = l.files[1:]
	}
	return oldest, ok
}

func (l *Log) retire(f file) error {
	path := l.path(f.first)
	if f.size < l.fileBytes || f.first < l.shed {
		return l.fs.Remove(path)
	}
	if err := l.fs.Rename(path, path+spareSuffix); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, path+spareSuffix)
	return nil
}
