package calm

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// One event in sampleEvery is replayed even if its records are the same, to tell whether the reducer is the replicas'.
const sampleEvery = 1024

// match finds or adds a record's event in the window, and compares the record with the event's first.
func (c *comparison) match(at cursor, dot history.Dot, variant uint64) (number int32, _ error) {
	o, known := &c.outline, &c.eventOf[c.outline.Cells[at.cell]]
	isSample := false
	if known.number == 0 {
		e := c.eventAt(at)
		content := xxh3.Hash(o.Bytes(e.Payload))
		for _, key := range o.KeysOf(e) {
			content = mix(content + o.Keys[key].Hash)
		}
		known.number = c.eventIndex.number(digestOf(dot)) + 1
		if int(known.number) > len(c.events) {
			for _, key := range o.KeysOf(e) {
				c.keys = append(c.keys, o.Keys[key].Hash)
			}
			c.events = append(c.events, event{Dot: dot, content: content, variant: variant, came: c.now.UnixNano(), keysEnd: int32(len(c.keys))})
			c.firsts = append(c.firsts, at)
			c.known.raise(dot)
			isSample, c.seen, c.out.Events = c.seen%sampleEvery == 0, c.seen+1, c.out.Events+1
		} else if c.events[known.number-1].content != content {
			hasSameKeys := slices.EqualFunc(o.KeysOf(e), c.keysOf(int(known.number-1)), func(key int32, hash uint64) bool { return o.Keys[key].Hash == hash })
			if !hasSameKeys || c.warming || c.differ(errContent) != nil {
				return 0, errContent
			}
		}
	}
	number = known.number - 1
	e := &c.events[number]
	isAnother := variant != e.variant && !slices.Contains(known.owed[:], variant)
	if (isAnother || isSample) && !e.replayed {
		e.replayed = true
		c.oweOriginal(int(number))
	}
	if isAnother {
		c.hasVaried = true
		known.owed = [...]uint64{variant, known.owed[0]}
		c.replays.records = append(c.replays.records, c.recordAt(at, &c.replays.space))
	}
	return number, nil
}

// oweOriginal has an event's first record replayed. That is gone if every log had it, and another has joined since.
func (c *comparison) oweOriginal(event int) {
	if i := event - (len(c.events) - len(c.firsts)); i >= 0 {
		c.replays.records = append(c.replays.records, c.recordAt(c.firsts[i], &c.replays.space))
	} else if kept, isKept := c.originals[c.eventIndex.hashes[event]]; isKept {
		c.replays.records = append(c.replays.records, kept.record)
	} else {
		c.out.Doubt = ForgottenRecord
	}
}

// recordAt returns a copy of an event's record.
func (c *comparison) recordAt(at cursor, in *space) record {
	o, e := &c.outline, c.eventAt(at)
	copied := record{
		id: history.ID{Origin: c.origins.ID(c.dot(e.OutlineDot)).Origin, Seq: e.Seq}, build: in.copyString(c.extraAt(at).Build),
		payload: in.copy(o.Bytes(e.Payload)), changes: in.newChanges(len(o.KeysOf(e))),
	}
	if build := cmp.Or(copied.build, history.DefaultBuild); !slices.Contains(c.copiedBuilds, build) {
		c.copiedBuilds = append(c.copiedBuilds, strings.Clone(build))
	}
	if c.expecting != nil {
		copied.rules = c.expecting.inForce
	}
	for i, key := range o.KeysOf(e) {
		use := o.Uses[int(at.use)+i]
		copied.changes[i] = history.Change{Key: in.copyString(o.Keys[key].Name), Before: in.copy(o.Bytes(use.Before)), After: in.copy(o.Bytes(use.After))}
	}
	return copied
}

// keepOriginals copies the first records of the block's new events that another log may yet record otherwise.
func (c *comparison) keepOriginals() {
	firstNew := len(c.events) - len(c.firsts)
	var kept space
	for i := max(firstNew, c.settled()); i < len(c.events); i++ {
		if e := &c.events[i]; !e.replayed && !c.isSettled(e.Dot) {
			if c.originals == nil {
				c.originals = map[uint64]original{}
			}
			before := kept.used
			copied := c.recordAt(c.firsts[i-firstNew], &kept)
			c.originals[c.eventIndex.hashes[i]] = original{copied, e.Dot, kept.used - before}
		}
	}
}
