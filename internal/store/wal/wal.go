// Package wal is a write-ahead log with group commit.
//
// A commit is one frame (package frame), written and synced before the next is
// begun. Its tag is its number, and its payload is entries, each a kind byte,
// a varint size and bytes. Commits are numbered from 1 without a break, across
// files and restarts, and a file is named for its first.
//
// So a torn tail is a bad frame that nothing follows, whose number is used
// again, while a number that is skipped was acknowledged and has been damaged.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/disk"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/frame"
)

const (
	fileBytes  = 64 << 20
	groupBytes = 16 << 20 // a commit takes no more entries once it is this large
	// While writers are many, commits keep this far apart: an fsync costs as
	// much CPU as checking several hundred records.
	busyPace = 4 * time.Millisecond
)

// ErrClosed reports a write after Close.
var ErrClosed = errors.New("the write-ahead log is closed")

// Log is safe for concurrent use. After one failed write or sync it refuses all
// others, since the kernel may have dropped the pages that it couldn't write.
type Log struct {
	fs      disk.FS
	dir     string
	commits atomic.Uint64

	mu     sync.Mutex
	queue  []*group // waiting to be written; the last takes more entries
	err    error
	files  []file
	spare  chan []byte // frames that are written, for use again
	wake   chan struct{}
	closed chan struct{}

	current disk.File // the last of files; only the writer's goroutine uses it
}

type file struct {
	first uint64
	size  int64
}

// group is a commit in the making. One with no entries only starts a new file.
type group struct {
	frame   []byte
	entries int
	done    chan struct{}
	err     error
}

func (l *Log) path(first uint64) string { return l.fs.PathJoin(l.dir, fmt.Sprintf("%020d.wal", first)) }

// Commits is the number of the last durable commit.
func (l *Log) Commits() uint64 { return l.commits.Load() }

// Size is the bytes on disk.
func (l *Log) Size() (size int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.files {
		size += f.size
	}
	return size
}

// Append returns once the entry is durable.
func (l *Log) Append(kind byte, entry []byte) error {
	return l.commit(func(g *group) {
		g.frame = field.Text(append(g.frame, kind), entry)
		g.entries++
	})
}

func (l *Log) commit(add func(*group)) error {
	l.mu.Lock()
	if l.err != nil {
		defer l.mu.Unlock()
		return l.err
	}
	if len(l.queue) == 0 || len(l.queue[len(l.queue)-1].frame) >= groupBytes {
		g := &group{done: make(chan struct{})}
		select {
		case g.frame = <-l.spare:
		default:
		}
		g.frame, l.queue = frame.Begin(g.frame[:0]), append(l.queue, g)
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
	g := l.queue[len(l.queue)-1]
	add(g)
	l.mu.Unlock()
	<-g.done
	return g.err
}

func (l *Log) writeGroups() {
	defer close(l.closed)
	var failure error
	for range l.wake {
		for g := l.nextGroup(); g != nil; g = l.nextGroup() {
			began := time.Now()
			if failure == nil {
				failure = l.write(g)
			}
			l.mu.Lock()
			if l.err == nil {
				l.err = failure
			}
			l.mu.Unlock()
			select {
			case l.spare <- g.frame:
			default:
			}
			g.err = failure
			close(g.done)
			if g.entries > 1 && len(g.frame) < groupBytes {
				time.Sleep(busyPace - time.Since(began))
			}
		}
	}
}

func (l *Log) nextGroup() *group {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		return nil
	}
	g := l.queue[0]
	l.queue = slices.Delete(l.queue, 0, 1)
	return g
}

func (l *Log) write(g *group) error {
	l.mu.Lock()
	offset := l.files[len(l.files)-1].size
	l.mu.Unlock()
	if offset >= fileBytes || (g.entries == 0 && offset > 0) {
		if err := l.startFile(); err != nil {
			return err
		}
		offset = 0
	}
	if g.entries == 0 {
		return nil
	}
	frame.Seal(g.frame, offset, l.Commits()+1)
	if _, err := l.current.Write(g.frame); err != nil {
		return err
	}
	if err := l.current.SyncData(); err != nil {
		return err
	}
	l.mu.Lock()
	l.files[len(l.files)-1].size += int64(len(g.frame))
	l.mu.Unlock()
	l.commits.Add(1)
	return nil
}

func (l *Log) startFile() error {
	first := l.Commits() + 1
	created, err := disk.Create(l.fs, l.path(first))
	if err != nil {
		return err
	}
	if l.current != nil {
		err = l.current.Close()
	}
	l.current = created
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files = slices.DeleteFunc(l.files, func(f file) bool { return f.first == first }) // it held only a torn commit
	l.files = append(l.files, file{first: first})
	return err
}

// Trim frees the files that hold only commits before the given one. It must
// not be called concurrently with itself.
func (l *Log) Trim(before uint64) error {
	l.mu.Lock()
	spent := l.files[len(l.files)-1].first < before
	l.mu.Unlock()
	if spent {
		if err := l.commit(func(*group) {}); err != nil {
			return err
		}
	}
	for {
		l.mu.Lock()
		oldest := l.files[0]
		if spent = len(l.files) > 1 && l.files[1].first <= before; spent {
			l.files = l.files[1:]
		}
		l.mu.Unlock()
		if !spent {
			return nil
		}
		if err := l.fs.Remove(l.path(oldest.first)); err != nil {
			return err
		}
	}
}

// Close waits for the entries that were begun. It must be called once.
func (l *Log) Close() error {
	l.mu.Lock()
	l.err = ErrClosed
	close(l.wake)
	l.mu.Unlock()
	<-l.closed
	return l.current.Close()
}
