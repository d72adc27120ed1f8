package block

import (
	"bytes"
	"hash/maphash"
	"strconv"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// minCopyBytes keeps chance likenesses, such as two 1s, from multiplying the templates.
const minCopyBytes = 3

// putValue stores a payload or a value of r, and leaves it in value with its slots.
func (e *encoder) putValue(r *history.Record, value *slotted, text []byte, as role) {
	value.set(text)
	e.sizes.text += len(text)
	template, done := e.templateText, uint32(0)
	slots := value.all()
	for i := range slots {
		s := &slots[i]
		fixed := text[done:s.from]
		template, done = append(field.Text(template, fixed), e.fill(r, as, i, s, fixed, text[s.from:s.to])), s.to
	}
	template = append(field.Text(template, text[done:]), fillEnd)

	// Known templates lie in templateText, and the new one just past its end.
	candidate := template[len(e.templateText):]
	hash := uint32(maphash.Bytes(seed, candidate))
	number := e.templateTable.find(hash, func(n int) bool { return bytes.Equal(e.templates[n], candidate) })
	e.putUint(formsColumn, number+1)
	if number >= 0 {
		e.templateText = template[:len(e.templateText)]
		return
	}
	e.templateTable.add(hash, len(e.templates))
	e.templates, e.templateText = append(e.templates, candidate), template
	e.columns[namesColumn] = append(e.columns[namesColumn], candidate...)
}

// fill finds the cheapest filler for a text's slot at index, and stores what that needs.
func (e *encoder) fill(r *history.Record, as role, index int, s *slot, fixed, text []byte) byte {
	if as == asAfter && len(text) >= minCopyBytes {
		others, payload := e.payload.all(), e.payload.text
		for i := range others {
			if from, to := others[i].from, others[i].to; int(to-from) == len(text) && payload[from] == text[0] && bytes.Equal(payload[from:to], text) {
				return fillPayload | byte(i)
			}
		}
	}
	if !s.isNumber && as != asBefore {
		for i := range r.Changes[:min(len(r.Changes), maxSlots)] {
			if r.Changes[i].Key == string(text) {
				return fillKey | byte(i)
			}
		}
		if e.isID(r.ID, text) {
			return fillID
		}
	}
	if as == asAfter && index < len(e.before.all()) {
		old := &e.before.slots[index]
		if s.isNumber && old.isNumber {
			e.putInt(numbersColumn, s.number-old.number)
			return fillBeforeMoved | byte(index)
		}
		if bytes.Equal(e.before.text[old.from:old.to], text) {
			return fillBefore | byte(index)
		}
	}
	if !s.isNumber {
		putText(e, textColumn, text)
		return fillText
	}
	recent := &e.recent[numberContext(fixed)]
	e.putInt(numbersColumnFor(as), s.number-*recent)
	if as != asBefore {
		*recent = s.number
	}
	return fillNumber
}

func (e *encoder) isID(id history.ID, text []byte) bool {
	colon := len(id.Origin)
	if len(text) <= colon || text[colon] != ':' || string(text[:colon]) != id.Origin {
		return false
	}
	e.id = strconv.AppendUint(e.id[:0], id.Seq, 10)
	return bytes.Equal(e.id, text[colon+1:])
}
