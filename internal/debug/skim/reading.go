package skim

import (
	"bytes"
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// none stands for a missing index.
const none = -1

// reading is a room's new records, with their events and keys numbered and their values hashed.
type reading struct {
	replayer *replay.Replayer
	logs     []numbered
	events   []event
	parents  []history.Dot
	records  []int32 // for each event and each log: its record there, or none
	pool     *sync.Pool

	eventNumbers map[history.ID]int32
	keyNumbers   map[string]int32
	latest       []int32 // by key: its last touch in the log being numbered
	entry        timeline.Entry
	walker       walker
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
	records []*history.Record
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

// fetch reads each log from the earliest place that a pair has on it, which it returns, or else from its end.
func (r *Room) fetch(ctx context.Context, src source.Source, pairs []*Pair) (sequels []source.Sequel, bases []*history.Progress, done func(), err error) {
	sequels, bases = make([]source.Sequel, len(r.Logs)), make([]*history.Progress, len(r.Logs))
	for i, l := range r.Logs {
		sequels[i] = source.Sequel{Replica: l.Replica, Epoch: l.Epoch, From: l.End + 1}
	}
	for _, p := range pairs {
		for side, log := range p.Logs {
			if bases[log] == nil || p.From[side] < bases[log].Pos {
				bases[log], sequels[log].From = p.Progress[side], p.From[side]+1
			}
		}
	}
	for _, p := range pairs {
		if max(p.From[0]-bases[p.Logs[0]].Pos, p.Seen-bases[p.Logs[1]].Pos) > source.MaxSequel/2 {
			return nil, nil, nil, ErrNotCalm // another pair is so far behind that this one would never get its turn
		}
	}
	if done, err = source.Follow(ctx, src, r.Name, sequels); err != nil {
		err = errors.Join(ErrUnread, err)
	}
	return sequels, bases, done, err
}

// readings recycles memory. They are kept by size, since a map takes as long to clear as it was ever large.
var readings [8]sync.Pool

// newReading numbers the sequels. The caller recycles it.
func newReading(sequels []source.Sequel, bases []*history.Progress, replayer *replay.Replayer) (*reading, error) {
	longest := 0
	for i := range sequels {
		longest = max(longest, len(sequels[i].Records))
	}
	pool := &readings[min(bits.Len(uint(longest))/2, len(readings)-1)]
	x, recycled := pool.Get().(*reading)
	if !recycled {
		x = &reading{pool: pool, eventNumbers: map[history.ID]int32{}, keyNumbers: map[string]int32{}}
	}
	clear(x.eventNumbers)
	clear(x.keyNumbers)
	x.replayer, x.logs = replayer, resized(x.logs, len(sequels))
	x.events, x.parents, x.records, x.latest = x.events[:0], x.parents[:0], x.records[:0], x.latest[:0]
	for i := range x.logs {
		l := &x.logs[i]
		l.base, l.first, l.records, l.notes, l.touches = bases[i], sequels[i].From, sequels[i].Records, l.notes[:0], l.touches[:0]
		if err := x.number(int32(i)); err != nil {
			return x, err
		}
	}
	return x, nil
}

func (x *reading) recycle() { x.pool.Put(x) }

// number takes in one log. Each record must be a new event that is like its
// other records, and must find the values that the last ones left.
func (x *reading) number(log int32) error {
	l := &x.logs[log]
	x.latest = blank(x.latest, len(x.latest))
	for i := range int32(len(l.records)) {
		r := l.records[i]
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
		if e := &x.events[number]; !x.addTouches(log, i, e) {
			return ErrNotCalm
		} else if err := x.confirm(log, i, e); err != nil {
			return err
		}
	}
	return nil
}

func (x *reading) eventOf(log, record int32) int32 {
	l := &x.logs[log]
	r := l.records[record]
	if record > 0 { // replicas mostly apply events in the same order
		if next := l.notes[record-1].event + 1; int(next) < len(x.events) && x.events[next].model.ID == r.ID {
			return next
		}
	}
	number, known := x.eventNumbers[r.ID]
	if known {
		return number
	}
	number, origins := int32(len(x.events)), l.base.Cut.Origins()
	x.eventNumbers[r.ID] = number
	x.events = append(x.events, event{model: r, log: log, record: record, firstParent: int32(len(x.parents)), dot: origins.Dot(r.ID)})
	for _, parent := range r.Parents {
		x.parents = append(x.parents, origins.Dot(parent))
	}
	for range x.logs {
		x.records = append(x.records, none)
	}
	return number
}

// addTouches hashes only the values that neither the key's last touch nor the event's model has had hashed.
func (x *reading) addTouches(log, record int32, e *event) (ok bool) {
	l, isModel := &x.logs[log], log == e.log
	r, model := l.records[record], e.model
	if r != model && (len(r.Changes) != len(model.Changes) || !bytes.Equal(r.Payload, model.Payload) || !slices.Equal(r.Parents, model.Parents)) {
		return false
	}
	for i := range r.Changes {
		c, like := &r.Changes[i], &model.Changes[i]
		var t touch
		if isModel {
			t.key = x.keyOf(c.Key)
		} else if t = x.logs[e.log].touchesOf(e.record)[i]; r != model && c.Key != like.Key {
			return false
		}
		last := x.latest[t.key]
		switch {
		case !isModel && (r == model || bytes.Equal(c.Before, like.Before)):
		case last != none && bytes.Equal(l.change(last).After, c.Before):
			t.before = l.touches[last].after
		default:
			t.before = history.KeyHash(c.Key, c.Before)
		}
		if last != none && t.before != l.touches[last].after {
			return false
		}
		if isModel || r != model && !bytes.Equal(c.After, like.After) {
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
	x.entry.Record, x.entry.Dot = l.records[record], x.events[l.notes[record].event].dot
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
