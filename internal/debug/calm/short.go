package calm

import (
	"errors"
	"slices"

	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

const errUnspelled Alarm = "short records can't be spelled out"

// spelling is the working memory for a block of short records.
type spelling struct {
	batch  block.BatchMemory
	spans  []short.Span   // that come next
	parts  []block.Extent // of those
	spanOf []int          // the block's span that each is the rest of
	bits   []uint64       // each one's in value.lanes
}

// compareShort is compare for a block that can be outlined only as far as its lanes have come, whose values it rests on.
// So each round outlines the spans that come next.
//
// No chain is checked, which would take as long as all the rest. A record that doesn't match its chain is damage
// and no split: any reader of it finds that. The values are held to the recorder's checkpoints instead.
func (c *comparison) compareShort(b *block.Block, a *Arrival) (isDone bool, _ error) {
	var batch *short.Batch
	for again := true; again; {
		var err error
		if batch, err = c.chooseSpans(b, batch, a); err != nil {
			return false, err
		} else if len(c.spans) == 0 {
			break
		}
		c.indexValues()
		if c.outline.Reset(); c.outline.ReadShort(batch, c.spans, c.leftBy) != nil {
			return false, errUnspelled
		} else if err := c.load(c.parts); err != nil {
			return false, err
		}
		again = false
		for i := range c.parts {
			taken := 0
			if err := c.takeSpan(&c.parts[i], c.cursors[i], &taken, c.spans[i].Checkpoints); err != nil && !errors.Is(err, errWaits) {
				return false, err
			}
			a.taken[c.spanOf[i]] += taken
			again = again || taken > 0
		}
		c.keepOriginals()
		c.keepValues()
	}
	for i := range b.Extents {
		if a.taken[i] < b.Extents[i].Len() {
			return false, nil
		}
	}
	return true, nil
}

// chooseSpans fills in c.spans, with one span of a log at most. It decodes the batch once that is needed.
func (c *comparison) chooseSpans(b *block.Block, batch *short.Batch, a *Arrival) (_ *short.Batch, err error) {
	c.spans, c.parts, c.spanOf, c.bits = c.spans[:0], c.parts[:0], c.spanOf[:0], c.bits[:0]
	for i := range b.Extents {
		x := b.Extents[i]
		if slices.ContainsFunc(c.parts, func(part block.Extent) bool { return part.Replica == x.Replica }) {
			continue
		} else if err := c.place(&x, &a.taken[i]); errors.Is(err, errWaits) || err == nil && a.taken[i] == x.Len() {
			continue
		} else if err != nil {
			return nil, err
		}
		if batch == nil {
			if batch, err = b.BatchIn(&c.batch); err != nil {
				return nil, errUnreadable
			}
		}
		span, l, bit := batch.Spans[i], c.laneOf(x.Replica), uint64(0)
		if l != nil {
			bit = l.valueBit
		}
		if a.taken[i] > 0 {
			span, x.First = span.After(l.pos, l.chain), l.pos+1
		}
		c.spans, c.parts, c.spanOf, c.bits = append(c.spans, span), append(c.parts, x), append(c.spanOf, i), append(c.bits, bit)
	}
	return batch, nil
}

// leftBy is a block.Left for c.spans.
func (c *comparison) leftBy(span int, key uint64) ([]byte, uint64) {
	for i := c.firstValueOf(key); i >= 0; i = c.nextValue[i] {
		if item := &c.values.items[i]; item.lanes&c.bits[span] != 0 {
			return c.values.text[item.from:item.to], item.hash
		}
	}
	return nil, 0
}
