package timeline

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/source"
)

// Abreast reads some logs side by side and forwards, past the cache and into memory that it uses again.
// It gives up at anything unusual, and leaves it to a Cursor to say what. It is for one goroutine.
type Abreast struct {
	logs      []*Log
	ends      []history.Pos
	mostBytes int

	blocks []*heldBlock
	weight int // of those that are decoded
	spare  []*block.Memory
}

type heldBlock struct {
	*block.Block
	memory *block.Memory // nil until it is decoded
	spans  []history.Span
}

// Strip is a range of one log, as an Abreast has read it.
type Strip struct {
	Records  []*history.Record
	Rounding canon.Rounding // of all their runs
	Anchors  []Anchor       // the ends of the stored spans that they lie in. There are none if they came through the cache.
}

// Anchor is a log's chain hash after some position.
type Anchor struct {
	Pos   history.Pos
	Chain history.ChainHash
}

// AnchorPast returns the first anchor after a position, or the zero value.
func (s *Strip) AnchorPast(pos history.Pos) Anchor {
	for _, anchor := range s.Anchors {
		if anchor.Pos > pos {
			return anchor
		}
	}
	return Anchor{}
}

// Joins fails unless what was read through a position, and what was read after it, lie on one chain.
// Each read gives its first anchor past the position. The zero anchor stands for the cache.
func (l *Log) Joins(pos history.Pos, last, next Anchor) error {
	if last == next {
		return nil
	}
	return cmp.Or(l.leadsTo(pos, last), l.leadsTo(pos, next))
}

// leadsTo fails unless the cache's records after a position lead to an anchor. The log may have been rearranged between the two reads.
func (l *Log) leadsTo(after history.Pos, anchor Anchor) error {
	if anchor.Pos == 0 {
		return nil
	}
	if _, err := l.Range(after+1, anchor.Pos); err != nil {
		return err
	}
	c, err := l.chunkAt(anchor.Pos, anchor.Pos)
	if err != nil {
		return err
	}
	bearsOut := func(span *history.Span) bool {
		return span.First() <= anchor.Pos && anchor.Pos <= span.Last() && span.ChainAt(anchor.Pos) == anchor.Chain
	}
	if !slices.ContainsFunc(c.spans, bearsOut) {
		return l.Unexpected(anchor.Pos)
	}
	return nil
}

// Begin says which logs will be read, about how far, and how much memory the records may take at a time.
func (a *Abreast) Begin(logs []*Log, ends []history.Pos, mostBytes int) {
	a.logs = nil
	a.Release(nil)
	a.logs, a.ends, a.mostBytes = logs, ends, mostBytes
}

// Release ends the life of the records before a position of each log.
func (a *Abreast) Release(from []history.Pos) {
	a.blocks = slices.DeleteFunc(a.blocks, func(b *heldBlock) bool {
		for i, l := range a.logs {
			needed := func(e block.Extent) bool { return e.Replica == l.Replica && e.Last >= from[i] }
			if slices.ContainsFunc(b.Extents, needed) {
				return false
			}
		}
		if b.memory != nil {
			b.memory.Reset()
			a.spare, a.weight = append(a.spare, b.memory), a.weight-b.Weight()
		}
		return true
	})
}

// Read fills a strip with a range of the i-th log. It reports whether it could.
func (a *Abreast) Read(s *Strip, i int, from, to history.Pos) bool {
	l := a.logs[i]
	s.Records, s.Anchors = s.Records[:0], s.Anchors[:0]
	// It goes one record further, so that the last anchor lies in whatever is read next.
	beyond := min(to+1, l.End)
	if l.Room.ctx.Err() != nil || len(l.Lacks(from, beyond)) > 0 {
		return false
	}
	blocks, stored := l.Room.src.(block.Source)
	if !stored || RoundsAsBefore(l.Room.ctx) {
		return s.readCached(l, from, to)
	}
	var last *block.Extent
	for ; from <= beyond; from = last.Last + 1 {
		b, span := a.find(l, from)
		if b == nil && a.fetch(blocks, source.Range{Replica: l.Replica, From: from, To: min(a.ends[i]+1, l.End)}) {
			b, span = a.find(l, from)
		}
		if b == nil || !continues(last, &b.Extents[span]) || b.Extents[span].Last > l.End {
			return false
		}
		last = &b.Extents[span]
		s.Anchors = append(s.Anchors, Anchor{last.Last, last.Chain})
		if from > to {
			break
		}
		if !s.takes(l.roundingAt(from, last.Epoch)) || !a.decode(b) {
			return false
		}
		records := b.spans[span].Records[from-last.First : min(to, last.Last)+1-last.First]
		for j := range records {
			s.Records = append(s.Records, &records[j])
		}
	}
	return to < l.End || last != nil && last.Chain == l.Chain // nothing is read next, so it must be what the head has
}

func (s *Strip) readCached(l *Log, from, to history.Pos) bool {
	for e, err := range l.short(from, to) {
		if err != nil || !s.takes(e.Rounding) {
			return false
		}
		s.Records = append(s.Records, e.Record)
	}
	return true
}

// takes reports whether the next records are rounded as the strip's others are.
func (s *Strip) takes(rounding canon.Rounding) bool {
	if len(s.Records) == 0 {
		s.Rounding = rounding
	}
	return s.Rounding == rounding
}

// continues reports whether a span is known to lie on the same chain as the one before it, which it may overlap.
func continues(before, span *block.Extent) bool {
	switch {
	case before == nil:
		return true
	case span.First == before.Last+1:
		return span.Prev == before.Chain
	}
	return span.Epoch == before.Epoch && span.Move == before.Move
}

func (a *Abreast) find(l *Log, pos history.Pos) (_ *heldBlock, span int) {
	for _, b := range a.blocks {
		for i := range b.Extents {
			if e := &b.Extents[i]; e.First <= pos && pos <= e.Last && e.Replica == l.Replica {
				return b, i
			}
		}
	}
	return nil, 0
}

func (a *Abreast) fetch(blocks block.Source, r source.Range) bool {
	room := a.logs[0].Room
	encoded, err := blocks.Blocks(room.ctx, room.Name, r)
	if err != nil {
		return false
	}
	for _, raw := range encoded {
		b, err := block.Open(raw)
		if err != nil {
			return false
		}
		a.blocks = append(a.blocks, &heldBlock{Block: b})
	}
	return true
}

func (a *Abreast) decode(b *heldBlock) bool {
	if b.memory != nil {
		return true
	}
	if a.weight+b.Weight() > a.mostBytes || source.Spend(a.logs[0].Room.ctx, b.Weight()) != nil {
		return false
	}
	memory := new(block.Memory)
	if n := len(a.spare) - 1; n >= 0 {
		memory, a.spare = a.spare[n], a.spare[:n]
	}
	spans, err := b.SpansIn(memory)
	if err != nil {
		return false
	}
	b.memory, b.spans, a.weight = memory, spans, a.weight+b.Weight()
	return true
}
