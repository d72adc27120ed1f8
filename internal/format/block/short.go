package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/short"
)

// Version 3 holds records that may be short, as they came. It is made to be quick and not small: nothing
// in a body is parsed. The header and the checkpoints are as in version 2.
//
//	clock    as in columns.go
//	sizes    bodies, 0, 0 and the most bytes that the bodies take when whole, where version 2 has what Weight needs
//	order    a section: for each record, span by span, how far its body's number is from the one after the last
//	times    a section, as in columns.go
//	bodies   a section of one block of S2: each as text. Zstd would save another tenth, for thrice the time

// ErrShort reports a block that only a short.Speller can read.
var ErrShort = errors.New("the block has short records, which must be spelled out")

var errMalformedShort = fmt.Errorf("%w: malformed short records", ErrDamaged)

// IsShort reports whether a sound block's records may be short.
func IsShort(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == shortVersion }

// IsShort reports whether its records may be short.
func (b *Block) IsShort() bool { return b.short }

// AppendShort is Append for a batch. Only level 3 may store the block.
func AppendShort(b []byte, room string, batch *short.Batch) ([]byte, error) {
	return appendShort(b, room, batch, false)
}

// AppendShortToKeep is AppendShort for a block that is kept for long. A large one is a seventh smaller, and takes half as long again.
func AppendShortToKeep(b []byte, room string, batch *short.Batch) ([]byte, error) {
	return appendShort(b, room, batch, true)
}

// heavyBodyBytes is the mean size from which a closer search for repeats saves over a byte a record.
const heavyBodyBytes = 200

func appendShort(b []byte, room string, batch *short.Batch, toKeep bool) ([]byte, error) {
	e := encoders.Get().(*encoder)
	defer e.release()
	if err := e.describeShort(batch); err != nil {
		return b, err
	}
	order, times, bodies, whole := e.columns[orderColumn], e.columns[timesColumn], e.columns[textColumn], 0
	for _, body := range batch.Bodies {
		bodies, whole = field.Text(bodies, body), whole+short.Size(body)
	}
	e.firstTimes.reset(len(batch.Bodies))
	for _, span := range batch.Spans {
		e.clock.startSpan(span.Records[len(span.Records)-1].Time)
		next := 0
		for _, r := range span.Records {
			units := r.Time / e.clock.unit
			order, next = binary.AppendVarint(order, int64(r.Body-next)), r.Body+1
			times = binary.AppendVarint(times, units-e.firstTimes.predict(&e.clock, r.Body))
			e.firstTimes.note(&e.clock, r.Body, units)
		}
	}
	if e.columns[orderColumn], e.columns[timesColumn], e.columns[textColumn] = order, times, bodies; len(bodies) > MaxContentBytes {
		return b, errTooLarge
	}
	start := len(b)
	b = appendHeader(append(b, shortVersion), room, e.extents)
	b = e.appendCheckpoints(b, len(batch.Spans), func(i int) []history.Checkpoint { return batch.Spans[i].Checkpoints })
	b = field.Uints(b, e.clock.word(), uint64(len(batch.Bodies)), 0, 0, uint64(whole))
	b = e.appendSection(e.appendSection(b, order, numbers), times, numbers)
	match := s2.Encode
	if toKeep && len(bodies) > heavyBodyBytes*len(batch.Bodies) {
		match = s2.EncodeBetter
	}
	if e.matched = match(e.matched[:cap(e.matched)], bodies); toKeep {
		return appendChecksum(e.appendSection(b, e.matched, numbers), start), nil
	}
	return appendChecksum(append(field.Uints(b, uint64(len(e.matched))<<2|uint64(asIs)), e.matched...), start), nil
}

// describeShort sets the extents and the clock.
func (e *encoder) describeShort(batch *short.Batch) error {
	e.clock = clock{unit: millisecond}
	var elapsed, steps int64
	for i := range batch.Spans {
		span := &batch.Spans[i]
		if len(span.Records) == 0 || span.First == 0 || span.Last() > history.MaxPos {
			return fmt.Errorf("a span of replica %q is empty or out of range", span.Replica)
		}
		x := Extent{Replica: span.Replica, Epoch: span.Epoch, Gap: span.Gap, First: span.First, Last: span.Last(), Prev: span.Prev, Chain: span.Chain, MaxTime: span.Records[0].Time}
		for j, r := range span.Records {
			if short.IsRestore(batch.Bodies[r.Body]) {
				x.Restores = append(x.Restores, x.First+history.Pos(j))
			}
			x.LastTime, x.MaxTime = r.Time, max(x.MaxTime, r.Time)
			e.clock.fit(r.Time)
		}
		if _, err := x.noteCheckpoints(span.Checkpoints); err != nil {
			return err
		}
		e.extents, elapsed, steps = append(e.extents, x), elapsed+x.LastTime-span.Records[0].Time, steps+int64(len(span.Records)-1)
	}
	if e.clock.followsEvents = elapsed > steps*quietInterval; steps+int64(len(batch.Spans)) > MaxRecords {
		return errTooLarge
	}
	return nil
}

// firstTimes has, for each body, the time of its first record, in units.
type firstTimes []struct {
	units int64
	known bool
}

func (f *firstTimes) reset(bodies int) {
	*f = slices.Grow((*f)[:0], bodies)[:bodies]
	clear(*f)
}

func (f firstTimes) predict(c *clock, body int) int64 {
	if c.followsEvents && f[body].known {
		return f[body].units + c.shift
	}
	return c.last
}

func (f firstTimes) note(c *clock, body int, units int64) {
	if c.last = units; f[body].known {
		c.shift = units - f[body].units
	} else {
		f[body].units, f[body].known = units, true
	}
}

// Batch decodes a block that IsShort.
func (b *Block) Batch() (*short.Batch, error) { return b.BatchIn(new(BatchMemory)) }

// BatchIn is Batch, with a result that is valid until the memory's next use.
func (b *Block) BatchIn(m *BatchMemory) (*short.Batch, error) {
	checkpoints, err := b.readCheckpoints()
	if err != nil {
		return nil, err
	}
	in := field.NewReader(b.records)
	c, count, _, _, _ := readClock(in.Uint()), in.Uint(), in.Uint(), in.Uint(), in.Uint()
	var sections [3]field.Reader
	for i, expand := range [...]func(section, []byte) ([]byte, error){section.expand, section.expand, m.expandBodies} {
		m.sections[i], err = expand(readSection(&in), m.sections[i])
		if sections[i] = field.NewReader(m.sections[i]); err != nil {
			return nil, errMalformedShort
		}
	}
	order, times, bodies := &sections[0], &sections[1], &sections[2]
	if !b.short || !in.Done() || c.unit == 0 || count > uint64(min(len(bodies.Rest()), MaxRecords)) {
		return nil, errMalformedShort
	}
	batch := &m.batch
	batch.Reset()
	batch.Bodies, batch.Spans = slices.Grow(batch.Bodies, int(count))[:count], slices.Grow(batch.Spans, len(b.Extents))[:len(b.Extents)]
	for i := range batch.Bodies {
		batch.Bodies[i] = bodies.Bytes()
	}
	m.first.reset(int(count))
	m.records = slices.Grow(m.records[:0], min(len(order.Rest()), MaxRecords))
	first, records := m.first, m.records
	for i, e := range b.Extents {
		c.startSpan(e.LastTime)
		start, body := len(records), -1
		for range e.Len() {
			if body += 1 + int(order.Int()); uint(body) >= uint(count) || order.Failed() {
				return nil, errMalformedShort
			}
			units := first.predict(&c, body) + times.Int()
			first.note(&c, body, units)
			records = append(records, short.Record{Body: body, Time: units * c.unit})
		}
		batch.Spans[i] = short.Span{
			Replica: e.Replica, Epoch: e.Epoch, Gap: e.Gap, First: e.First, Prev: e.Prev, Chain: e.Chain,
			Records: tail(records, start), Checkpoints: checkpoints[i],
		}
	}
	if !order.Done() || !times.Done() || !bodies.Done() {
		return nil, errMalformedShort
	}
	return batch, nil
}

func (m *BatchMemory) expandBodies(s section, buffer []byte) (_ []byte, err error) {
	if s.method != asIs {
		if m.matched, err = s.expand(m.matched); err != nil {
			return nil, err
		}
		s.data = m.matched
	}
	size, err := s2.DecodedLen(s.data)
	if err != nil || size > MaxContentBytes {
		return nil, errMalformedShort
	}
	return s2.Decode(slices.Grow(buffer[:0], size)[:size], s.data)
}
