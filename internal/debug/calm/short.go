package calm

import (
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

const errUnspelled Alarm = "short records can't be spelled out"

// spelling is the working memory for a block of short records.
type spelling struct {
	batch   block.BatchMemory
	speller short.Speller
	spelled []history.Span
	parts   []block.Extent // of those
	spanOf  []int          // the block's span that each is the rest of
}

// compareShort is compare for a block that can be outlined only as far as its lanes have come, whose values it rests on.
// So each round spells out the spans that come next.
func (c *comparison) compareShort(b *block.Block, a *Arrival) (isDone bool, _ error) {
	for again := true; again; {
		if err := c.spellNext(b, a); err != nil {
			return false, err
		} else if len(c.spelled) == 0 {
			break
		}
		if c.outline.Reset(); c.outline.ReadSpans(c.spelled) != nil {
			return false, errUnreadable
		} else if err := c.load(c.parts); err != nil {
			return false, err
		}
		again = false
		for i := range c.parts {
			taken := 0
			err := c.takeSpan(&c.parts[i], c.cursors[i], &taken)
			if errors.Is(err, errWaits) && taken > 0 { // the rest will be spelled out from there
				l := c.laneOf(c.parts[i].Replica)
				l.chain = c.spelled[i].ChainAt(l.pos)
			} else if err != nil && !errors.Is(err, errWaits) {
				return false, err
			}
			a.taken[c.spanOf[i]] += taken
			again = again || taken > 0
		}
		c.keepOriginals()
	}
	for i := range b.Extents {
		if a.taken[i] < b.Extents[i].Len() {
			return false, nil
		}
	}
	return true, nil
}

// spellNext fills in c.spelled, with one span of a log at most.
func (c *comparison) spellNext(b *block.Block, a *Arrival) (err error) {
	c.spelled, c.parts, c.spanOf = c.spelled[:0], c.parts[:0], c.spanOf[:0]
	c.speller.Reset()
	var batch *short.Batch
	for i := range b.Extents {
		x := b.Extents[i]
		if slices.ContainsFunc(c.parts, func(part block.Extent) bool { return part.Replica == x.Replica }) {
			continue
		} else if err := c.place(&x, &a.taken[i]); errors.Is(err, errWaits) || err == nil && a.taken[i] == x.Len() {
			continue
		} else if err != nil {
			return err
		}
		if batch == nil {
			if batch, err = b.BatchIn(&c.batch); err != nil {
				return errUnreadable
			}
		}
		span, l := batch.Spans[i], c.laneOf(x.Replica)
		if a.taken[i] > 0 {
			span, x.First = span.After(l.pos, l.chain), l.pos+1
		}
		sound := c.speller.Spell(batch, &span, c.valuesOf(l))
		if len(sound) != 1 || len(sound[0].Records) != x.Len() {
			return errUnspelled
		}
		c.spelled, c.parts, c.spanOf = append(c.spelled, sound[0]), append(c.parts, x), append(c.spanOf, i)
	}
	return nil
}
