package short

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// mostRestedOn bounds the whole bytes that a look back has to spell out.
const mostRestedOn = 16 << 20

// A Shortener knows mostKeys at once, and keeps the room for keptKeys when it forgets them.
const mostKeys, keptKeys = 4 * Reach, 256

var keySeed = maphash.MakeSeed() // so that nobody can choose two keys with one hash

// Shortener shortens one run's records. It keeps no values, but only each key's term in the state hash.
// The zero value is ready.
type Shortener struct {
	left        map[uint64]history.StateHash
	since, last history.Pos
	bytes       int // of the whole contents since
	room        int // the most keys that left has had
}

// Scratch serves any number of Shorteners, on one goroutine.
type Scratch struct{ edit, value []byte }

// Size is the memory that it keeps.
func (s *Scratch) Size() int { return cap(s.edit) + cap(s.value) }

// Forget has later records rest on none so far. It must follow each checkpoint.
func (s *Shortener) Forget() {
	if clear(s.left); s.room > keptKeys {
		s.left, s.room = nil, 0
	}
	s.since, s.bytes = s.last+1, 0
}

// Free is Forget, and keeps no memory.
func (s *Shortener) Free() {
	s.left, s.room = nil, 0
	s.Forget()
}

// Size is the memory that it keeps, at most.
func (s *Shortener) Size() int {
	const bytesOfKey = 56 // in a map that has just grown
	return s.room * bytesOfKey
}

// Since returns the first position that the last record may rest on. After Forget, it is the next record's own.
func (s *Shortener) Since() history.Pos { return s.since }

// Append appends the run's next content, in short if it is an event with changes, and not huge.
// It must be given every record, as history.Record.AppendContent wrote it.
func (s *Shortener) Append(b []byte, pos history.Pos, whole []byte, scratch *Scratch) []byte {
	if pos != s.last+1 || pos == Earliest(pos) || s.bytes > mostRestedOn {
		s.last = pos - 1
		s.Forget()
	}
	s.last, s.bytes = pos, s.bytes+len(whole)
	var e event
	if !e.open(whole) || e.unread == 0 {
		return append(b, whole...)
	} else if len(whole) > 1<<mostSize {
		clear(s.left)
		return append(b, whole...)
	}
	if s.left == nil {
		s.left = map[uint64]history.StateHash{}
	}
	b = append(append(b, e.flags|shortKind, byte(max(bits.Len(uint(len(whole)-1)), leastSize))), e.head...)
	for c := new(change); e.next(c); {
		key, term := maphash.String(keySeed, c.key), history.KeyHash(c.key, c.before)
		if b = field.Text(b, c.key); len(c.before) > 0 && s.left[key] == term {
			b = append(b, 0)
		} else {
			b = appendOptional(b, c.before)
		}
		if c.unchanged {
			b = append(b, 0)
		} else {
			b, term = appendOptional(b, scratch.checkedEdit(&e, c)), history.KeyHash(c.key, c.after)
		}
		if _, isKnown := s.left[key]; isKnown || len(s.left) < mostKeys {
			s.left[key] = term
		}
	}
	s.room = max(s.room, len(s.left))
	return append(b, e.in.Rest()...)
}

// checkedEdit applies an edit back, since no node can tell a wrong one before it acknowledges it.
func (s *Scratch) checkedEdit(e *event, c *change) []byte {
	var applies bool
	s.edit = e.appendEdit(s.edit[:0], c.before, c.after)
	if s.value, applies = e.applyEdit(s.value[:0], c.before, s.edit, len(c.after)); !applies || !bytes.Equal(s.value, c.after) {
		s.edit = appendText(s.edit[:0], c.after)
	}
	return s.edit
}
