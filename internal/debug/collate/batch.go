package collate

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
)

// batch is the loud records that have yet to be matched. Their payloads and values are texts of the collator's outline.
type batch struct {
	events   []event
	records  []record // each lane's in order
	uses     []use
	keys     []key
	keyLists []int32
	keyIDs   map[uint64]int32
	partial  map[history.Dot]int32 // the events that may get records from another of an outline's
}

type event struct {
	dot     history.Dot
	records [Lanes]int32
	keys    [2]int32 // in keyLists: those of any record, in order
	payload block.Text
	stamp   int32 // of the last search that met it
	lanes   uint8 // that have it
	blocked bool  // it is in no match yet
	untied  bool  // not all its records list the same keys
}

type record struct {
	pos   history.Pos
	build string
	event int32
	slots int32 // where its own begin in matcher.slots
	uses  [2]int32
	lane  uint8
}

type use struct {
	key           int32
	before, after block.Text
}

type key struct {
	name     string
	hash     uint64
	now      [Lanes]uint64 // what each lane's last record left
	known    uint8         // has a bit for each lane that has one
	from, to [Lanes]int32  // its strands, as far as they are matched
	damage   int32         // its index in Leaf.Damaged, from 1
	next     int32         // its number in the next batch, from 1
	tied     bool          // it shares an event with another key
	untied   bool          // some lane's record of such an event doesn't list it
}

// mostClearedKeys bounds the maps that are used again, since to clear one takes as long as it has ever been.
const mostClearedKeys = 1 << 12

func (b *batch) reset() {
	b.events, b.records, b.uses, b.keys, b.keyLists = b.events[:0], b.records[:0], b.uses[:0], b.keys[:0], b.keyLists[:0]
	if len(b.keyIDs) > mostClearedKeys || len(b.partial) > mostClearedKeys || b.keyIDs == nil {
		b.keyIDs, b.partial = map[uint64]int32{}, map[history.Dot]int32{}
	}
	clear(b.keyIDs)
	clear(b.partial)
}

func (b *batch) keysOf(e *event) []int32 { return b.keyLists[e.keys[0]:e.keys[1]] }

func (b *batch) usesOf(r *record) []use { return b.uses[r.uses[0]:r.uses[1]] }

func (b *batch) recordOf(event int32, lane int) *record {
	return &b.records[b.events[event].records[lane]]
}

func (b *batch) waitsOn(keyHash uint64) bool {
	_, waits := b.keyIDs[keyHash]
	return waits
}

// keyID numbers a key. It reports false if another has its hash.
func (b *batch) keyID(name string, hash uint64) (id int32, ok bool) {
	id, known := b.keyIDs[hash]
	if !known {
		id, b.keys = int32(len(b.keys)), append(b.keys, key{name: name, hash: hash})
		b.keyIDs[hash] = id
	}
	return id, !known || b.keys[id].name == name
}

// addEvent numbers an event. One that is partial may have a number already, and it reports false if that has another payload.
func (c *Collator) addEvent(dot history.Dot, payload block.Text, partial bool) (id int32, ok bool) {
	if partial {
		if id, known := c.partial[dot]; known {
			return id, bytes.Equal(c.outline.Bytes(payload), c.outline.Bytes(c.events[id].payload))
		}
		c.partial[dot] = int32(len(c.events))
	}
	c.events = append(c.events, event{dot: dot, payload: payload})
	return int32(len(c.events) - 1), true
}

// addRecord adds a lane's record of an event, whose uses are the batch's last, from some index on.
// It reports false if one doesn't find its key as the last left it.
func (c *Collator) addRecord(id int32, at Place, build string, firstUse int) (ok bool) {
	e, uses, bit := &c.events[id], c.uses[firstUse:], uint8(1)<<at.Lane
	sameKeys := int(e.keys[1]-e.keys[0]) == len(uses)
	for i, u := range uses {
		k := &c.keys[u.key]
		if k.known&bit != 0 && k.now[at.Lane] != c.outline.Hash(u.before) {
			return false
		}
		k.known, k.now[at.Lane] = k.known|bit, c.outline.Hash(u.after)
		sameKeys = sameKeys && c.keyLists[int(e.keys[0])+i] == u.key
	}
	if !sameKeys {
		c.addKeys(e, uses)
	}
	e.lanes, e.records[at.Lane] = e.lanes|bit, int32(len(c.records))
	c.records = append(c.records, record{})
	r := &c.records[len(c.records)-1] // filled in place, since a copy would wait for its narrow stores
	r.pos, r.build, r.event, r.lane = at.Pos, build, id, uint8(at.Lane)
	r.uses[0], r.uses[1] = int32(firstUse), int32(len(c.uses))
	return true
}

func (b *batch) addKeys(e *event, uses []use) {
	start := len(b.keyLists)
	for _, u := range uses {
		b.keyLists = append(b.keyLists, u.key)
	}
	if e.untied = e.lanes != 0; e.untied {
		b.keyLists = append(b.keyLists, b.keysOf(e)...)
		slices.SortFunc(b.keyLists[start:], func(x, y int32) int { return strings.Compare(b.keys[x].name, b.keys[y].name) })
		b.keyLists = b.keyLists[:start+len(slices.Compact(b.keyLists[start:]))]
	}
	e.keys = [2]int32{int32(start), int32(len(b.keyLists))}
}

// enter begins a batch with the records that wait in a room.
func (c *Collator) enter(r *Room) Alarm {
	c.forget()
	waiting := r.waiting
	c.room, r.waiting = r, nil
	for _, w := range waiting {
		firstUse := len(c.uses)
		for _, change := range w.Changes {
			id, ok := c.keyID(change.Key, xxh3.HashString(change.Key))
			if !ok {
				return KeyClash
			}
			add := func(value []byte) block.Text { return c.outline.Add(value, history.KeyHash(change.Key, value).Lo) }
			c.uses = append(c.uses, use{id, add(change.Before), add(change.After)})
		}
		id, ok := c.addEvent(r.Origins.Dot(w.ID), c.outline.Add(w.Payload, 0), true)
		if !ok {
			return TwoPayloads
		}
		if !c.addRecord(id, Place{w.lane, w.Pos}, w.MarkedBuild(), firstUse) {
			return Drifted
		}
	}
	return Calm
}

// carry begins the next batch with the records that are blocked.
func (c *Collator) carry(leaf *Leaf) Alarm {
	c.notePassed()
	c.batch, c.spare, c.outline.Texts, c.spareTexts = c.spare, c.batch, c.spareTexts, c.outline.Texts
	c.reset()
	c.outline.Reset()
	old, everyLane := &c.spare, uint8(1<<len(c.room.lanes)-1)
	keep := func(text block.Text) block.Text {
		return c.outline.Add(c.spareTexts.Bytes(text), c.spareTexts.Hash(text))
	}
	c.eventIDsOf = sized(c.eventIDsOf, len(old.events))
	clear(c.eventIDsOf)
	for i := range old.records {
		r := &old.records[i]
		e := &old.events[r.event]
		if !e.blocked {
			continue
		}
		firstUse := len(c.uses)
		for _, u := range old.usesOf(r) { // none of this can fail, since the old batch has passed the same tests
			k := &old.keys[u.key]
			if k.next == 0 {
				id, _ := c.keyID(strings.Clone(k.name), k.hash)
				k.next = id + 1
			}
			c.uses = append(c.uses, use{k.next - 1, keep(u.before), keep(u.after)})
		}
		if c.eventIDsOf[r.event] == 0 {
			id, _ := c.addEvent(e.dot, keep(e.payload), e.lanes != everyLane)
			c.eventIDsOf[r.event] = id + 1
		}
		c.addRecord(c.eventIDsOf[r.event]-1, Place{int(r.lane), r.pos}, r.build, firstUse)
		leaf.Crowded = leaf.Crowded || r.pos+c.runUp() <= c.room.At[r.lane]
	}
	if c.carried = len(c.records); c.outline.Size() > c.waitingBytes() {
		return NeverMatched
	}
	return Calm
}

// notePassed keeps the keys of the matched records that follow a blocked one. Another lane's record of that may yet list them.
func (c *Collator) notePassed() {
	r := c.room
	if c.hadQuiet || !c.AllLoud {
		r.passed, r.passedFrom, c.hadQuiet = nil, r.At, false
		return
	}
	if r.passed == nil {
		r.passed = map[laneKey]history.Pos{}
	}
	var firstBlocked Positions
	for i := range c.records {
		record := &c.records[i]
		if e := &c.events[record.event]; e.blocked {
			firstBlocked[record.lane] = cmp.Or(firstBlocked[record.lane], record.pos)
		} else if firstBlocked[record.lane] != 0 {
			for _, id := range c.keysOf(e) {
				r.passed[laneKey{record.lane, c.keys[id].hash}] = record.pos
			}
		}
	}
	maps.DeleteFunc(r.passed, func(k laneKey, pos history.Pos) bool { return firstBlocked[k.lane] == 0 || pos < firstBlocked[k.lane] })
}

func (c *Collator) runUp() history.Pos { return cmp.Or(c.RunUp, DefaultRunUp) }

func (c *Collator) waitingBytes() int { return cmp.Or(c.WaitingBytes, DefaultWaitingBytes) }
