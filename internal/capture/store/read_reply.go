package store

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
)

// A whole block states each key's value once before it can refer to it, which is most of a quiet room's small ones.
// So where a reader doesn't mind when records arrived, the short blocks that follow each other become one.

// reply gathers the stored blocks of one read, in the form that its reader gets.
type reply struct {
	*spelling
	heading  *block.Heading
	blocks   []*Block
	seen     map[location]bool // the stored blocks that it has taken in
	maxBytes int               // that are left

	joining  spelledBlock // which has no data yet. Its spans are the spelling's
	isWhole  bool         // no record of those is left out
	encoders errgroup.Group
}

// add takes in a stored block, and moves some other wants past what that holds of their starts.
// Replicas share blocks, so mostly the index is asked about only one of them.
func (r *reply) add(b Block, at location, others []Want) (err error) {
	sources := []location{at}
	if r.cache == nil || !block.IsShort(b.Data) {
		b, err = r.whole(b, at)
	} else if known := r.cache.get(at); known.data != nil && !slices.ContainsFunc(known.sources, func(at location) bool { return r.seen[at] }) {
		b.Data, sources = known.data, known.sources
	} else {
		return r.join(b, at, others)
	}
	if b.Data == nil || err != nil {
		return err
	} else if err := r.endJoin(); err != nil {
		return err
	}
	for _, at := range sources {
		r.seen[at] = true
	}
	if r.blocks, r.maxBytes = append(r.blocks, &b), r.maxBytes-len(b.Data); len(others) == 0 {
		return nil
	} else if err := r.heading.ReadBlock(b.Data); err != nil {
		return err
	}
	for i := range r.heading.Extents {
		span := &r.heading.Extents[i]
		passOver(others, Want{span.Replica, span.Epoch, span.First, span.Last})
	}
	return nil
}

func passOver(wants []Want, held Want) {
	for i := range wants {
		if w := &wants[i]; held.From <= w.From && w.From <= held.To && held.Epoch == w.Epoch && held.Replica == w.Replica {
			w.From = held.To + 1
		}
	}
}

// join is add for a short block that is to be spelled out.
func (r *reply) join(b Block, at location, others []Want) error {
	opened, err := block.Open(b.Data)
	if err != nil {
		return err
	}
	r.allowance -= opened.Weight()
	spans, err := r.shelved(opened, at, nil)
	if len(spans) == 0 || err != nil {
		return err
	}
	if !r.joined.takes(spans) {
		if err := r.endJoin(); err != nil {
			return err
		}
	}
	isWhole := slices.EqualFunc(spans, opened.Extents, func(s history.Span, e block.Extent) bool { return len(s.Records) == e.Len() })
	r.isWhole = isWhole && (r.isWhole || len(r.joining.sources) == 0)
	r.joining.sources, r.seen[at], r.maxBytes = append(r.joining.sources, at), true, r.maxBytes-len(b.Data)
	r.joined.add(spans)
	for i := range spans {
		passOver(others, Want{spans[i].Replica, spans[i].Epoch, spans[i].First(), spans[i].Last()})
	}
	if r.weight < recycleFrom {
		return nil
	}
	// Encoding takes as long as spelling, so it goes on beside the next blocks'.
	memory := r.takeMemory()
	encode := r.encoder(memory)
	r.encoders.Go(func() error {
		defer memory.release()
		return encode()
	})
	return nil
}

// endJoin encodes the spans that have been joined, if there are any.
func (r *reply) endJoin() error {
	if len(r.joining.sources) == 0 {
		return nil
	}
	defer r.joined.reset()
	return r.encoder(r.spellingMemory)()
}

// encoder ends a join, and returns what fills in its block from the spans in some memory.
func (r *reply) encoder(m *spellingMemory) func() error {
	joined, isWhole, b := r.joining, r.isWhole, new(Block)
	r.blocks, r.joining = append(r.blocks, b), spelledBlock{}
	return func() (err error) {
		if joined.data, err = block.Append(nil, r.room, m.joined.spans); err == nil && isWhole {
			r.cache.put(joined)
		}
		b.Data = joined.data
		return err
	}
}

// finish returns the blocks, in the order in which they were added.
func (r *reply) finish() (blocks []Block, _ error) {
	if err := errors.Join(r.endJoin(), r.encoders.Wait()); err != nil {
		return nil, err
	}
	for _, b := range r.blocks {
		blocks = append(blocks, *b)
	}
	return blocks, nil
}

// joinedSpans are spans that grow, in memory of their own that is used again.
type joinedSpans struct{ spans []history.Span }

func (j *joinedSpans) reset() { j.spans = j.spans[:0] }

// last returns the last span of the same run as another, or nil.
func (j *joinedSpans) last(of *history.Span) *history.Span {
	for i := len(j.spans) - 1; i >= 0; i-- {
		if s := &j.spans[i]; s.Epoch == of.Epoch && s.Replica == of.Replica {
			return s
		}
	}
	return nil
}

// takes reports whether all of some spans continue theirs, or are their runs' first.
func (j *joinedSpans) takes(spans []history.Span) bool {
	breaks := func(next history.Span) bool { s := j.last(&next); return s != nil && !adjoins(s, &next) }
	return len(j.spans)+len(spans) <= blockSpans && !slices.ContainsFunc(spans, breaks)
}

func adjoins(before, next *history.Span) bool {
	return next.First() == before.Last()+1 && next.Gap == 0 && next.Prev == before.Chain
}

func (j *joinedSpans) add(spans []history.Span) {
	for i := range spans {
		next := &spans[i]
		s := j.last(next)
		if s == nil || !adjoins(s, next) {
			j.spans = slices.Grow(j.spans, 1)[:len(j.spans)+1]
			s = &j.spans[len(j.spans)-1]
			*s = history.Span{Replica: next.Replica, Epoch: next.Epoch, Gap: next.Gap, Prev: next.Prev, Records: s.Records[:0]}
		}
		s.Chain, s.Records, s.Checkpoints = next.Chain, append(s.Records, next.Records...), append(s.Checkpoints, next.Checkpoints...)
	}
}
