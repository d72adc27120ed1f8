// Package memory is a source.Source that holds its records in memory, for tests
// and small experiments. Its chains and checkpoints are the real ones.
package memory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// Source holds rooms. The zero value is ready, and logs may grow between or
// during queries. Set the exported fields before the first use.
type Source struct {
	// Automatic is that of every source.Log.
	Automatic bool
	Interval  uint64 // between checkpoints; zero is history.DefaultInterval
	SpanSize  int    // reads are widened to, and cut at, multiples of this; zero is 256

	mu    sync.RWMutex
	rooms map[string]*room
	read  atomic.Int64
}

var (
	_ source.Source     = (*Source)(nil)
	_ source.MarkWriter = (*Source)(nil)
)

type room struct {
	logs    map[string]*log
	members []string
	marks   map[string]source.Mark
	origins history.Origins
}

type log struct {
	start       history.ChainHash
	records     []history.Record
	chains      []history.ChainHash // after each record
	checkpoints []history.Checkpoint
	progress    history.Progress
	restores    []history.Pos
	missing     []source.Missing
	expired     history.Pos
	tail        source.Tail
	dropped     map[string]source.Drop
}

// Append adds copies of records to a log, which starts out Closed. A jump in
// their positions is a declared gap, and a position of zero is the next one.
func (s *Source) Append(room, replica string, records ...history.Record) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.log(room, replica)
	var chainer history.Chainer
	var content []byte
	for i := range records {
		next := l.progress.Pos + 1
		r := history.Record{Pos: cmp.Or(records[i].Pos, next), Time: records[i].Time}
		if r.Pos < next {
			return fmt.Errorf("replica %q: position %d is already there", replica, r.Pos)
		}
		content = records[i].AppendContent(content[:0])
		if err := r.ReadContent(bytes.Clone(content)); err != nil {
			return fmt.Errorf("replica %q, position %d: %w", replica, r.Pos, err)
		}
		if _, err := l.progress.Advance(&r); err != nil {
			return fmt.Errorf("replica %q, position %d: %w", replica, r.Pos, err)
		}
		if r.Pos > next {
			l.lose(source.Range{Replica: replica, From: next, To: r.Pos - 1}, source.Gap)
		}
		chain := chainer.Next(l.chainBefore(len(l.records)), r.Pos, content)
		l.records, l.chains = append(l.records, r), append(l.chains, chain)
		if l.progress.CheckpointDue(&r, cmp.Or(s.Interval, history.DefaultInterval)) {
			l.checkpoints = append(l.checkpoints, l.progress.Checkpoint(chain))
		}
		if r.Kind == history.Restore {
			l.restores = append(l.restores, r.Pos)
		}
	}
	return nil
}

// SetTail says what is known about a log beyond its end.
func (s *Source) SetTail(room, replica string, tail source.Tail) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log(room, replica).tail = tail
}

// SetMembers declares a room's replicas, captured or not.
func (s *Source) SetMembers(room string, members ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room(room).members = slices.Sorted(slices.Values(members))
}

// Drop says that a log listed a member through some position, and not since.
func (s *Source) Drop(room, member string, after history.Place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.log(room, after.Replica)
	dropped := map[string]source.Drop{} // heads share the old one
	maps.Copy(dropped, l.dropped)
	dropped[member], l.dropped = source.Drop{After: after.Pos}, dropped
}

// Lose makes records that were captured unreadable, for the given reason.
func (s *Source) Lose(room string, lost source.Range, reason source.Reason) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log(room, lost.Replica).lose(lost, reason)
}

// Expire drops a log's records through its last checkpoint at or before pos,
// and returns that checkpoint's position. A closed log can expire whole.
func (s *Source) Expire(room, replica string, pos history.Pos) history.Pos {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.log(room, replica)
	if end := l.progress.Pos; pos >= end && l.tail == source.Closed && l.checkpoint(end).Pos < end {
		l.checkpoints = append(l.checkpoints, l.progress.Checkpoint(l.chainBefore(len(l.records))))
	}
	l.expired = max(l.expired, l.checkpoint(pos).Pos)
	return l.expired
}

// PutMarks implements source.MarkWriter.
func (s *Source) PutMarks(_ context.Context, room string, marks []source.Mark) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	stored := s.room(room).marks
	for _, m := range marks {
		if m.Version >= stored[m.Key].Version {
			m.Value = bytes.Clone(m.Value)
			stored[m.Key] = m // a deletion stays, so that an older version can't return
		}
	}
	return nil
}

// DropMarks loses those of a room's marks that drop picks. It asks in order of key.
func (s *Source) DropMarks(room string, drop func(source.Mark) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stored := s.room(room).marks
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		if drop(stored[key]) {
			delete(stored, key)
		}
	}
}

func (s *Source) room(name string) *room {
	if s.rooms == nil {
		s.rooms = map[string]*room{}
	}
	if s.rooms[name] == nil {
		s.rooms[name] = &room{logs: map[string]*log{}, marks: map[string]source.Mark{}}
	}
	return s.rooms[name]
}

func (s *Source) log(room, replica string) *log {
	r := s.room(room)
	if r.logs[replica] == nil {
		r.logs[replica] = &log{
			start:    history.ChainStart(room, replica),
			progress: history.Progress{Cut: history.NewCut(&r.origins)},
			tail:     source.Closed,
		}
	}
	return r.logs[replica]
}

var errNoLog = errors.New("no such replica")

// existing is log for readers.
func (s *Source) existing(room, replica string) (*log, error) {
	r := s.rooms[room]
	if r == nil {
		return nil, source.ErrNoRoom
	}
	if r.logs[replica] == nil {
		return nil, fmt.Errorf("%w: %q", errNoLog, replica)
	}
	return r.logs[replica], nil
}

func (l *log) lose(lost source.Range, reason source.Reason) {
	l.missing = append(l.missing, source.Missing{Range: lost, Reason: reason})
	slices.SortFunc(l.missing, func(a, b source.Missing) int { return cmp.Compare(a.From, b.From) })
}

func (l *log) chainBefore(index int) history.ChainHash {
	if index == 0 {
		return l.start
	}
	return l.chains[index-1]
}
