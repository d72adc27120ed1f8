package collate

import (
	"bytes"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
)

// walk is how far an outline has been gone through.
type walk struct {
	cell   int32
	uses   []block.OutlineUse // from the next loud record's on
	extras []block.OutlineExtra
	extra  block.OutlineExtra // of the cell; its build is a copy
	spans  int                // of the block, or zero unless every lane takes some of it
	level  int                // events that the block has on all lanes
}

// take compares the block that was last looked at.
func (c *Collator) take(b *block.Block, leaf *Leaf) Alarm {
	leaf.Carried = len(c.records)
	oldKeys := len(c.keys)
	if !c.number() {
		return KeyClash
	}
	w := walk{uses: c.outline.Uses, extras: c.outline.Extras, spans: len(c.parts)}
	for lane := range c.room.lanes {
		if leaf.To[lane] == leaf.From[lane] {
			w.spans = 0
		}
	}
	for i, p := range c.parts {
		if alarm := c.takeSpan(&w, &b.Extents[i], p, leaf); alarm != Calm {
			return alarm
		}
	}
	c.room.compareOwns(leaf)
	// What waits is gone through at each match, so a partition has none until it is over.
	inAPartition := c.carried > 4*int(c.runUp()) && w.level < len(c.outline.Events)/2
	if leaf.Crowded = inAPartition && c.outline.Size() < 2*c.waitingBytes(); !leaf.Crowded {
		return c.settle(leaf)
	}
	for i := oldKeys; i < len(c.keys); i++ {
		c.keys[i].name = strings.Clone(c.keys[i].name)
	}
	return Calm
}

// number finds the room's numbers for the outline's origins, and the batch's for its loud keys. It reports false if two keys clash.
func (c *Collator) number() (ok bool) {
	o, origins := &c.outline, 0
	c.originIDs, c.keyIDsOf, c.eventIDsOf = sized(c.originIDs, len(o.Origins)), sized(c.keyIDsOf, len(o.Keys)), sized(c.eventIDsOf, len(o.Events))
	clear(c.eventIDsOf)
	c.room.Origins.Many(func(dot func(history.ID) history.Dot) {
		for i, name := range o.Origins {
			if c.originIDs[i] = noOrigin; name != "" {
				c.originIDs[i] = int32(dot(history.ID{Origin: name}).Origin)
				origins = max(origins, int(c.originIDs[i])+1)
			}
		}
	})
	for i := range c.room.lanes {
		c.room.lanes[i].tops = lengthened(c.room.lanes[i].tops, origins)
	}
	for i := range o.Keys {
		if k := &o.Keys[i]; k.Loud {
			if c.keyIDsOf[i], ok = c.keyID(k.Name, k.Hash); !ok {
				return false
			}
		}
	}
	return true
}

// noOrigin is that of a check or a restore.
const noOrigin = -1

func (c *Collator) takeSpan(w *walk, x *block.Extent, p part, leaf *Leaf) Alarm {
	o := &c.outline
	if p.lane >= 0 {
		l := &c.room.lanes[p.lane]
		if p.skipped == 0 && l.chain != (history.ChainHash{}) && l.chain != x.Prev {
			return OtherChain
		}
		l.chain, c.room.At[p.lane] = x.Chain, x.Last
	}
	for n := range x.Len() {
		if len(w.extras) > 0 && w.extras[0].Cell == w.cell {
			w.nextExtra()
		}
		number := o.Cells[w.cell]
		w.cell++
		var uses []block.OutlineUse
		if e := &o.Events[number]; e.Loud {
			uses, w.uses = w.uses[:len(o.KeysOf(e))], w.uses[len(o.KeysOf(e)):]
		}
		if p.lane < 0 || n < p.skipped {
			continue
		}
		if alarm := c.takeRecord(w, Place{p.lane, x.First + history.Pos(n)}, number, uses, leaf); alarm != Calm {
			return alarm
		}
	}
	return Calm
}

func (w *walk) nextExtra() {
	build := w.extra.Build
	if w.extra, w.extras = w.extras[0], w.extras[1:]; w.extra.Build != build {
		build = strings.Clone(w.extra.Build)
	}
	w.extra.Build = build
}

// takeRecord moves a lane past a record of one of the outline's events, and adds that to the batch if it is loud.
func (c *Collator) takeRecord(w *walk, at Place, number int32, uses []block.OutlineUse, leaf *Leaf) Alarm {
	o, l := &c.outline, &c.room.lanes[at.Lane]
	e := &o.Events[number]
	origin := c.originIDs[e.Origin]
	switch {
	case w.extra.Whole:
		return WholeState
	case w.extra.Kind != history.Event:
		return takeCheck(l, at, &w.extra, leaf)
	case origin == noOrigin || e.Seq > l.tops[origin]+1:
		return OutOfTurn
	}
	dot := history.Dot{Origin: uint32(origin), Seq: e.Seq}
	if e.Seq <= l.tops[origin] {
		return c.takeRepeat(w, at, dot, e, uses, leaf)
	}
	l.tops[origin] = e.Seq
	for _, parent := range o.ParentsOf(e) {
		if origin := c.originIDs[parent.Origin]; origin == noOrigin || parent.Seq > l.tops[origin] {
			return MissingParent
		}
	}
	l.size, l.digest = l.size+1, l.digest+digestOf(dot)
	if at.Lane == 0 && int(e.Spans) >= len(c.room.lanes) {
		w.level++
	}
	if e.Loud {
		if alarm := c.takeLoud(w, at, dot, number, uses); alarm != Calm {
			return alarm
		}
	} else if at.Lane == 0 && len(o.KeysOf(e)) > 0 {
		leaf.Events++
	}
	if w.extra.OwnHash != "" {
		l.owns, leaf.Owned = append(l.owns, own{l.size, l.digest, l.sum, xxh3.HashString(w.extra.OwnHash), at.Pos}), leaf.Owned|1<<at.Lane
	}
	return Calm
}

func (c *Collator) takeLoud(w *walk, at Place, dot history.Dot, number int32, uses []block.OutlineUse) Alarm {
	o, l, firstUse := &c.outline, &c.room.lanes[at.Lane], len(c.uses)
	e := &o.Events[number]
	for i, k := range o.KeysOf(e) {
		u := uses[i]
		c.uses, l.sum = append(c.uses, use{c.keyIDsOf[k], u.Before, u.After}), l.sum+o.Hash(u.After)-o.Hash(u.Before)
	}
	if c.eventIDsOf[number] == 0 {
		id, ok := c.addEvent(dot, e.Payload, int(e.Spans) != w.spans || c.hadElsewhere(at.Lane, dot))
		if !ok {
			return TwoPayloads
		}
		c.eventIDsOf[number] = id + 1
	}
	if !c.addRecord(c.eventIDsOf[number]-1, at, w.extra.Build, firstUse) {
		return Drifted
	}
	return Calm
}

func (c *Collator) hadElsewhere(lane int, dot history.Dot) bool {
	for i := range c.room.lanes {
		if i != lane && c.room.lanes[i].reaches(dot) {
			return true
		}
	}
	return false
}

func takeCheck(l *lane, at Place, x *block.OutlineExtra, leaf *Leaf) Alarm {
	switch {
	case x.Kind == history.Restore:
		return Restored
	case x.OwnHash != "" && (l.holed != nil || !l.restates(x.OwnHash)): // its cut may be the first to have the holes
		return OwnHashMoved
	}
	leaf.Checks = append(leaf.Checks, Check{at, x.State, bytes.Clone(x.Cut)})
	return Calm
}

// takeRepeat lets an event come again that finds each key as it was left, and leaves it so.
func (c *Collator) takeRepeat(w *walk, at Place, dot history.Dot, e *block.OutlineEvent, uses []block.OutlineUse, leaf *Leaf) Alarm {
	o, l := &c.outline, &c.room.lanes[at.Lane]
	switch fillsAHole := l.holed != nil && l.holed.Reaches(dot) && !l.holed.Has(dot); {
	case fillsAHole || !e.Loud:
		return OutOfTurn
	case w.extra.OwnHash != "" && !l.restates(w.extra.OwnHash):
		return OwnHashMoved
	case slices.ContainsFunc(uses, func(u block.OutlineUse) bool { return o.Hash(u.Before) != o.Hash(u.After) }):
		return Repeated
	}
	for i, id := range o.KeysOf(e) {
		k, found := &c.keys[c.keyIDsOf[id]], o.Hash(uses[i].Before)
		if k.known>>at.Lane&1 == 0 {
			leaf.Claims = append(leaf.Claims, Claim{Place: at, Key: strings.Clone(k.name), Hash: found})
		} else if k.now[at.Lane] != found {
			return Drifted
		}
	}
	return Calm
}
