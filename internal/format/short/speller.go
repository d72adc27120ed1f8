package short

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// mostSpelled bounds what one span's records take when they are whole. A pack is held to far less.
const mostSpelled = 256 << 20

// Speller is the one way from a Batch to records. It returns none whose chain it hasn't checked. It only
// holds memory, so one serves any number of runs, on one goroutine. The zero value is ready.
type Speller struct {
	chainer history.Chainer
	value   []byte

	// For the current span.
	batch   *Batch
	earlier func(key string) []byte
	spelled int // bytes

	// What the records point into.
	text    []byte
	records []history.Record
	parents []history.ID
	changes []history.Change
	// textToCome is the most that the rest of a renewed batch takes, mostly twice too much.
	textToCome int
}

// Reset ends the life of all records that it has returned, of the values that they left, and of their batches.
func (s *Speller) Reset() {
	s.text, s.records, s.parents, s.changes = s.text[:0], s.records[:0], s.parents[:0], s.changes[:0]
}

// Renew has a batch's records lie in memory of their own, which nothing else keeps alive. They don't point into the batch.
func (s *Speller) Renew(b *Batch) {
	records, parents, changes := 0, 0, 0
	for i := range b.Spans {
		records += len(b.Spans[i].Records)
	}
	s.textToCome = 0
	for i, body := range b.Bodies {
		m := b.model(Record{Body: i})
		m.whole, parents, changes, s.textToCome = nil, parents+m.parents, changes+len(m.changes), s.textToCome+Size(body)+timeBytes
	}
	s.text, s.records = nil, make([]history.Record, 0, records)
	s.parents, s.changes = make([]history.ID, 0, parents), make([]history.Change, 0, changes)
}

// Spell returns the parts of a span that are sound, given what its run has left under each key before it.
// A chain hash is known only at the span's ends and its checkpoints, so each part lies between two of those.
// Replicas that agree share their records' memory.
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
	limit := Size(body) + timeBytes
	if m.malformed || len(body) == 0 || s.spelled > mostSpelled {
		return false
	}
	if s.textToCome > 0 && cap(s.text)-len(s.text) < limit {
		s.text = make([]byte, 0, limit+s.textToCome/4)
	}
	s.textToCome = max(s.textToCome-limit, 0)
	text := carve(&s.text, limit)[:0]
	if !m.short {
		text = append(text, body...)
	} else if text, ok = s.appendWhole(text, m, limit-timeBytes); !ok {
		s.text = s.text[:len(s.text)-limit]
		return false
	}
	hash := history.HashBody(text)
	if body[0]&hasTime != 0 {
		text = append(text, make([]byte, timeBytes)...)
	}
	s.text, s.spelled = s.text[:len(s.text)-limit+len(text)], s.spelled+len(text)
	*whole = history.Record{Parents: carve(&s.parents, m.parents), Changes: carve(&s.changes, len(m.changes))}
	if whole.ReadContent(slices.Clip(text)) != nil {
		return false
	}
	m.whole, m.hash = whole, hash
	return true
}

// appendWhole appends the body that a short one stands for, unless that would take b past a limit.
func (s *Speller) appendWhole(b []byte, m *model, limit int) (_ []byte, ok bool) {
	b = append(append(b, m.flags), m.head...)
	for i := range m.changes {
		c := &m.changes[i]
		before := c.before
		if c.asLeft {
			if before = s.left(c); len(before) == 0 {
				return b, false
			}
		}
		if b = field.Text(field.Text(b, c.key), before); c.unchanged {
			b = append(b, 0)
		} else if s.value, ok = m.applyEdit(s.value[:0], before, c.after, limit-len(b)); ok {
			b = appendOptional(b, s.value)
		} else {
			return b, false
		}
		if len(b) > limit {
			return b, false
		}
	}
	b = append(b, m.in.Rest()...)
	return b, len(b) <= limit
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
