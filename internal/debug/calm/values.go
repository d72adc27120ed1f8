package calm

import (
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

const maxValueBytes = 64 << 20

// values has what each log has left under each key since its last multiple of short.Reach, which its short records may
// rest on. Logs that agree share a value.
type values struct {
	items []value // in the order of their bytes
	text  []byte
}

type value struct {
	key, hash uint64 // of its name, and as in block.Texts
	lanes     uint64 // a bit for each that has it
	from, to  uint32
}

func (v *values) bytes() int { return cap(v.text) + cap(v.items)*int(unsafe.Sizeof(value{})) }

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
	v := &r.values
	for name, text := range left {
		key := xxh3.HashString(name)
		hash := block.ValueHash(key, text)
		if i, found := known[hash]; found {
			v.items[i].lanes |= r.bitOf(l)
		} else if len(text) > 0 {
			known[hash] = len(v.items)
			v.items = append(v.items, value{key, hash, r.bitOf(l), uint32(len(v.text)), uint32(len(v.text) + len(text))})
			v.text = append(v.text, text...)
		}
	}
}

// leaving is the working memory for what the records of one outline leave.
type leaving struct {
	// A key's values form a list, which begins in firstValue under its number in valueIndex. Each ends with -1.
	valueIndex            numbering
	firstValue, nextValue []int32
	// Until keepValues, the new values are in the outline, and are listed after the room's.
	fresh      []value
	freshTexts []block.Text

	// These are of the span that is being taken.
	left    []block.Text // by the outline's keys: 1 plus each, or zero
	forgets bool         // all that its lane had before
}

// indexValues comes before an outline is taken.
func (c *comparison) indexValues() {
	items := c.values.items
	c.valueIndex.reset(len(items))
	c.firstValue, c.nextValue, c.fresh, c.freshTexts = c.firstValue[:0], c.nextValue[:0], c.fresh[:0], c.freshTexts[:0]
	for i := range items {
		c.listValue(items[i].key)
	}
}

// listValue puts the next value in its key's list.
func (c *comparison) listValue(key uint64) {
	c.valueIndex.makeRoom()
	number := c.valueIndex.number(key)
	if int(number) == len(c.firstValue) {
		c.firstValue = append(c.firstValue, -1)
	}
	c.nextValue, c.firstValue[number] = append(c.nextValue, c.firstValue[number]), int32(len(c.nextValue))
}

func (c *comparison) firstValueOf(key uint64) int32 {
	if number, found := c.valueIndex.find(key); found {
		return c.firstValue[number]
	}
	return -1
}

func (c *comparison) valueAt(i int32) *value {
	if kept := int32(len(c.values.items)); i >= kept {
		return &c.fresh[i-kept]
	}
	return &c.values.items[i]
}

// noteLeft takes in a record that its lane has just passed.
func (c *comparison) noteLeft(l *lane, at cursor) {
	if l.pos == short.Earliest(l.pos) {
		c.forgets = true
		clear(c.left)
	}
	if c.extraAt(at).Kind == history.Event {
		for i, key := range c.outline.KeysOf(c.eventAt(at)) {
			c.left[key] = c.outline.Uses[int(at.use)+i].After + 1
		}
	}
}

// keepLeft gives a lane the values that have been noted.
func (c *comparison) keepLeft(l *lane) {
	isNew := l.valueBit == 0 // its bit may have been a retired lane's
	bit := c.bitOf(l)
	for i := 0; i < len(c.nextValue) && (c.forgets || isNew); i++ {
		c.valueAt(int32(i)).lanes &^= bit
	}
	for number, text := range c.left {
		if text == 0 {
			continue
		}
		key, hash, isKept := c.outline.Keys[number].Hash, c.outline.Hash(text-1), text-1 == block.Absent
		for i := c.firstValueOf(key); i >= 0; i = c.nextValue[i] {
			if item := c.valueAt(i); item.hash == hash {
				item.lanes, isKept = item.lanes|bit, true
			} else {
				item.lanes &^= bit
			}
		}
		if !isKept {
			c.fresh, c.freshTexts = append(c.fresh, value{key: key, hash: hash, lanes: bit}), append(c.freshTexts, text-1)
			c.listValue(key)
		}
	}
	c.forgets = false
	clear(c.left)
}

// keepValues copies the new values out of the outline, in place of those that no lane has any more.
func (c *comparison) keepValues() {
	v := &c.values
	kept, end := v.items[:0], uint32(0)
	for _, item := range v.items {
		if item.lanes == 0 {
			continue
		} else if item.from > end {
			item.from, item.to = end, end+uint32(copy(v.text[end:], v.text[item.from:item.to]))
		}
		kept, end = append(kept, item), item.to
	}
	size := 0
	for _, text := range c.freshTexts {
		size += len(c.outline.Bytes(text))
	}
	v.items, v.text = withRoom(kept, len(c.fresh)), withRoom(v.text[:end], size)
	for i, item := range c.fresh {
		item.from, v.text = uint32(len(v.text)), append(v.text, c.outline.Bytes(c.freshTexts[i])...)
		item.to = uint32(len(v.text))
		v.items = append(v.items, item)
	}
}
