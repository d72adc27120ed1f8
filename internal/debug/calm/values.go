package calm

import (
	"bytes"
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

const maxValueBytes = 64 << 20

// values has what each log has left under each key since its last multiple of short.Reach, which its short records may
// rest on. Logs that agree share a value. Nothing here is trusted, since what is spelled out must match its chain.
type values struct {
	items []value // in the order of their bytes
	text  []byte
}

type value struct {
	key, lanes uint64 // its name's hash, and a bit for each lane that has it
	from, to   uint32
}

func (v *values) bytes() int { return cap(v.text) + cap(v.items)*int(unsafe.Sizeof(value{})) }

func (v *values) add(key, lanes uint64, text []byte) {
	if len(v.text)+len(text) > cap(v.text) { // append would leave much unused, in each of many rooms
		v.text = append(make([]byte, 0, (len(v.text)+len(text))*9/8), v.text...)
	}
	v.items = append(v.items, value{key, lanes, uint32(len(v.text)), uint32(len(v.text) + len(text))})
	v.text = append(v.text, text...)
}

// compact drops the values that no lane has any more.
func (v *values) compact() {
	kept, end := v.items[:0], uint32(0)
	for _, item := range v.items {
		if item.lanes == 0 {
			continue
		} else if item.from > end {
			item.from, item.to = end, end+uint32(copy(v.text[end:], v.text[item.from:item.to]))
		}
		kept, end = append(kept, item), item.to
	}
	v.items, v.text = kept, v.text[:end]
}

// bitOf gives a lane its place in value.lanes. Once all are taken, the retired lanes give up theirs, and their values.
func (r *Room) bitOf(l *lane) uint64 {
	if l.valueBit != 0 {
		return l.valueBit
	}
	var taken, retired uint64
	for _, other := range r.lanes {
		if taken |= other.valueBit; other.retired {
			retired |= other.valueBit
		}
	}
	if ^taken == 0 {
		taken &^= retired
		for _, other := range r.lanes {
			other.valueBit &^= retired
		}
		for i := range r.values.items {
			r.values.items[i].lanes &^= retired
		}
	}
	l.valueBit = ^taken & (taken + 1)
	return l.valueBit
}

// sowValues takes those of a seed.
func (r *Room) sowValues(l *lane, left short.Values, known map[uint64]int) {
	for name, text := range left {
		key := xxh3.HashString(name)
		if i, found := known[key]; found && bytes.Equal(r.values.text[r.values.items[i].from:r.values.items[i].to], text) {
			r.values.items[i].lanes |= r.bitOf(l)
		} else if len(text) > 0 {
			known[key] = len(r.values.items)
			r.values.add(key, r.bitOf(l), text)
		}
	}
}

// leaving is what a lane's records in the outline have left, by the numbers of keyIndex.
type leaving struct {
	texts   []block.Text // 1 plus each, or zero
	forgets bool         // all that it had before
}

// noteLeft takes in a record that its lane has just passed.
func (c *comparison) noteLeft(l *lane, at cursor) {
	if l.pos == short.Earliest(l.pos) {
		c.leaving.forgets = true
		clear(c.leaving.texts)
	}
	if c.extraAt(at).Kind == history.Event {
		for i, key := range c.outline.KeysOf(c.eventAt(at)) {
			c.leaving.texts[c.keyOf[key]] = c.outline.Uses[int(at.use)+i].After + 1
		}
	}
}

// keepLeft moves what has been noted to the room's values.
func (c *comparison) keepLeft(l *lane) {
	v, bit, texts := &c.values, c.bitOf(l), c.leaving.texts
	const isKept = block.Absent + 1 // and so needs no new value, as an absent one doesn't
	for i := range v.items {
		item := &v.items[i]
		number, found := c.keyIndex.find(item.key)
		switch {
		case found && texts[number] > isKept && bytes.Equal(v.text[item.from:item.to], c.outline.Bytes(texts[number]-1)):
			item.lanes, texts[number] = item.lanes|bit, isKept
		case found && texts[number] > 0, c.leaving.forgets:
			item.lanes &^= bit
		}
	}
	v.compact()
	for number, text := range texts {
		if text > isKept {
			v.add(c.keyIndex.hashes[number], bit, c.outline.Bytes(text-1))
		}
	}
	c.leaving.forgets = false
	clear(texts)
}

// valuesOf returns a function that finds a lane's values, until the next call.
func (c *comparison) valuesOf(l *lane) func(key string) []byte {
	c.valueIndex.reset(len(c.values.items))
	c.valueItems = c.valueItems[:0]
	if l != nil {
		bit := c.bitOf(l)
		for _, item := range c.values.items {
			if item.lanes&bit != 0 && int(c.valueIndex.number(item.key)) == len(c.valueItems) {
				c.valueItems = append(c.valueItems, item)
			}
		}
	}
	return func(key string) []byte {
		number, found := c.valueIndex.find(xxh3.HashString(key))
		if !found {
			return nil
		}
		return c.values.text[c.valueItems[number].from:c.valueItems[number].to]
	}
}
