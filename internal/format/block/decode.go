package block

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// decoder is the encoder's twin. Whatever the columns hold it stays within
// them, and notes a failure by failing one.
type decoder struct {
	columns [columnCount]field.Reader
	buffers [columnCount][]byte
	clock   clock

	events    []event
	eventKeys []uint32
	origins   []origin
	keys      []keyValues
	templates [][]step
	steps     []step

	span      int
	lastEvent int
	kind      history.Kind
	extra     *history.Extra

	// What the records point into.
	parents   []history.ID
	changes   []history.Change
	text      []byte
	textLimit int

	recent                 recentNumbers
	payload, before, value slotted
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// readRecords fills in the spans' records, and reports whether they were well formed.
func readRecords(encoded []byte, extents []Extent, spans []history.Span, m *Memory) bool {
	count := 0
	for i := range extents {
		count += extents[i].Len()
	}
	d := decoders.Get().(*decoder)
	defer d.release()
	if !d.start(field.NewReader(encoded), count, m) {
		return false
	}
	records := carve(&m.records, count)[:count]
	for i, e := range extents {
		spans[i].Records, records = records[:e.Len():e.Len()], records[e.Len():]
		d.span, d.lastEvent = d.span+1, -1
		d.clock.startSpan(e.LastTime)
		for j := range spans[i].Records {
			r := &spans[i].Records[j]
			r.Pos, r.Time = e.First+history.Pos(j), e.LastTime
			if !d.readRecord(r, r.Pos == e.Last) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(d.columns[:], func(c field.Reader) bool { return !c.Done() })
}

// MayName reports whether a record may touch one of the keys, at a small part
// of the cost of decoding. Every key is spelled out once in the names column.
func (b *Block) MayName(keys []string) bool {
	in := field.NewReader(b.records)
	for range 5 { // the counts that start reads
		in.Uint()
	}
	for range namesColumn {
		readSection(&in)
	}
	names, err := readSection(&in).expand(nil)
	return b.short || err != nil || in.Failed() || slices.ContainsFunc(keys, func(key string) bool { return bytes.Contains(names, []byte(key)) })
}

func (d *decoder) start(in field.Reader, records int, m *Memory) bool {
	clockWord, events, parents, changes, text := in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint()
	d.clock = readClock(clockWord)
	for i := range d.columns {
		plain, err := readSection(&in).expand(d.buffers[i])
		if d.columns[i] = field.NewReader(plain); err != nil {
			return false
		}
		if i < namesColumn && len(plain) < keptBytes/columnCount { // the records point into the others
			d.buffers[i] = plain
		}
	}
	size := func(column int) uint64 { return uint64(len(d.columns[column].Rest())) }
	if !in.Done() || d.clock.unit == 0 || text > MaxContentBytes || uint64(records) > size(flagsColumn) ||
		events > size(countsColumn) || parents > size(parentsColumn) || changes > size(flagsColumn) {
		return false
	}
	d.events = slices.Grow(d.events, int(events))
	d.parents, d.changes = carve(&m.parents, int(parents)), carve(&m.changes, int(changes))
	d.text, d.textLimit = carve(&m.text, int(min(text, 16<<20))), int(text)
	return true
}

// release lets go of the records, and keeps the space.
func (d *decoder) release() {
	*d = decoder{
		buffers: d.buffers, events: emptied(d.events), eventKeys: d.eventKeys[:0], origins: emptied(d.origins),
		keys: emptied(d.keys), templates: emptied(d.templates), steps: emptied(d.steps),
	}
	decoders.Put(d)
}

func (d *decoder) fail() { d.columns[flagsColumn].Fail() }

func (d *decoder) readText(column int) []byte {
	if text := d.columns[column].Take(int(d.columns[lengthsColumn].Uint())); len(text) > 0 {
		return text
	}
	return nil
}

// readString makes no copy: nothing changes a column once it is expanded.
func (d *decoder) readString(column int) string {
	text := d.readText(column)
	return unsafe.String(unsafe.SliceData(text), len(text))
}

func (d *decoder) readRecord(r *history.Record, endsSpan bool) bool {
	flags := d.columns[flagsColumn].Byte()
	var first *history.Record
	if flags&eventMask == eventNew {
		d.readEvent(r)
	} else {
		if flags&eventMask == eventNext {
			d.lastEvent++
		} else {
			d.lastEvent += int(d.columns[orderColumn].Int())
		}
		if uint(d.lastEvent) >= uint(len(d.events)) {
			return false
		}
		first = d.events[d.lastEvent].first
		r.ID, r.Parents, r.Payload, r.Changes = first.ID, first.Parents, first.Payload, first.Changes
		d.payload.set(r.Payload)
	}
	if !endsSpan {
		units := d.clock.predict(first) + d.columns[timesColumn].Int()
		d.clock.note(units, first)
		r.Time = units * d.clock.unit
	}
	if flags&unusual != 0 {
		d.readUnusual()
	}
	r.Kind, r.Extra, r.Stamped = d.kind, d.extra, flags&stamped != 0
	d.readChanges(r, first, flags)
	return !d.columns[flagsColumn].Failed()
}

// readChanges shares the first record's changes until one differs.
func (d *decoder) readChanges(r, first *history.Record, flags byte) {
	keys, shared := d.eventKeys[d.events[d.lastEvent].keys:], first != nil
	for i := range r.Changes {
		if i > 0 {
			flags = d.columns[flagsColumn].Byte()
		}
		key := &d.keys[keys[i]]
		c := history.Change{Key: key.name, Before: key.before(d.span)}
		if flags&beforeSpelled != 0 {
			c.Before = d.readValue(r, &d.before, asBefore)
		}
		switch {
		case flags&afterMask == afterSpelled:
			if flags&beforeSpelled == 0 {
				d.before.set(c.Before)
			}
			c.After = d.readValue(r, &d.value, asAfter)
		case flags&afterMask == afterAsFirst && first != nil:
			c.After = first.Changes[i].After
		default:
			c.After = c.Before
		}
		key.note(d.span, &c)
		if shared && (flags&afterMask != afterAsFirst || !bytes.Equal(c.Before, r.Changes[i].Before)) {
			start := len(d.changes)
			d.changes = append(d.changes, r.Changes...)
			r.Changes, shared = tail(d.changes, start), false
		}
		if !shared {
			r.Changes[i] = c
		}
	}
}

// tail returns what was appended since start, safe from later appends by anyone.
func tail[T any](all []T, start int) []T {
	if start == len(all) {
		return nil
	}
	return all[start:len(all):len(all)]
}

func (d *decoder) readEvent(r *history.Record) {
	counts := d.columns[countsColumn].Byte()
	parents, keys := d.readCount(counts>>4, parentsColumn), d.readCount(counts&manyItems, keysColumn)
	start := len(d.parents)
	for range parents {
		d.parents = append(d.parents, d.readParent())
	}
	r.Parents, r.ID = tail(d.parents, start), d.readID()
	d.lastEvent, d.events = len(d.events), append(d.events, event{first: r, keys: uint32(len(d.eventKeys))})
	start = len(d.changes)
	for range keys {
		number := d.columns[keysColumn].Uint() - 1
		if number >= uint64(len(d.keys)) {
			number, d.keys = uint64(len(d.keys)), append(d.keys, keyValues{name: d.readString(namesColumn)})
		}
		d.eventKeys, d.changes = append(d.eventKeys, uint32(number)), append(d.changes, history.Change{Key: d.keys[number].name})
	}
	r.Changes = tail(d.changes, start)
	r.Payload = d.readValue(r, &d.payload, asPayload)
}

// readCount completes the count of a list whose items lie in a column.
func (d *decoder) readCount(few byte, column int) uint64 {
	count := uint64(few)
	if few == manyItems {
		count = d.columns[countsColumn].Uint()
	}
	if count > uint64(len(d.columns[column].Rest())) {
		d.fail()
		return 0
	}
	return count
}

func (d *decoder) readParent() history.ID {
	if ago := d.columns[parentsColumn].Uint(); ago-1 < uint64(len(d.events)) {
		return d.events[len(d.events)-int(ago)].first.ID
	}
	return d.readID()
}

func (d *decoder) readID() history.ID {
	in := &d.columns[idsColumn]
	word := in.Uint()
	if word>>1-1 >= uint64(len(d.origins)) {
		id := history.ID{Seq: in.Uint(), Origin: d.readString(namesColumn)}
		d.origins = append(d.origins, origin{id.Origin, id.Seq})
		return id
	}
	o := &d.origins[word>>1-1]
	if word&1 == 0 {
		o.seq++
	} else {
		o.seq += uint64(in.Int())
	}
	return history.ID{Origin: o.name, Seq: o.seq}
}

func (d *decoder) readUnusual() {
	flags := d.columns[lengthsColumn].Uint()
	d.kind, d.extra = history.Kind(flags&^(extraFrom|extraTaken)>>kindShift), nil
	if flags&hasExtra != 0 {
		d.extra = &history.Extra{
			Whole: flags&extraWhole != 0, Listed: flags&extraListed != 0,
			Build: d.readString(textColumn), OwnHash: d.readString(textColumn),
			Snapshot: d.readText(textColumn), Cut: d.readText(textColumn),
			State: history.StateHash{Hi: d.columns[oldNumbersColumn].Uint(), Lo: d.columns[oldNumbersColumn].Uint()},
		}
		if flags&extraFrom != 0 {
			d.extra.From = history.Place{Replica: d.readString(textColumn), Pos: history.Pos(d.columns[oldNumbersColumn].Uint())}
		}
		if flags&extraTaken != 0 {
			d.extra.Taken = history.Counted{Replica: d.readString(textColumn), Run: d.columns[oldNumbersColumn].Uint(), Number: d.columns[oldNumbersColumn].Uint()}
		}
	}
	if !hasSoundKind(d.kind, d.extra) {
		d.fail()
	}
}
