package collate

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/block"
)

const (
	// DefaultRunUp is the usual Collator.RunUp: the distance between two checkpoints.
	DefaultRunUp = 1024
	// DefaultWaitingBytes is the usual Collator.WaitingBytes.
	DefaultWaitingBytes = 256 << 20
)

// Collator is the space to work in. It is for one goroutine, and serves any number of rooms in turn.
// The zero value is ready, and its options may change between blocks.
type Collator struct {
	// Replayer has the room's reducer. With none, only what the records alone show is an alarm.
	Replayer *replay.Replayer
	// Cleared, if set, reports whether a record needs no replay.
	Cleared func(Place) bool
	// AllLoud has Leaf.Equal list every key that was matched.
	AllLoud bool
	// KeepsTimes has it fill in Leaf.Times.
	KeepsTimes bool
	// RunUp is as for Stand. It also sets how many records may wait before a block is taken to lie in a partition.
	RunUp history.Pos
	// WaitingBytes bounds the payloads and values that wait. More is an alarm.
	WaitingBytes int

	room    *Room // whose waiting records are in the batch
	outline block.Outline
	parts   []part // of the block that was last looked at
	level   bool   // most of that block's events are in all its spans
	times   []int64

	batch
	spare      batch
	spareTexts block.Texts
	carried    int  // records that the last match left
	hadQuiet   bool // some key was quiet since then
	sawUntied  bool // some event's keys have depended on the state

	originIDs, keyIDsOf, eventIDsOf []int32 // by the outline's numbers
	matcher
	replays
}

// part is what a lane takes of a span: its records from some index on. It is nothing if the lane is negative.
type part struct{ lane, skipped int }

// Collate takes a room's next block, and fills in a leaf, whose memory it uses again. Each lane takes the records that follow
// its position, if the block has those. It ignores the rest. After an alarm the room is of no use.
//
// The collator keeps what waits in the room until it is given another, or Release is called.
func (c *Collator) Collate(r *Room, b *block.Block, leaf *Leaf) Alarm {
	if leaf.reset(r.At); c.room != r {
		c.Release()
		leaf.Alarm = c.enter(r)
	}
	if leaf.Alarm = cmp.Or(leaf.Alarm, c.look(b, r.Replicas, leaf)); leaf.Alarm == Calm {
		leaf.Alarm = c.take(b, leaf)
	}
	if leaf.Alarm != Calm {
		c.abandon(leaf)
	}
	return leaf.Alarm
}

// Release puts what waits back in the room that was last collated. Another collator may then take it up.
func (c *Collator) Release() {
	if c.room == nil {
		return
	}
	for _, r := range c.records {
		e := &c.events[r.event]
		kept := history.Record{Pos: r.pos, ID: c.room.id(e.dot), Payload: c.outline.Bytes(e.payload), Extra: &history.Extra{Build: r.build}}
		for _, u := range c.usesOf(&r) {
			kept.Changes = append(kept.Changes, history.Change{Key: c.keys[u.key].name, Before: c.outline.Bytes(u.before), After: c.outline.Bytes(u.after)})
		}
		c.room.waiting = append(c.room.waiting, waitingRecord{int(r.lane), kept.Clone()})
	}
	c.forget()
}

func (c *Collator) forget() {
	c.room, c.carried, c.hadQuiet = nil, 0, false
	c.reset()
	c.outline.Reset()
}

// abandon forgets a room after an alarm. The keys that waited may now be matched where no leaf shows it.
func (c *Collator) abandon(leaf *Leaf) {
	for _, k := range c.keys {
		leaf.Keys = append(leaf.Keys, Touch{Key: k.hash})
	}
	c.forget()
}

// look outlines a block, and gives a leaf its end, its keys and its times.
func (c *Collator) look(b *block.Block, replicas []string, leaf *Leaf) Alarm {
	lanes, wholeSpans := c.divide(b, replicas, leaf)
	wanted := c.waitsOn
	// Only if each lane takes one span, all of it, do all have the same records of a quiet key.
	if !wholeSpans || bits.OnesCount8(lanes) < len(replicas) || c.AllLoud {
		wanted = nil
	}
	if c.outline.Read(b, wanted) != nil {
		leaf.Listing = true
		return Unreadable
	}
	o, everySpan := &c.outline, uint64(1)<<len(c.parts)-1
	lanesOf := func(spans uint64) (mask uint8) {
		if spans == everySpan {
			return lanes
		}
		for ; spans != 0; spans &= spans - 1 {
			if lane := c.parts[bits.TrailingZeros64(spans)].lane; lane >= 0 {
				mask |= 1 << lane
			}
		}
		return mask
	}
	leaf.Keys = sized(leaf.Keys, len(o.Keys))
	for i := range o.Keys {
		k := &o.Keys[i]
		leaf.Keys[i], c.hadQuiet = Touch{k.Hash, lanesOf(k.Spans), lanesOf(k.Found), !k.Loud}, c.hadQuiet || !k.Loud
	}
	leaf.Listing = slices.ContainsFunc(o.Extras, func(x block.OutlineExtra) bool { return x.Whole || x.Listed || x.Kind == history.Restore })
	c.level = 4*len(o.Events)*len(c.parts) <= 5*len(o.Cells)
	if c.KeepsTimes {
		return c.keepTimes(b, leaf)
	}
	return Calm
}

// divide shares out a block's spans. It returns a bit for each lane that gets some, and whether each gets just one whole span.
func (c *Collator) divide(b *block.Block, replicas []string, leaf *Leaf) (lanes uint8, wholeSpans bool) {
	c.parts, wholeSpans = sized(c.parts, len(b.Extents)), true
	for i := range b.Extents {
		x := &b.Extents[i]
		lane := slices.Index(replicas, x.Replica)
		if lane < 0 || !holds(x, leaf.To[lane]+1) {
			c.parts[i] = part{lane: -1}
			continue
		}
		c.parts[i] = part{lane, int(leaf.To[lane] + 1 - x.First)}
		if x.First == leaf.From[lane]+1 {
			leaf.Chains[lane][0] = timeline.Anchor{Pos: x.First - 1, Chain: x.Prev}
		}
		leaf.To[lane], leaf.Chains[lane][1] = x.Last, timeline.Anchor{Pos: x.Last, Chain: x.Chain}
		wholeSpans, lanes = wholeSpans && c.parts[i].skipped == 0 && lanes>>lane&1 == 0, lanes|1<<lane
	}
	return lanes, wholeSpans
}

func holds(x *block.Extent, pos history.Pos) bool { return x.First <= pos && pos <= x.Last }

func (c *Collator) keepTimes(b *block.Block, leaf *Leaf) Alarm {
	var err error
	if c.times, err = c.outline.AppendTimes(c.times[:0], b); err != nil {
		return Unreadable
	}
	times := c.times
	for i, p := range c.parts {
		if p.lane >= 0 {
			leaf.Times[p.lane] = append(leaf.Times[p.lane], times[p.skipped:b.Extents[i].Len()]...)
		}
		times = times[b.Extents[i].Len():]
	}
	return Calm
}
