package block

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// Text is the number of a payload or a value in some Texts.
type Text int32

// Absent is the text of a key with no value. It is empty, and its hash is zero.
const Absent Text = 0

// Texts holds payloads and values with no pointers, so that they cost the garbage collector nothing. The zero value has only Absent.
type Texts struct {
	items []textItem
	bytes []byte
}

type textItem struct {
	hash     uint64
	from, to uint32
	slots    [2]uint32 // in valueReader.slots, during the Read that built it
}

// Reset forgets all texts, and keeps the space.
func (t *Texts) Reset() { t.items, t.bytes = append(t.items[:0], textItem{}), t.bytes[:0] }

// Add copies a text.
func (t *Texts) Add(text []byte, hash uint64) Text {
	from := t.mark()
	t.bytes = append(t.bytes, text...)
	t.items = append(t.items, textItem{hash: hash, from: uint32(from.bytes), to: uint32(len(t.bytes))})
	return Text(from.items)
}

// Bytes returns a text. It lasts until Reset.
func (t *Texts) Bytes(text Text) []byte {
	item := &t.items[text]
	return t.bytes[item.from:item.to:item.to]
}

// Hash is the low half of history.KeyHash for a key's value, and zero for a payload.
func (t *Texts) Hash(text Text) uint64 { return t.items[text].hash }

// Size counts the bytes of all texts. Read fails rather than take it past MaxContentBytes.
func (t *Texts) Size() int { return len(t.bytes) }

type textsMark struct{ items, bytes int }

func (t *Texts) mark() textsMark {
	if len(t.items) == 0 {
		t.Reset()
	}
	return textsMark{len(t.items), len(t.bytes)}
}

func (t *Texts) truncate(to textsMark) { t.items, t.bytes = t.items[:to.items], t.bytes[:to.bytes] }

// valueReader is what an outline has learned of a block's values so far.
type valueReader struct {
	templates []outlineTemplate
	steps     []step
	slots     [][2]uint32 // each is a part of Texts.bytes
	recent    recentNumbers
}

// outlineTemplate has a template's steps, and those of them that take something from a column.
type outlineTemplate struct{ all, consuming []step }

func (v *valueReader) reset() {
	v.templates, v.steps, v.slots, v.recent = v.templates[:0], v.steps[:0], v.slots[:0], recentNumbers{}
}

func (o *Outline) readTemplate() *outlineTemplate {
	v := &o.values
	if number := o.columns[formsColumn].Uint() - 1; number < uint64(len(v.templates)) {
		return &v.templates[number]
	}
	in, start := &o.columns[namesColumn], len(v.steps)
	for done := false; !done; {
		fixed, filler := in.Bytes(), in.Byte()
		v.steps = append(v.steps, step{fixed, filler, numberContext(fixed)})
		done = filler == fillEnd || len(v.steps)-start > maxSlots
	}
	all, start := tail(v.steps, start), len(v.steps)
	for _, st := range all[:len(all)-1] {
		if filler := st.filler &^ indexMask; filler == fillText || filler == fillNumber || filler == fillBeforeMoved {
			v.steps = append(v.steps, st)
		}
	}
	v.templates = append(v.templates, outlineTemplate{all, tail(v.steps, start)})
	return &v.templates[len(v.templates)-1]
}

// skipValue moves the columns past a payload or a value, without building it.
func (o *Outline) skipValue(as role) {
	steps, numbers := o.readTemplate().consuming, &o.columns[numbersColumnFor(as)]
	for i := range steps {
		switch st := &steps[i]; st.filler &^ indexMask {
		case fillText:
			o.readText(textColumn)
		case fillNumber:
			if n := numbers.Int(); as != asBefore {
				o.values.recent[st.context] += n
			}
		default:
			numbers.Uint()
		}
	}
}

// readValue is decoder.readValue. It needn't search the payload or the value before for their slots, since it has built both.
func (o *Outline) readValue(e *OutlineEvent, as role, before Text, key *OutlineKey) Text {
	v, steps, text := &o.values, o.readTemplate().all, o.bytes
	start, firstSlot := len(text), len(v.slots)
	v.slots = slices.Grow(v.slots, len(steps))[:firstSlot+len(steps)-1]
	slots := v.slots[firstSlot:] // these and the item are filled in place, since a copy would wait for its narrow stores
	for i := range slots {
		st := &steps[i]
		text = append(text, st.fixed...)
		from, index := uint32(len(text)), uint32(st.filler&indexMask)
		switch filler := st.filler &^ indexMask; {
		case filler == fillText:
			text = append(text, o.readText(textColumn)...)
		case filler == fillNumber:
			n := v.recent[st.context] + o.columns[numbersColumnFor(as)].Int()
			if as != asBefore {
				v.recent[st.context] = n
			}
			text = strconv.AppendInt(text, n, 10)
		case filler == fillID:
			text = strconv.AppendUint(append(append(text, o.Origins[e.Origin]...), ':'), e.Seq, 10)
		case filler == fillKey && int(index) < len(o.KeysOf(e)):
			text = append(text, o.Keys[o.KeysOf(e)[index]].Name...)
		case filler == fillPayload && as == asAfter:
			text = append(text, o.slot(e.Payload, index)...)
		case filler == fillBefore && as == asAfter:
			text = append(text, o.slot(before, index)...)
		case filler == fillBeforeMoved && as == asAfter:
			n := o.columns[numbersColumn].Int()
			if old := o.slot(before, index); len(old) > 0 {
				before, _ := numberAt(old, 0)
				n += before
			}
			text = strconv.AppendInt(text, n, 10)
		default:
			o.fail()
		}
		if len(text) > MaxContentBytes {
			o.fail()
			return Absent
		}
		slots[i][0], slots[i][1] = from, uint32(len(text))
	}
	if text = append(text, steps[len(steps)-1].fixed...); len(text) > MaxContentBytes {
		o.fail()
		return Absent
	}
	o.bytes, o.items = text, append(o.items, textItem{})
	item := &o.items[len(o.items)-1]
	item.from, item.to, item.slots[0], item.slots[1] = uint32(start), uint32(len(text)), uint32(firstSlot), uint32(len(v.slots))
	if key != nil && len(text) > start {
		item.hash = xxh3.Hash128Seed(text[start:], key.Hash).Lo
	}
	return Text(len(o.items) - 1)
}

// slot returns a part of a text that this Read has built.
func (o *Outline) slot(of Text, index uint32) []byte {
	slots := o.items[of].slots
	if index >= slots[1]-slots[0] {
		o.fail()
		return nil
	}
	at := o.values.slots[slots[0]+index]
	return o.bytes[at[0]:at[1]]
}
