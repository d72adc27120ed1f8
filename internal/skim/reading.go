package skim

import (
	"bytes"
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/source"
)

// none stands for a missing index.
const none = -1

// reading is a room's new records, with their events and keys numbered.
type reading struct {
	sequels []source.Sequel
	logs    []numbered
	events  map[history.ID]int32
	keys    map[string]int32
	size    int // the largest so far, as an index of readings

	// Scratch space for one log or pair, by key and by touch.
	latest, reach, later []int32
}

// numbered is one log's part of a reading.
type numbered struct {
	first   history.Pos
	records []history.Record
	notes   []note  // by record
	touches []touch // in order
	index   []int32 // by event: its record, or none
}

type note struct {
	event, firstTouch int32
	reproduced        bool
}

// touch is one record's use of one key.
type touch struct{ key, record int32 }

func (l *numbered) change(t int32) *history.Change {
	record := l.touches[t].record
	return &l.records[record].Changes[t-l.notes[record].firstTouch]
}

// read fetches each log from its base on, or from its end if no pair needs it.
func (x *reading) read(ctx context.Context, src source.Source, room *Room, bases []*history.Progress) error {
	x.sequels, x.logs = resized(x.sequels, len(room.Logs)), resized(x.logs, len(room.Logs))
	for i, l := range room.Logs {
		s := &x.sequels[i]
		if s.Replica, s.Epoch, s.From = l.Replica, l.Epoch, l.End+1; bases[i] != nil {
			s.From = bases[i].Pos + 1
		}
	}
	if err := source.Follow(ctx, src, room.Name, x.sequels); err != nil {
		return err
	}
	clear(x.events)
	clear(x.keys)
	for i := range x.logs {
		if !x.number(&x.logs[i], &x.sequels[i]) {
			return ErrNotCalm
		}
	}
	for i := range x.logs {
		if !x.index(&x.logs[i]) {
			return ErrNotCalm
		}
	}
	return nil
}

// number reports whether all the records are events.
func (x *reading) number(l *numbered, s *source.Sequel) bool {
	l.first, l.records, l.notes, l.touches = s.From, s.Records, l.notes[:0], l.touches[:0]
	for i := range l.records {
		r := &l.records[i]
		if r.Kind != history.Event {
			return false
		}
		l.notes = append(l.notes, note{event: numberOf(x.events, r.ID), firstTouch: int32(len(l.touches))})
		for c := range r.Changes {
			l.touches = append(l.touches, touch{numberOf(x.keys, r.Changes[c].Key), int32(i)})
		}
	}
	return true
}

// index reports whether no event comes twice, and each touch finds what the last one left.
func (x *reading) index(l *numbered) bool {
	l.index, x.latest = blank(l.index, len(x.events)), blank(x.latest, len(x.keys))
	for i, n := range l.notes {
		if l.index[n.event] != none {
			return false
		}
		l.index[n.event] = int32(i)
	}
	for t, touch := range l.touches {
		if last := x.latest[touch.key]; last != none && !bytes.Equal(l.change(last).After, l.change(int32(t)).Before) {
			return false
		}
		x.latest[touch.key] = int32(t)
	}
	return true
}

func numberOf[K comparable](numbers map[K]int32, name K) int32 {
	number, known := numbers[name]
	if !known {
		number = int32(len(numbers))
		numbers[name] = number
	}
	return number
}

// resized keeps whatever the items held, for its memory.
func resized[T any](items []T, n int) []T { return slices.Grow(items[:0], n)[:n] }

func blank(indexes []int32, n int) []int32 {
	indexes = resized(indexes, n)
	for i := range indexes {
		indexes[i] = none
	}
	return indexes
}
