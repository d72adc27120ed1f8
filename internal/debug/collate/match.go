package collate

import (
	"slices"

	"example.com/splitpoint/internal/format/block"
)

// matcher has a batch's records by key.
type matcher struct {
	// strands has, for each key and lane in turn, the entries of that lane's records on that key.
	strands []entry
	// slots has, for each record and each key of its event, an index in strands.
	slots []int32
	queue []int32 // of events
	stamp int32
}

// entry is a lane's record on a key. One that doesn't list the key leaves it as it was.
type entry struct {
	event         int32
	before, after block.Text
	listed        bool
}

// settle compares and forgets the greatest set of events on which all lanes match, as the pass's does.
func (c *Collator) settle(leaf *Leaf) Alarm {
	c.measureStrands()
	if !c.listStrands() {
		return Untied
	}
	if alarm := c.block(); alarm != Calm {
		return alarm
	}
	leaf.Equal = slices.Grow(leaf.Equal, len(c.keys))
	for id := range c.keys {
		if k := &c.keys[id]; k.from[0] < k.to[0] {
			if alarm := c.compare(int32(id), leaf); alarm != Calm {
				return alarm
			}
		}
	}
	if alarm := c.verify(leaf); alarm != Calm {
		return alarm
	}
	return c.carry(leaf)
}

// measureStrands gives each key an empty strand for each lane, with room for its entries.
func (c *Collator) measureStrands() {
	total := int32(0)
	for i := range c.records {
		r := &c.records[i]
		e := &c.events[r.event]
		r.slots, c.sawUntied = total, c.sawUntied || e.untied
		for _, id := range c.keysOf(e) {
			k := &c.keys[id]
			k.to[r.lane], total = k.to[r.lane]+1, total+1
			if e.untied || e.keys[1] > e.keys[0]+1 {
				k.untied, k.tied = k.untied || e.untied, true
			}
		}
	}
	c.strands, c.slots, total = sized(c.strands, int(total)), sized(c.slots, int(total)), 0
	for i := range c.keys {
		for lane, k := 0, &c.keys[i]; lane < len(c.room.lanes); lane++ {
			k.from[lane], k.to[lane], total = total, total, total+k.to[lane]
		}
	}
}

// listStrands reports false if a record lacks a key of its event, and an earlier match may have taken a later use of that.
func (c *Collator) listStrands() bool {
	for i := range c.records {
		r := &c.records[i]
		uses := c.usesOf(r)
		for n, id := range c.keysOf(&c.events[r.event]) {
			at := &c.keys[id].to[r.lane]
			s := &c.strands[*at]
			if s.event, s.listed = r.event, len(uses) > 0 && uses[0].key == id; s.listed {
				s.before, s.after, uses = uses[0].before, uses[0].after, uses[1:]
			} else if c.room.mayHavePassed(int(r.lane), c.keys[id].hash, r.pos) {
				return false
			}
			c.slots[int(r.slots)+n] = *at
			*at++
		}
	}
	return true
}

// slotsOf returns where a lane's record of an event lies in the strand of each key.
func (c *Collator) slotsOf(e *event, lane int) []int32 {
	return c.slots[c.records[e.records[lane]].slots:][:e.keys[1]-e.keys[0]]
}

func (c *Collator) strand(k *key, lane int) []entry { return c.strands[k.from[lane]:k.to[lane]] }

// block ends each strand before the events that some lane lacks, and all that follow one of those on a shared key.
func (c *Collator) block() Alarm {
	lanes := c.room.lanes
	c.queue = c.queue[:0]
	for i := range c.events {
		e := &c.events[i]
		if int(e.lanes) == 1<<len(lanes)-1 {
			continue
		}
		e.blocked, c.queue = true, append(c.queue, int32(i))
		for lane := range lanes {
			if e.lanes>>lane&1 == 0 && lanes[lane].reaches(e.dot) {
				return Overtaken
			}
		}
	}
	lacked := len(c.queue)
	for n := 0; n < len(c.queue); n++ {
		e := &c.events[c.queue[n]]
		for lane := range lanes {
			if e.lanes>>lane&1 != 0 {
				c.blockAfter(e, lane)
			}
		}
	}
	// A key so busy that some of its events are always in flight would have all its records carried for ever.
	if crowd := int(c.runUp()); len(c.queue) > 16*crowd && lacked < crowd && len(c.queue) > len(c.events)/2 {
		return NeverMatched
	}
	return Calm
}

func (c *Collator) blockAfter(e *event, lane int) {
	for i, at := range c.slotsOf(e, lane) {
		for to := &c.keys[c.keysOf(e)[i]].to[lane]; *to > at; *to-- {
			if id := c.strands[*to-1].event; !c.events[id].blocked {
				c.events[id].blocked, c.queue = true, append(c.queue, id)
			}
		}
	}
}

// digest stands for an entry's event. Two strands have had the same events where the sums of those are equal.
func (s *entry) digest() uint64 {
	x := (uint64(s.event) + 1) * 0x9E3779B97F4A7C15
	x = (x ^ x>>32) * 0xD6E8FEB86659FD93
	return x ^ x>>29
}
