package block

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// encoder spreads records over the columns. Its decoder twin makes the same
// predictions in the same order.
type encoder struct {
	compressor
	columns [columnCount][]byte
	clock   clock
	extents []Extent

	events    []event
	eventKeys []uint32
	origins   []origin
	keys      []keyValues
	templates [][]byte

	eventTable, originTable, keyTable, templateTable table

	span      int             // from 1
	lastEvent int             // of the record before
	usual     *history.Record // the last unusual record
	sizes     sizes

	recent                 recentNumbers
	payload, before, value slotted
	templateText, id       []byte

	// For AppendShort.
	firstTimes firstTimes
	matched    []byte // the bodies, as S2 leaves them
}

// An encoder or decoder whose columns have grown past this is not kept for the next block.
const keptBytes = 8 << 20

type sizes struct{ parents, changes, text, longest int }

var plainEvent history.Record

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// putSpans reports whether the spans fit in a block.
func (e *encoder) putSpans(spans []history.Span) bool {
	e.start(spans)
	for _, span := range spans {
		e.span, e.lastEvent = e.span+1, -1
		e.clock.startSpan(span.Records[len(span.Records)-1].Time)
		for i := range span.Records {
			e.putRecord(&span.Records[i], i == len(span.Records)-1)
		}
	}
	return e.sizes.text <= MaxContentBytes && e.columnBytes() <= MaxContentBytes
}

func (e *encoder) columnBytes() (size int) {
	for _, column := range e.columns {
		size += len(column)
	}
	return size
}

func (e *encoder) appendRecords(b []byte) []byte {
	b = field.Uints(b, e.clock.word(), uint64(len(e.events)), uint64(e.sizes.parents), uint64(e.sizes.changes), uint64(e.sizes.text))
	for i, column := range e.columns {
		kind := numbers
		if i == textColumn && e.sizes.longest < longTextBytes {
			kind = phrases
		} else if i >= namesColumn {
			kind = anyText
		}
		b = e.appendSection(b, column, kind)
	}
	return b
}

func (e *encoder) start(spans []history.Span) {
	longest := 0
	for _, span := range spans {
		longest = max(longest, len(span.Records))
	}
	e.clock, e.usual = newClock(spans), &plainEvent
	e.eventTable.reset(longest + longest/2)
	e.keyTable.reset(longest)
	e.originTable.reset(min(longest, 4096))
	e.templateTable.reset(16)
}

// release lets go of the caller's records, and keeps the space.
func (e *encoder) release() {
	if e.columnBytes() > keptBytes {
		return
	}
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
	e.events, e.origins, e.keys, e.templates = emptied(e.events), emptied(e.origins), emptied(e.keys), emptied(e.templates)
	e.eventKeys, e.templateText, e.extents = e.eventKeys[:0], e.templateText[:0], emptied(e.extents)
	e.payload.text, e.before.text, e.value.text, e.usual = nil, nil, nil, nil
	e.span, e.sizes, e.recent = 0, sizes{}, recentNumbers{}
	encoders.Put(e)
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

func (e *encoder) putUint(column int, n int) {
	e.columns[column] = binary.AppendUvarint(e.columns[column], uint64(n))
}

func (e *encoder) putInt(column int, n int64) {
	e.columns[column] = binary.AppendVarint(e.columns[column], n)
}

func putText[T string | []byte](e *encoder, column int, text T) {
	e.putUint(lengthsColumn, len(text))
	e.columns[column], e.sizes.longest = append(e.columns[column], text...), max(e.sizes.longest, len(text))
}

func (e *encoder) putRecord(r *history.Record, endsSpan bool) {
	flags, first := e.putEventOf(r)
	if !endsSpan {
		units := r.Time / e.clock.unit
		e.putInt(timesColumn, units-e.clock.predict(first))
		e.clock.note(units, first)
	}
	if r.Kind != e.usual.Kind || !sameExtra(r.Extra, e.usual.Extra) {
		flags |= unusual
		e.putUnusual(r)
	}
	flags |= flagIf(r.Stamped, stamped)
	if len(r.Changes) == 0 {
		e.columns[flagsColumn] = append(e.columns[flagsColumn], flags)
	}
	keys, asFirst := e.eventKeys[e.events[e.lastEvent].keys:], first != nil
	for i := range r.Changes {
		c, key := &r.Changes[i], &e.keys[keys[i]]
		if !bytes.Equal(c.Before, key.before(e.span)) {
			flags |= beforeSpelled
			e.putValue(r, &e.before, c.Before, asBefore)
		}
		sameAfter := first != nil && bytes.Equal(c.After, first.Changes[i].After)
		asFirst = asFirst && sameAfter && bytes.Equal(c.Before, first.Changes[i].Before)
		if sameAfter {
			flags |= afterAsFirst
		} else if !bytes.Equal(c.After, c.Before) {
			flags |= afterSpelled
			if flags&beforeSpelled == 0 {
				e.before.set(c.Before)
			}
			e.putValue(r, &e.value, c.After, asAfter)
		}
		key.note(e.span, c)
		e.columns[flagsColumn], flags = append(e.columns[flagsColumn], flags), 0
	}
	if !asFirst {
		e.sizes.changes += len(r.Changes)
	}
}

// putEventOf sets lastEvent, and returns the event's first record unless r is that.
func (e *encoder) putEventOf(r *history.Record) (flags byte, first *history.Record) {
	flags, number := byte(eventNext), e.lastEvent+1
	if number == len(e.events) || !sameEvent(r, e.events[number].first) {
		name := hashText(r.ID.Origin)
		hash := hashID(name, r.ID.Seq)
		flags, number = eventElsewhere, e.eventTable.find(hash, func(n int) bool { return e.events[n].first.ID == r.ID })
		if number < 0 {
			e.eventTable.add(hash, len(e.events))
		}
		if number < 0 || !sameEvent(r, e.events[number].first) {
			e.putEvent(r, name)
			return eventNew, nil
		}
		e.putInt(orderColumn, int64(number-e.lastEvent))
	}
	e.lastEvent = number
	e.payload.set(r.Payload)
	return flags, e.events[number].first
}

func hashID(origin uint32, seq uint64) uint32 { return origin + uint32(seq*0x9E3779B97F4A7C15>>32) }

// shared reports whether two lists are the very same memory, as a node's records of one body are.
func shared[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

func sameEvent(a, b *history.Record) bool {
	if a.ID.Seq != b.ID.Seq || a.ID.Origin != b.ID.Origin || len(a.Changes) != len(b.Changes) {
		return false
	}
	if shared(a.Changes, b.Changes) && shared(a.Parents, b.Parents) && shared(a.Payload, b.Payload) {
		return true
	}
	for i := range a.Changes {
		if a.Changes[i].Key != b.Changes[i].Key {
			return false
		}
	}
	return bytes.Equal(a.Payload, b.Payload) && slices.Equal(a.Parents, b.Parents)
}

func (e *encoder) putEvent(r *history.Record, originHash uint32) {
	counts := [...]int{len(r.Parents), len(r.Changes)}
	e.columns[countsColumn] = append(e.columns[countsColumn], byte(min(counts[0], manyItems)<<4|min(counts[1], manyItems)))
	for _, count := range counts {
		if count >= manyItems {
			e.putUint(countsColumn, count)
		}
	}
	for _, parent := range r.Parents {
		e.putParent(parent)
	}
	e.putID(r.ID, originHash)
	e.sizes.parents += len(r.Parents)
	e.lastEvent, e.events = len(e.events), append(e.events, event{first: r, keys: uint32(len(e.eventKeys))})
	for i := range r.Changes {
		e.putKey(r.Changes[i].Key)
	}
	e.putValue(r, &e.payload, r.Payload, asPayload)
}

func (e *encoder) putParent(id history.ID) {
	name := hashText(id.Origin)
	if number := e.eventTable.find(hashID(name, id.Seq), func(n int) bool { return n < len(e.events) && e.events[n].first.ID == id }); number >= 0 {
		e.putUint(parentsColumn, len(e.events)-number)
		return
	}
	e.putUint(parentsColumn, 0)
	e.putID(id, name)
}

func (e *encoder) putID(id history.ID, hash uint32) {
	number := e.originTable.find(hash, func(n int) bool { return e.origins[n].name == id.Origin })
	if number < 0 {
		e.originTable.add(hash, len(e.origins))
		e.origins = append(e.origins, origin{id.Origin, id.Seq})
		e.columns[idsColumn] = field.Uints(e.columns[idsColumn], 0, id.Seq)
		putText(e, namesColumn, id.Origin)
		return
	}
	if step := int64(id.Seq - e.origins[number].seq); step == 1 {
		e.putUint(idsColumn, (number+1)<<1)
	} else {
		e.putUint(idsColumn, (number+1)<<1|1)
		e.putInt(idsColumn, step)
	}
	e.origins[number].seq = id.Seq
}

func (e *encoder) putKey(name string) {
	hash := hashText(name)
	number := e.keyTable.find(hash, func(n int) bool { return e.keys[n].name == name })
	e.putUint(keysColumn, number+1)
	if number < 0 {
		number, e.keys = len(e.keys), append(e.keys, keyValues{name: name})
		e.keyTable.add(hash, number)
		putText(e, namesColumn, name)
	}
	e.eventKeys = append(e.eventKeys, uint32(number))
}

func sameExtra(a, b *history.Extra) bool {
	return a == b || a != nil && b != nil && a.Build == b.Build && a.OwnHash == b.OwnHash && a.Whole == b.Whole &&
		a.Listed == b.Listed && a.State == b.State && a.From == b.From && a.Taken == b.Taken && bytes.Equal(a.Snapshot, b.Snapshot) && bytes.Equal(a.Cut, b.Cut)
}

func (e *encoder) putUnusual(r *history.Record) {
	e.usual = r
	x := r.Extra
	if x == nil {
		e.putUint(lengthsColumn, int(r.Kind)<<kindShift)
		return
	}
	flags := hasExtra | flagIf(x.Whole, extraWhole) | flagIf(x.Listed, extraListed) | flagIf(x.From.Pos != 0, extraFrom) | flagIf(x.Taken.Run != 0, extraTaken)
	e.putUint(lengthsColumn, int(r.Kind)<<kindShift|int(flags))
	putText(e, textColumn, x.Build)
	putText(e, textColumn, x.OwnHash)
	putText(e, textColumn, x.Snapshot)
	putText(e, textColumn, x.Cut)
	e.columns[oldNumbersColumn] = field.Uints(e.columns[oldNumbersColumn], x.State.Hi, x.State.Lo)
	if x.From.Pos != 0 {
		putText(e, textColumn, x.From.Replica)
		e.columns[oldNumbersColumn] = field.Uints(e.columns[oldNumbersColumn], uint64(x.From.Pos))
	}
	if x.Taken.Run != 0 {
		putText(e, textColumn, x.Taken.Replica)
		e.columns[oldNumbersColumn] = field.Uints(e.columns[oldNumbersColumn], x.Taken.Run, x.Taken.Number)
	}
}
