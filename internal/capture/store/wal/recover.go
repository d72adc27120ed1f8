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
// ready for more. Lost counts the acknowledged commits that it couldn't read.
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
	for i := range l.files {
		reach(l.files[i].first - 1)
		err := l.readFile(&l.files[i], i == len(l.files)-1, func(f frame.Frame) error {
			if f.Tag <= l.Commits() {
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
	if err := l.startFile(false); err != nil {
		return nil, 0, err
	}
	go l.writeGroups()
	return l, lost, nil
}

func (l *Log) readFile(f *file, newest bool, visit func(frame.Frame) error) error {
	opened, err := l.fs.Open(l.path(f.first))
	if err != nil {
		return err
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return err
	}
	f.size = info.Size()
	if newest {
		if err := l.secureEnd(f, opened); err != nil {
			return err
		}
	}
	for found, err := range frame.Scan(opened, 0, f.size) {
		if err == nil {
			err = visit(found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// secureEnd writes the last commit again, since it may be readable and yet not durable.
func (l *Log) secureEnd(f *file, opened disk.File) error {
	var from, to int64
	for found, err := range frame.Scan(opened, 0, f.size) {
		if err != nil {
			return err
		}
		if found.Tag >= f.first {
			from, to = found.Offset, found.End()
		}
	}
	return disk.Rewrite(l.fs, l.path(f.first), from, to)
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
