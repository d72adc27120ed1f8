package wal

import (
	"bufio"
	"fmt"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/frame"
)

// Replay receives an entry, which is valid only until it returns.
type Replay func(commit uint64, kind byte, entry []byte) error

// Open replays the commits from the given number on, and returns the log,
// ready for more. Lost counts the acknowledged commits that it couldn't read, or may have.
// If only writing has failed it returns the log too, which then refuses all entries.
func Open(fs disk.FS, dir string, from uint64, replay Replay) (l *Log, lost uint64, err error) {
	l = &Log{fs: fs, dir: dir, fileBytes: defaultFileBytes, out: bufio.NewWriterSize(nil, writeBytes), wake: make(chan struct{}, 1), closed: make(chan struct{})}
	if err := l.listFiles(); err != nil {
		return nil, 0, err
	}
	if from == 0 && len(l.files) > 0 {
		from = l.files[0].first
	}
	l.commits.Store(max(from, 1) - 1)
	reach := func(commit uint64) {
		if commit > l.Commits() {
			lost += commit - l.Commits()
			l.commits.Store(commit)
		}
	}
	var last frame.Frame // of the newest file
	var unread bool      // is some of that file
	for i := range l.files {
		reach(l.files[i].first - 1)
		last = frame.Frame{}
		unread, err = l.readFile(&l.files[i], func(f frame.Frame) error {
			if f.Tag >= l.files[i].first {
				last = f
			}
			// A commit that was given up for lost stays so, since its number has been used again.
			if f.Tag <= l.Commits() || (i+1 < len(l.files) && f.Tag >= l.files[i+1].first) {
				return nil
			}
			reach(f.Tag - 1)
			l.commits.Add(1)
			return replayCommit(f, replay)
		})
		if err != nil {
			return nil, 0, fmt.Errorf("replaying %s: %w", l.path(l.files[i].first), err)
		}
	}
	if unread { // which may have been no torn tail, and its number mustn't name another file
		reach(l.Commits() + 1)
	}
	if last.Tag > 0 { // it may be readable and yet not durable
		err = disk.Rewrite(fs, l.path(l.files[len(l.files)-1].first), last.Offset, last.End())
	}
	if err == nil {
		err = l.startFile(false)
	}
	l.err = err
	go l.writeGroups()
	return l, lost, err
}

// readFile reports whether the disk couldn't read some of it.
func (l *Log) readFile(f *file, visit func(frame.Frame) error) (unread bool, err error) {
	opened, err := l.fs.Open(l.path(f.first))
	if disk.Unreadable(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return false, err
	}
	f.size = info.Size()
	content := disk.Salvage{File: opened}
	for found, err := range frame.Scan(&content, 0, f.size) {
		if err == nil {
			err = visit(found)
		}
		if err != nil {
			return false, err
		}
	}
	return content.Lost, nil
}

func replayCommit(f frame.Frame, replay Replay) error {
	for in := field.NewReader(f.Payload); !in.Done(); {
		kind, entry := in.Byte(), in.Bytes()
		if in.Failed() {
			return fmt.Errorf("commit %d is malformed", f.Tag)
		}
		if err := replay(f.Tag, kind, entry); err != nil {
			return err
		}
	}
	return nil
}
