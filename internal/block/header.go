package block

import (
	"encoding/binary"
	"errors"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/source"
)

// Extent is what a block's header says of one span.
type Extent struct {
	Replica     string
	Epoch, Gap  uint64
	First, Last history.Pos
	Prev, Chain history.ChainHash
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
func describe(spans []history.Span) ([]Extent, error) {
	extents := make([]Extent, len(spans))
	records, content := 0, 0
	for i := range spans {
		span := &spans[i]
		if len(span.Records) == 0 || span.First() == 0 || span.Last() > history.MaxPos {
			return nil, fmt.Errorf("a span of replica %q is empty or out of range", span.Replica)
		}
		e := &extents[i]
		*e = Extent{Replica: span.Replica, Epoch: span.Epoch, Gap: span.Gap, First: span.First(), Last: span.Last(), Prev: span.Prev, Chain: span.Chain, MaxTime: span.Records[0].Time}
		for j := range span.Records {
			r := &span.Records[j]
			if r.Pos != e.First+history.Pos(j) {
				return nil, fmt.Errorf("a span of replica %q jumps to position %d", span.Replica, r.Pos)
			}
			if r.Kind == history.Restore {
				e.Restores = append(e.Restores, r.Pos)
			}
			e.LastTime, e.MaxTime = r.Time, max(e.MaxTime, r.Time)
			content += ContentBytes(r)
		}
		next := e.First
		for _, c := range span.Checkpoints {
			if c.Pos < next || c.Pos > e.Last {
				return nil, fmt.Errorf("the checkpoint of replica %q at %d is out of order or outside its span", span.Replica, c.Pos)
			}
			e.Checkpoints, next = append(e.Checkpoints, c.Pos), c.Pos+1
			content += len(c.Cut)
		}
		records += len(span.Records)
	}
	if records > MaxRecords || content > MaxContentBytes {
		return nil, errors.New("too much history for one block")
	}
	return extents, nil
}

// ContentBytes estimates a record's size before compression, as it counts
// toward MaxContentBytes.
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
		size += len(x.Build) + len(x.OwnHash) + len(x.Snapshot) + len(x.Cut)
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
//	restores, checkpoints    a count and then distances, if not empty
const (
	hasPrev = 1 << iota
	hasGap
	hasMaxTime
	hasRestores
	hasCheckpoints
	inMilliseconds // the difference in time
)

const millisecond = 1_000_000

func appendHeader(b []byte, room string, extents []Extent) []byte {
	b = binary.AppendUvarint(appendText(b, room), uint64(len(extents)))
	var before Extent
	for _, e := range extents {
		elapsed := e.LastTime - before.LastTime
		flags := flagIf(e.First-history.Pos(e.Gap) != 1 || e.Prev != history.ChainStart(room, e.Replica), hasPrev) |
			flagIf(e.Gap != 0, hasGap) | flagIf(e.MaxTime != e.LastTime, hasMaxTime) |
			flagIf(len(e.Restores) > 0, hasRestores) | flagIf(len(e.Checkpoints) > 0, hasCheckpoints) |
			flagIf(elapsed%millisecond == 0, inMilliseconds)
		if flags&inMilliseconds != 0 {
			elapsed /= millisecond
		}
		b = append(appendText(b, e.Replica), flags)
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
		b = appendPositions(appendPositions(b, e.First, e.Restores), e.First, e.Checkpoints)
		before = e
	}
	return b
}

func readHeader(in *column) (room string, extents []Extent) {
	room = string(in.text())
	var before Extent
	records := 0
	for n := in.count(); n > 0 && !in.failed; n-- {
		e := Extent{Replica: string(in.text())}
		flags := in.byte()
		e.Epoch = before.Epoch + uint64(in.varint())
		e.First = before.First + history.Pos(in.varint())
		e.Last = e.First + (before.Last - before.First) + history.Pos(in.varint())
		elapsed := in.varint()
		if flags&inMilliseconds != 0 {
			elapsed *= millisecond
		}
		e.LastTime = before.LastTime + elapsed
		copy(e.Chain[:], in.take(len(e.Chain)))
		if flags&hasPrev != 0 {
			copy(e.Prev[:], in.take(len(e.Prev)))
		} else {
			e.Prev = history.ChainStart(room, e.Replica)
		}
		if flags&hasGap != 0 {
			e.Gap = in.uvarint()
		}
		e.MaxTime = e.LastTime
		if flags&hasMaxTime != 0 {
			e.MaxTime += int64(in.uvarint())
		}
		if e.First == 0 || e.Last < e.First || e.Last > history.MaxPos || e.Len() > MaxRecords-records {
			in.fail()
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

func readPositions(in *column, e *Extent) []history.Pos {
	positions, next := make([]history.Pos, in.count()), e.First
	for i := range positions {
		distance := history.Pos(in.uvarint())
		if distance >= e.Last+1-next {
			in.fail()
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
