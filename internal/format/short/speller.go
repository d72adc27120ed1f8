package short

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// mostSpelled bounds what one span's records take when they are whole. A pack is held to far less.
const mostSpelled = 256 << 20

// Speller is the one way from a Batch to records. It returns none whose chain it hasn't checked. It only
// holds memory, so one serves any number of runs, on one goroutine. The zero value is ready.
type Speller struct {
	chainer     history.Chainer
	body, value []byte

	// For the current span.
	batch   *Batch
	earlier func(key string) []byte
	spelled int // bytes

	// What the records point into, apart from their batches and the values that those were given.
	text    []byte
	records []history.Record
	parents []history.ID
	changes []history.Change
	// textAtOnce is how much of that a renewed batch takes at a time.
	textAtOnce int

	extra     *history.Extra // the last that was read
	extraText []byte
}

// Reset ends the life of all records that it has returned, of the values that they left, and of their batches.
func (s *Speller) Reset() {
	s.text, s.records, s.parents, s.changes = s.text[:0], s.records[:0], s.parents[:0], s.changes[:0]
	s.extra, s.extraText = nil, nil
}

// Renew has a batch's records lie in memory of their own, which is never used again.
func (s *Speller) Renew(b *Batch) {
	records, parents, changes := 0, 0, 0
	for i := range b.Spans {
		records += len(b.Spans[i].Records)
	}
	most := 0 // that the bodies take when whole, which is about thrice their values after
	for i, body := range b.Bodies {
		m := b.model(Record{Body: i})
		m.whole, parents, changes, most = nil, parents+m.parents, changes+len(m.changes), most+Size(body)
	}
	s.extra, s.extraText, s.textAtOnce = nil, nil, most/8
	s.text, s.records = nil, make([]history.Record, 0, records)
	s.parents, s.changes = make([]history.ID, 0, parents), make([]history.Change, 0, changes)
}

// Spell returns the parts of a span that are sound, given what its run has left under each key before it.
// A chain hash is known only at the span's ends and its checkpoints, so each part lies between two of those.
// Replicas that agree share their records' memory. Those point into the batch's bodies, and into the earlier values.
func (s *Speller) Spell(b *Batch, span *Span, earlier func(key string) []byte) (sound []history.Span) {
	records := carve(&s.records, len(span.Records))
	part := history.Span{Replica: span.Replica, Epoch: span.Epoch, Gap: span.Gap, Prev: span.Prev}
	chain, checkpoints, from, intact := span.Prev, span.Checkpoints, 0, true
	s.batch, s.earlier, s.spelled = b, earlier, 0
	defer func() { s.batch, s.earlier = nil, nil }()
	for i, r := range span.Records {
		pos := span.First + history.Pos(i)
		if i == 0 || pos == Earliest(pos) {
			b.turn++
		}
		if m := b.model(r); s.spell(b.Bodies[r.Body], m, &records[i]) {
			records[i].Pos, records[i].Time = pos, r.Time
			chain = s.link(chain, &records[i], m.hash)
		} else {
			intact = false
		}
		stated, isCheckpoint := span.Chain, len(checkpoints) > 0 && checkpoints[0].Pos == pos
		if part.Checkpoints = nil; isCheckpoint {
			stated, part.Checkpoints, checkpoints = checkpoints[0].Chain, checkpoints[:1:1], checkpoints[1:]
		} else if pos < span.Last() {
			continue
		}
		if part.Chain, part.Records = stated, records[from:i+1]; intact && chain == stated && (pos < span.Last() || chain == span.Chain) {
			sound = appendPart(sound, part)
		}
		part.Gap, part.Prev, chain, from, intact = 0, stated, stated, i+1, true
	}
	return sound
}

// appendPart joins a part to the last, if it follows that.
func appendPart(parts []history.Span, part history.Span) []history.Span {
	if len(parts) == 0 || parts[len(parts)-1].Last()+1 != part.First() {
		return append(parts, part)
	}
	last := &parts[len(parts)-1]
	last.Chain, last.Records = part.Chain, last.Records[:len(last.Records)+len(part.Records)]
	last.Checkpoints = append(last.Checkpoints, part.Checkpoints...)
	return parts
}

func (s *Speller) link(prev history.ChainHash, r *history.Record, body history.BodyHash) history.ChainHash {
	if r.Stamped {
		return s.chainer.Link(prev, r.Pos, body, nil)
	}
	var time [timeBytes]byte
	binary.LittleEndian.PutUint64(time[:], uint64(r.Time))
	return s.chainer.Link(prev, r.Pos, body, time[:])
}

// spell makes the whole record that a body stands for, and notes what that leaves.
func (s *Speller) spell(body []byte, m *model, whole *history.Record) bool {
	if s.isSpelled(m) {
		*whole = *m.whole
	} else if !s.spellAnew(body, m, whole) {
		return false
	}
	for i := range m.changes {
		k := &s.batch.keys[m.changes[i].number]
		k.value, k.turn = m.whole.Changes[i].After, s.batch.turn
	}
	return true
}

// left returns the value that a change finds.
func (s *Speller) left(c *change) []byte {
	k := &s.batch.keys[c.number]
	if k.turn != s.batch.turn {
		k.value, k.turn = s.earlier(c.key), s.batch.turn
	}
	return k.value
}

func (s *Speller) isSpelled(m *model) bool {
	for i := 0; i < len(m.changes) && m.whole != nil; i++ {
		if c := &m.changes[i]; c.asLeft && !bytes.Equal(s.left(c), m.whole.Changes[i].Before) {
			return false
		}
	}
	return m.whole != nil
}

func (s *Speller) spellAnew(body []byte, m *model, whole *history.Record) (ok bool) {
	if m.malformed || len(body) == 0 || s.spelled > mostSpelled {
		return false
	}
	*whole = history.Record{Parents: carve(&s.parents, m.parents), Changes: carve(&s.changes, len(m.changes))}
	if m.short {
		body, ok = s.spellShort(m, whole, Size(body))
	} else {
		s.body = AppendTime(append(s.body[:0], body...), body[0])
		ok = whole.ReadContent(s.keep(s.body)) == nil
	}
	if ok {
		m.whole, m.hash, s.spelled = whole, history.HashBody(body), s.spelled+len(body)
	}
	return ok
}

// spellShort fills in a record that has room for its lists, and returns its body, unless that would pass a limit.
// Only the values that edits make take new memory.
func (s *Speller) spellShort(m *model, whole *history.Record, limit int) (body []byte, ok bool) {
	body = append(append(s.body[:0], m.flags), m.head...)
	for i := range m.changes {
		c, spelled := &m.changes[i], &whole.Changes[i]
		before := c.before
		if c.asLeft {
			if before = s.left(c); len(before) == 0 {
				return nil, false
			}
		}
		spelled.Key, spelled.Before = c.key, orNil(before)
		if body = field.Text(field.Text(body, c.key), before); c.unchanged {
			body, spelled.After = append(body, 0), spelled.Before
		} else if s.value, ok = m.applyEdit(s.value[:0], before, c.after, limit-len(body)); ok {
			body, spelled.After = appendOptional(body, s.value), s.keep(s.value)
		} else {
			return nil, false
		}
		if len(body) > limit {
			return nil, false
		}
	}
	whole.ID, whole.Payload, whole.Stamped, whole.Parents = m.id(), orNil(m.payload), m.flags&hasTime == 0, whole.Parents[:0]
	for parent := range m.eachParent {
		whole.Parents = append(whole.Parents, parent)
	}
	whole.Extra, ok = s.extraOf(&m.event)
	s.body = append(body, m.in.Rest()...)
	return s.body, ok && len(s.body) <= limit
}

// extraOf returns that of an event whose changes have been read, which is mostly the last one's.
func (s *Speller) extraOf(e *event) (_ *history.Extra, ok bool) {
	rest := e.in.Rest()
	if e.flags&hasExtra == 0 {
		return nil, len(rest) == 0
	} else if s.extra == nil || !bytes.Equal(rest, s.extraText) {
		s.value = e.appendBare(s.value[:0])
		end := len(s.value)
		s.value = AppendTime(s.value, e.flags)
		var bare history.Record
		text := s.keep(s.value)
		if bare.ReadContent(text) != nil {
			return nil, false
		}
		s.extra, s.extraText = bare.Extra, text[end-len(rest):end]
	}
	return s.extra, true
}

// keep returns a copy that lasts as long as the records, or nil for no text.
func (s *Speller) keep(text []byte) []byte {
	if s.textAtOnce > 0 && cap(s.text)-len(s.text) < len(text) {
		s.text = make([]byte, 0, len(text)+s.textAtOnce)
	}
	kept := carve(&s.text, len(text))
	copy(kept, text)
	return kept
}

func orNil(text []byte) []byte {
	if len(text) == 0 {
		return nil
	}
	return text
}

// carve returns n items from the end of a slab or of a new one, or nil for none. They may have been used before.
func carve[T any](slab *[]T, n int) []T {
	const largestBytes = 8 << 20
	if n == 0 {
		return nil
	} else if cap(*slab)-len(*slab) < n {
		*slab = make([]T, 0, n+min(2*cap(*slab)+64, largestBytes/int(unsafe.Sizeof(*new(T)))))
	}
	start := len(*slab)
	*slab = (*slab)[:start+n]
	return (*slab)[start : start+n : start+n]
}
