package block

import (
	"strconv"

	"example.com/splitpoint/history"
)

// step is a part of a template.
type step struct {
	fixed           []byte
	filler, context uint8
}

// readValue builds a payload or a value of r, and leaves it in value with its slots.
func (d *decoder) readValue(r *history.Record, value *slotted, as role) []byte {
	steps := d.readTemplate()
	text, start := d.text, len(d.text)
	for i := range steps[:len(steps)-1] {
		st := &steps[i]
		text = append(text, st.fixed...)
		s := slot{from: uint32(len(text) - start)}
		switch filler, index := st.filler&^indexMask, int(st.filler&indexMask); {
		case filler == fillText:
			text = append(text, d.readText(textColumn)...)
		case filler == fillNumber:
			s.isNumber, s.number = true, d.recent[st.context]+d.columns[numbersColumnFor(as)].Int()
			if as != asBefore {
				d.recent[st.context] = s.number
			}
		case filler == fillID:
			text = strconv.AppendUint(append(append(text, r.ID.Origin...), ':'), r.ID.Seq, 10)
		case filler == fillKey && index < len(r.Changes):
			text = append(text, r.Changes[index].Key...)
		case filler == fillPayload && as == asAfter && index < len(d.payload.all()):
			text = append(text, d.payload.textOf(d.payload.slots[index])...)
		case filler == fillBefore && as == asAfter && index < len(d.before.all()):
			text = append(text, d.before.textOf(d.before.slots[index])...)
		case filler == fillBeforeMoved && as == asAfter && index < len(d.before.all()):
			s.isNumber, s.number = true, d.before.slots[index].number+d.columns[numbersColumn].Int()
		default:
			d.fail()
		}
		if s.isNumber {
			text = strconv.AppendInt(text, s.number, 10)
		}
		if len(text) > d.textLimit {
			break
		}
		s.to = uint32(len(text) - start)
		value.slots[i] = s
	}
	if text = append(text, steps[len(steps)-1].fixed...); len(text) > d.textLimit {
		d.fail()
		d.textLimit = 0 // so that the record's other values cost no time
		value.set(nil)
		return nil
	}
	d.text, value.text, value.count = text, tail(text, start), len(steps)-1
	return value.text
}

// readTemplate returns from 1 to maxSlots+1 steps.
func (d *decoder) readTemplate() []step {
	if number := d.columns[formsColumn].Uint() - 1; number < uint64(len(d.templates)) {
		return d.templates[number]
	}
	in, start := &d.columns[namesColumn], len(d.steps)
	for {
		fixed, filler := in.Bytes(), in.Byte()
		d.steps = append(d.steps, step{fixed, filler, numberContext(fixed)})
		if filler == fillEnd || len(d.steps)-start > maxSlots {
			d.templates = append(d.templates, tail(d.steps, start))
			return d.templates[len(d.templates)-1]
		}
	}
}
