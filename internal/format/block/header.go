package block

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/source"
)

// Extent is what a block's header says of one span.
type Extent struct {
	Replica     string
	Epoch, Gap  uint64
	First, Last history.Pos
	Prev, Chain history.ChainHash
	Move        history.Move
	LastTime    int64         // of the last record
	MaxTime     int64         // the latest of any record, since clocks may step back
	Restores    []history.Pos // in order
	Checkpoints []history.Pos // in order
}

// Range returns the span's positions.
func (e *Extent) Range() source.Range {
	return source.Range{Replica: e.Replica, From: e.First, To: e.Last}
}

// Len counts the span's records.
func (e *Extent) Len() int { return int(e.Last-e.First) + 1 }

// describe returns the spans' extents, or says why a block can't hold them.
func describe(extents []Extent, spans []history.Span) ([]Extent, error) {
	extents = slices.Grow(extents[:0], len(spans))[:len(spans)]
	records, cuts := 0, 0
	for i := range spans {
		span := &spans[i]
		if len(span.Records) == 0 || span.First() == 0 || span.Last() > history.MaxPos {
			return nil, fmt.Errorf("a span of replica %q is empty or out of range", span.Replica)
		}
		e := &extents[i]
		*e = Extent{Replica: span.Replica, Epoch: span.Epoch, Gap: span.Gap, First: span.First(), Last: span.Last(), Prev: span.Prev, Chain: span.Chain, Move: span.Move, MaxTime: span.Records[0].Time}
		for j := range span.Records {
			r := &span.Records[j]
			if r.Pos != e.First+history.Pos(j) {
				return nil, fmt.Errorf("a span of replica %q jumps to position %d", span.Replica, r.Pos)
			}
			if !hasSoundKind(r.Kind, r.Extra) {
				return nil, fmt.Errorf("position %d of replica %q: %w", r.Pos, span.Replica, history.ErrMalformed)
			}
			if r.Kind == history.Restore {
				e.Restores = append(e.Restores, r.Pos)
			}
			e.LastTime, e.MaxTime = r.Time, max(e.MaxTime, r.Time)
		}
		size, err := e.noteCheckpoints(span.Checkpoints)
		if err != nil {
			return nil, err
		}
		cuts += size
		records += len(span.Records)
	}
	if records > MaxRecords || cuts > MaxContentBytes {
		return nil, errTooLarge
	}
	return extents, nil
}

// noteCheckpoints returns the bytes of their cuts.
func (e *Extent) noteCheckpoints(checkpoints []history.Checkpoint) (cuts int, _ error) {
	next := e.First
	for _, c := range checkpoints {
		if c.Pos < next || c.Pos > e.Last {
			return 0, fmt.Errorf("the checkpoint of replica %q at %d is out of order or outside its span", e.Replica, c.Pos)
		}
		e.Checkpoints, next = append(e.Checkpoints, c.Pos), c.Pos+1
		cuts += len(c.Cut)
	}
	return cuts, nil
}

func hasSoundKind(kind history.Kind, extra *history.Extra) bool {
	return kind == history.Event || kind <= history.Check && extra != nil
}

// ContentBytes estimates a record's size before compression. A block has room
// for any records that add up to a quarter of MaxContentBytes.
func ContentBytes(r *history.Record) int {
	const perItem = 16
	size := len(r.ID.Origin) + len(r.Payload)
	for i := range r.Parents {
		size += perItem + len(r.Parents[i].Origin)
	}
	for i := range r.Changes {
		c := &r.Changes[i]
		size += perItem + len(c.Key) + len(c.Before) + len(c.After)
	}
	if x := r.Extra; x != nil {
		size += len(x.Build) + len(x.OwnHash) + len(x.Snapshot) + len(x.Cut) + len(x.From.Replica) + len(x.Taken.Replica)
	}
	return size
}

// A header is the room, a count, and for each span:
//
//	replica
//	flags                    which of the optional fields follow
//	epoch first last time    each as its difference from the span before
//	chain                    16 bytes
//	prev                     16 bytes, unless the log starts here
//	gap                      if not zero
//	maxTime                  its lead over time, if not zero
//	move                     its distance and its mask, if not zero
//	restores, checkpoints    a count and then distances, if not empty
const (
	hasPrev = 1 << iota
	hasGap
	hasMaxTime
	hasRestores
	hasCheckpoints
	inMilliseconds // the difference in time
	hasMove
)

const millisecond = 1_000_000

func appendHeader(b []byte, room string, extents []Extent) []byte {
	b = binary.AppendUvarint(field.Text(b, room), uint64(len(extents)))
	var before Extent
	for _, e := range extents {
		elapsed := e.LastTime - before.LastTime
		flags := flagIf(e.First-history.Pos(e.Gap) != 1 || e.Prev != history.ChainStart(room, e.Replica), hasPrev) |
			flagIf(e.Gap != 0, hasGap) | flagIf(e.MaxTime != e.LastTime, hasMaxTime) |
			flagIf(len(e.Restores) > 0, hasRestores) | flagIf(len(e.Checkpoints) > 0, hasCheckpoints) |
			flagIf(elapsed%millisecond == 0, inMilliseconds) | flagIf(e.Move != history.Move{}, hasMove)
		if flags&inMilliseconds != 0 {
			elapsed /= millisecond
		}
		b = append(field.Text(b, e.Replica), flags)
		for _, difference := range [...]int64{int64(e.Epoch - before.Epoch), int64(e.First - before.First), int64(e.Last - e.First - (before.Last - before.First)), elapsed} {
			b = binary.AppendVarint(b, difference)
		}
		b = append(b, e.Chain[:]...)
		if flags&hasPrev != 0 {
			b = append(b, e.Prev[:]...)
		}
		if flags&hasGap != 0 {
			b = binary.AppendUvarint(b, e.Gap)
		}
		if flags&hasMaxTime != 0 {
			b = binary.AppendUvarint(b, uint64(e.MaxTime-e.LastTime))
		}
		if flags&hasMove != 0 {
			b = append(binary.AppendVarint(b, int64(e.Move.By)), e.Move.Mask[:]...)
		}
		b = appendPositions(appendPositions(b, e.First, e.Restores), e.First, e.Checkpoints)
		before = e
	}
	return b
}

// Header returns the part of the block that holds Room and Extents.
func (b *Block) Header() []byte { return b.header }

// Heading is a header that is read in place, into memory that is used again. Its names alias what it was read from.
type Heading struct {
	Room    string
	Extents []Extent
	Header  []byte // as Block.Header returns it
}

// Read reads a header, which anything may follow.
func (h *Heading) Read(header []byte) error {
	in := field.NewReader(header)
	if h.Room, h.Extents = readHeader(&in, h.Extents[:0]); in.Failed() {
		return fmt.Errorf("%w: malformed header", ErrDamaged)
	}
	h.Header = header[:len(header)-len(in.Rest())]
	return nil
}

// ReadBlock is Read for a block that is known to be sound.
func (h *Heading) ReadBlock(encoded []byte) error { return h.Read(encoded[min(len(encoded), 1):]) }

// RoomOf returns a header's room, which aliases it.
func RoomOf(header []byte) string {
	in := field.NewReader(header)
	return in.View()
}

func readHeader(in *field.Reader, extents []Extent) (room string, _ []Extent) {
	room = in.View()
	var before Extent
	records := 0
	n := in.Count()
	for extents = slices.Grow(extents, min(n, 8)); n > 0 && !in.Failed(); n-- {
		e := Extent{Replica: in.View()}
		flags := in.Byte()
		e.Epoch = before.Epoch + uint64(in.Int())
		e.First = before.First + history.Pos(in.Int())
		e.Last = e.First + (before.Last - before.First) + history.Pos(in.Int())
		elapsed := in.Int()
		if flags&inMilliseconds != 0 {
			elapsed *= millisecond
		}
		e.LastTime = before.LastTime + elapsed
		e.Chain = in.Hash()
		if flags&hasPrev != 0 {
			e.Prev = in.Hash()
		} else {
			e.Prev = history.ChainStart(room, e.Replica)
		}
		if flags&hasGap != 0 {
			e.Gap = in.Uint()
		}
		e.MaxTime = e.LastTime
		if flags&hasMaxTime != 0 {
			e.MaxTime += int64(in.Uint())
		}
		if flags&hasMove != 0 {
			e.Move = history.Move{By: history.Pos(in.Int()), Mask: in.Hash()}
		}
		if e.First == 0 || e.Last < e.First || e.Last > history.MaxPos || e.Len() > MaxRecords-records {
			in.Fail()
		}
		if flags&hasRestores != 0 {
			e.Restores = readPositions(in, &e)
		}
		if flags&hasCheckpoints != 0 {
			e.Checkpoints = readPositions(in, &e)
		}
		extents, before, records = append(extents, e), e, records+e.Len()
	}
	return room, extents
}

func appendPositions(b []byte, next history.Pos, positions []history.Pos) []byte {
	if len(positions) > 0 {
		b = binary.AppendUvarint(b, uint64(len(positions)))
	}
	for _, pos := range positions {
		b, next = binary.AppendUvarint(b, uint64(pos-next)), pos+1
	}
	return b
}

func readPositions(in *field.Reader, e *Extent) []history.Pos {
	positions, next := make([]history.Pos, in.Count()), e.First
	for i := range positions {
		distance := history.Pos(in.Uint())
		if distance >= e.Last+1-next {
			in.Fail()
			return nil
		}
		positions[i], next = next+distance, next+distance+1
	}
	return positions
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}
