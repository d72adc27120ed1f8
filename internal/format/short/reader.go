package short

import (
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// Reader takes an event's body apart in place, whether it is short or whole. Unlike a Speller it checks no chain,
// so what it gives may be compared, but must never be shown, stored or taken for a record.
type Reader struct {
	event
	change change
	size   int
}

// Open reads up to the changes. It reports false for anything but an event.
func (r *Reader) Open(body []byte) bool {
	r.size = Size(body)
	return r.open(body)
}

// ID returns the event's.
func (r *Reader) ID() history.ID { return r.id() }

func (e *event) id() history.ID {
	return history.ID{Origin: unsafe.String(unsafe.SliceData(e.origin), len(e.origin)), Seq: e.seq}
}

// Payload returns the event's.
func (r *Reader) Payload() []byte { return r.payload }

// Parents lists the event's.
func (r *Reader) Parents(yield func(history.ID) bool) { r.eachParent(yield) }

func (e *event) eachParent(yield func(history.ID) bool) {
	in := field.NewReader(e.head)
	in.Bytes()
	in.Uint()
	for range in.Count() {
		if !yield(history.ID{Origin: in.View(), Seq: in.Uint()}) {
			return
		}
	}
}

// Next moves to a change, if there is one.
func (r *Reader) Next() bool { return r.next(&r.change) }

// Key is that of the change.
func (r *Reader) Key() string { return r.change.key }

// Before returns the value that the change finds, unless that is as the run's last event on its key left it.
func (r *Reader) Before() (value []byte, asLeft bool) { return r.change.before, r.change.asLeft }

// IsUnchanged reports whether the change leaves what it finds.
func (r *Reader) IsUnchanged() bool { return r.change.unchanged }

// AppendAfter appends what any other change leaves, given what it finds.
func (r *Reader) AppendAfter(b, before []byte) (_ []byte, ok bool) {
	if !r.short {
		return append(b, r.change.after...), true
	}
	return r.applyEdit(b, before, r.change.after, len(b)+r.size)
}

// Rest returns what follows the last change. Events with the same have the same extra.
func (r *Reader) Rest() (_ []byte, ok bool) {
	return r.in.Rest(), !r.in.Failed() && (r.flags&hasExtra != 0) == (len(r.in.Rest()) > 0)
}

// AppendBare appends the body of an event that has nothing but the extra of this one, whose changes have all been read.
func (r *Reader) AppendBare(b []byte) []byte { return r.appendBare(b) }

func (e *event) appendBare(b []byte) []byte {
	return append(append(b, e.flags, 0, 1, 0, 0, 0), e.in.Rest()...)
}

// AppendTime makes a content of a whole body, with a time of zero if it takes one.
func AppendTime(b []byte, flags byte) []byte {
	if flags&hasTime == 0 {
		return b
	}
	return append(b, make([]byte, timeBytes)...)
}
