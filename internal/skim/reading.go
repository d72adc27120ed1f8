package skim

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/timeline"
)

// none stands for a missing index.
const none = -1

// reading is a room's new records, with their events and keys numbered and their values hashed.
type reading struct {
	replayer *replay.Replayer
	origins  *history.Origins
	sequels  []source.Sequel
	logs     []numbered
	events   []event
	parents  []history.Dot
	records  []int32 // for each event and each log: its record there, or none
	size     int     // the largest so far, as an index of readings

	eventNumbers map[history.ID]int32
	keyNumbers   map[string]int32
	latest       []int32 // by key: its last touch in the log being numbered
	entry        timeline.Entry
	walker       walker
}

func newReading() *reading {
	return &reading{eventNumbers: map[history.ID]int32{}, keyNumbers: map[string]int32{}}
}

// event is what the replicas' records of one event have in common.
type event struct {
	model       *history.Record // the first of them
	log, record int32           // where that lies
	firstParent int32
	dot         history.Dot
}

// numbered is one log's part of a reading.
type numbered struct {
	base    *history.Progress // just before its records; nil if no pair needs them
	first   history.Pos
	records []history.Record
	notes   []note  // by record
	touches []touch // in order
}

type note struct {
	event, firstTouch, endTouch int32
	reproduced                  bool
}

// touch is one record's use of one key. Its values are their terms in the state hash.
type touch struct {
	before, after history.StateHash
	key, record   int32
}

func (l *numbered) touchesOf(record int32) []touch {
	return l.touches[l.notes[record].firstTouch:l.notes[record].endTouch]
}

func (l *numbered) change(t int32) *history.Change {
	record := l.touches[t].record
	return &l.records[record].Changes[t-l.notes[record].firstTouch]
}

// recordsOf lists an event's record in each log.
func (x *reading) recordsOf(event int32) []int32 {
	return x.records[int(event)*len(x.logs):][:len(x.logs)]
}

// read fetches each log from the earliest place that a pair has on it, or else from its end.
func (x *reading) read(ctx context.Context, src source.Source, room *Room, pairs []*Pair, replayer *replay.Replayer) error {
	x.replayer, x.sequels, x.logs = replayer, resized(x.sequels, len(room.Logs)), resized(x.logs, len(room.Logs))
	for i, l := range room.Logs {
		s := &x.sequels[i]
		s.Replica, s.Epoch, s.From, x.logs[i].base = l.Replica, l.Epoch, l.End+1, nil
	}
	for _, p := range pairs {
		for side, log := range p.Logs {
			if l := &x.logs[log]; l.base == nil || p.From[side] < l.base.Pos {
				l.base, x.sequels[log].From, x.origins = p.Progress[side], p.From[side]+1, p.Progress[side].Cut.Origins()
			}
		}
	}
	for _, p := range pairs {
		if max(p.From[0]-x.logs[p.Logs[0]].base.Pos, p.Seen-x.logs[p.Logs[1]].base.Pos) > source.MaxSequel/2 {
			return ErrNotCalm // another pair is so far behind that this one would never get its turn
		}
	}
	if err := source.Follow(ctx, src, room.Name, x.sequels); err != nil {
		return errors.Join(ErrUnread, err)
	}
	clear(x.eventNumbers)
	clear(x.keyNumbers)
	x.events, x.parents, x.records, x.latest = x.events[:0], x.parents[:0], x.records[:0], x.latest[:0]
	for i := range x.logs {
		if err := x.number(int32(i)); err != nil {
			return err
		}
	}
	return nil
}

// number takes in one log. Each record must be a new event that is like its
// other records, and must find the values that the last ones left.
func (x *reading) number(log int32) error {
	l, s := &x.logs[log], &x.sequels[log]
	l.first, l.records, l.notes, l.touches = s.From, s.Records, l.notes[:0], l.touches[:0]
	x.latest = blank(x.latest, len(x.latest))
	for i := range int32(len(l.records)) {
		r := &l.records[i]
		if r.Kind != history.Event {
			return ErrNotCalm
		}
		if l.base == nil {
			continue
		}
		number := x.eventOf(log, i)
		places := x.recordsOf(number)
		if places[log] != none {
			return ErrNotCalm
		}
		places[log] = i
		l.notes = append(l.notes, note{event: number, firstTouch: int32(len(l.touches)), endTouch: int32(len(l.touches) + len(r.Changes))})
		if e := &x.events[number]; !x.addTouches(l, i, e) {
			return ErrNotCalm
		} else if err := x.confirm(log, i, e); err != nil {
			return err
		}
	}
	return nil
}

func (x *reading) eventOf(log, record int32) int32 {
	l := &x.logs[log]
	r := &l.records[record]
	if record > 0 { // replicas mostly apply events in the same order
		if next := l.notes[record-1].event + 1; int(next) < len(x.events) && x.events[next].model.ID == r.ID {
			return next
		}
	}
	number, known := x.eventNumbers[r.ID]
	if known {
		return number
	}
	number = int32(len(x.events))
	x.eventNumbers[r.ID] = number
	x.events = append(x.events, event{model: r, log: log, record: record, firstParent: int32(len(x.parents)), dot: x.origins.Dot(r.ID)})
	for _, parent := range r.Parents {
		x.parents = append(x.parents, x.origins.Dot(parent))
	}
	for range x.logs {
		x.records = append(x.records, none)
	}
	return number
}

// addTouches hashes only the values that neither the key's last touch nor the event's model has had hashed.
func (x *reading) addTouches(l *numbered, record int32, e *event) (ok bool) {
	r, model := &l.records[record], e.model
	if r != model && (len(r.Changes) != len(model.Changes) || !bytes.Equal(r.Payload, model.Payload) || !slices.Equal(r.Parents, model.Parents)) {
		return false
	}
	for i := range r.Changes {
		c, like := &r.Changes[i], &model.Changes[i]
		var t touch
		if r == model {
			t.key = x.keyOf(c.Key)
		} else if t = x.logs[e.log].touchesOf(e.record)[i]; c.Key != like.Key {
			return false
		}
		if last := x.latest[t.key]; last != none {
			if t.before = l.touches[last].after; !bytes.Equal(l.change(last).After, c.Before) {
				return false
			}
		} else if r == model || !bytes.Equal(c.Before, like.Before) {
			t.before = history.KeyHash(c.Key, c.Before)
		}
		if r == model || !bytes.Equal(c.After, like.After) {
			t.after = history.KeyHash(c.Key, c.After)
		}
		t.record, x.latest[t.key] = record, int32(len(l.touches))
		l.touches = append(l.touches, t)
	}
	return true
}

func (x *reading) keyOf(key string) int32 {
	number, known := x.keyNumbers[key]
	if !known {
		number = int32(len(x.latest))
		x.keyNumbers[key], x.latest = number, append(x.latest, none)
	}
	return number
}

// confirm accepts a record that is like an earlier log's. Failing that, the reducer must give both it and the model.
func (x *reading) confirm(log, record int32, e *event) error {
	if log == e.log {
		return nil
	}
	l := &x.logs[log]
	for other, twin := range x.recordsOf(l.notes[record].event)[:log] {
		if o := &x.logs[other]; twin != none && o.records[twin].Build() == l.records[record].Build() && sameValues(o.touchesOf(twin), l.touchesOf(record)) {
			l.notes[record].reproduced = o.notes[twin].reproduced
			return nil
		}
	}
	if err := x.reproduce(&x.logs[e.log], e.record); err != nil {
		return err
	}
	return x.reproduce(l, record)
}

func sameValues(a, b []touch) bool {
	for i := range a {
		if a[i].before != b[i].before || a[i].after != b[i].after {
			return false
		}
	}
	return true
}

func (x *reading) reproduce(l *numbered, record int32) error {
	e, err := x.entryOf(l, record)
	if err != nil {
		return err
	}
	verdict, err := x.replayer.Verify(e)
	if l.notes[record].reproduced = verdict == replay.Right; err == nil && verdict != replay.Right {
		return ErrNotCalm
	}
	return err
}

// entryOf returns a record in the form that is replayed, which is valid until the next call.
func (x *reading) entryOf(l *numbered, record int32) (*timeline.Entry, error) {
	if l.records[record].Whole() {
		return nil, ErrNotCalm // its replay starts from a snapshot further back
	}
	x.entry.Record, x.entry.Dot = &l.records[record], x.events[l.notes[record].event].dot
	x.entry.Reproduced.Store(l.notes[record].reproduced)
	return &x.entry, nil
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
