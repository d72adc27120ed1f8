// Package short is the form in which an event travels and first rests: by what it changed.
//
//   - A value before is left out if it is the value after that the run's last event on that key left.
//   - A value after is an edit (edit.go).
//
// A short content is laid out as history's content is, but for the kind, the size and the changes. No record has
// that kind, so history.Record.ReadContent refuses it in every release, and it can't be taken for a record or
// its parts for values. Its chain hash is that of the content spelled out.
//
//	flags            history's, with kind 3
//	size             1 byte: the whole content takes at most 2 to this power
//	origin seq, parents, payload
//	changes          count, then key; before: 0 if as left, or 1+length and the value; after: 0 if unchanged, or 1+length and an edit
//	extra, time      as in the whole content
//
// Whole and short contents mix freely in a run. A short one rests on the run's records just before it, with
// no position missing between, and never on one across a multiple of Reach or a checkpoint.
package short

import (
	"errors"
	"math"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// Reach bounds a look back.
const Reach = 1024

// Earliest returns the first position that a record may rest on.
func Earliest(pos history.Pos) history.Pos { return (pos-1)/Reach*Reach + 1 }

const (
	kindMask  = 3 // of history's flags
	shortKind = 3
	hasTime   = 4
	hasExtra  = 8
	timeBytes = 8

	// Sizes, as powers of two. Small records all state the same, which costs nothing once compressed.
	leastSize, mostSize = 8, 22
)

// Why a content can't be spelled out.
var (
	ErrMalformed = errors.New("malformed short record")
	ErrUnknown   = errors.New("a short record rests on a value that isn't known")
)

// Is reports whether a content is short. It takes any bytes.
func Is(content []byte) bool { return len(content) > 1 && content[0]&kindMask == shortKind }

// Size returns the most that a content takes when it is whole. That is under twice too much, or 256.
func Size(content []byte) int {
	if !Is(content) {
		return len(content)
	}
	return 1 << min(content[1], mostSize)
}

// Checker is scratch space. The zero value is ready.
type Checker struct {
	bare   []byte
	record history.Record
	extra  history.Extra
}

// Check reports whether a short content is well formed. Only spelling it out can tell whether it is right.
func (k *Checker) Check(content []byte) bool {
	var e event
	if !Is(content) || !e.open(content) {
		return false
	}
	var c change
	for e.next(&c) {
	}
	body, _ := history.SplitContent(content)
	rest := e.in.Rest()
	if e.in.Failed() || content[0]&hasExtra == 0 {
		return !e.in.Failed() && len(rest) == len(content)-len(body)
	}
	// History checks the extra and the time, as those of an event with nothing else.
	k.bare = e.appendBare(k.bare[:0])
	return k.record.ReadContentUsing(k.bare, &k.extra) == nil
}

// event reads an event's content in place, whole or short.
type event struct {
	flags   byte   // of the whole content
	head    []byte // from the origin to the count of changes
	origin  []byte
	seq     uint64
	parents int
	payload []byte

	short  bool
	unread int          // changes
	in     field.Reader // after the last of them, it has the extra and the time
}

// change is one of an event's, as it is written.
type change struct {
	key               string
	before, after     []byte // in a short content, after is an edit
	asLeft, unchanged bool
	number            int32 // of its key, in a batch
}

// open reads up to the changes. It reports false for anything but an event.
func (e *event) open(content []byte) bool {
	start := 1
	if e.short = Is(content); e.short && content[1] >= leastSize && content[1] <= mostSize {
		start = 2
	} else if len(content) == 0 || history.Kind(content[0]&kindMask) != history.Event {
		return false
	}
	e.flags, e.in = content[0]&^kindMask, field.NewReader(content[start:])
	e.origin, e.seq = e.in.Bytes(), e.in.Uint()
	e.parents = e.in.Count()
	for range e.parents {
		e.in.Bytes()
		e.in.Uint()
	}
	e.payload, e.unread = e.in.Bytes(), e.in.Count()
	e.head = content[start : len(content)-len(e.in.Rest())]
	return !e.in.Failed() && e.seq != 0
}

// next reads a change, if there is one.
func (e *event) next(c *change) bool {
	if e.unread == 0 {
		return false
	}
	e.unread--
	if c.key = e.in.View(); e.short {
		c.before, c.asLeft = e.optional()
	} else {
		c.before, c.asLeft = e.in.Bytes(), false
	}
	c.after, c.unchanged = e.optional()
	return !e.in.Failed()
}

func (e *event) optional() (_ []byte, absent bool) {
	size := e.in.Uint()
	if size == 0 {
		return nil, true
	}
	return e.in.Take(int(min(size-1, math.MaxInt))), false
}

func appendOptional(b, text []byte) []byte {
	return append(field.Uints(b, uint64(len(text))+1), text...)
}

// IsRestore reports whether a content or a body is that of a history.Restore, which is never short.
func IsRestore(content []byte) bool {
	return len(content) > 0 && history.Kind(content[0]&kindMask) == history.Restore
}
