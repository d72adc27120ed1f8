package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

// To spell a record out and encode it takes several times as long as it did to receive it, which a node at its peak
// doesn't have. So the blocks of a period that came too fast are joined as they are, given the values
// that they rest on, and compressed harder. They take twice the bytes of whole ones.
// Readers treat them as fresh ones, and check their chains.

// spellingRatePerCore is for Options.SpellingRate.
const spellingRatePerCore = 1 << 20

// cameTooFast reports whether a period's merge should leave its records short.
func (s *Store) cameTooFast(period int64) bool {
	files := slices.DeleteFunc(s.shelf.list(), func(f blockFile) bool { return f.id.period != period })
	return bytesOf(files)/s.shelf.period.Load() >= s.options.SpellingRate
}

// ofOneKind returns the first blocks that are all short, or all whole.
func ofOneKind(blocks []usedBlock) []usedBlock {
	if n := slices.IndexFunc(blocks, func(b usedBlock) bool { return b.isShort() != blocks[0].isShort() }); n >= 0 {
		return blocks[:n]
	}
	return blocks
}

// errPartlyUsed reports an entry that has only some of a span. The chain hashes at its ends are found by spelling it out.
var errPartlyUsed = errors.New("only a part of a span is in use")

// shortJoiner is scratch space for joining short blocks.
type shortJoiner struct {
	decoded block.BatchMemory
	numbers []int // for each of a source's bodies, its number in the batch
	parts   []shortPart
	records []short.Record // of the parts

	batch   short.Batch
	text    []byte         // of its bodies
	joined  []short.Record // of its spans
	encoded []byte
}

// shortPart is an entry with its records.
type shortPart struct {
	runEntry
	span short.Span
}

var shortJoiners = sync.Pool{New: func() any { return new(shortJoiner) }}

// joinShort is joinBlocks for short ones, which it leaves so. It trusts the encoder, as the making of those did.
func (m *merge) joinShort(sp *spelling, group []usedBlock) (joined joinedBlock, err error) {
	if f, _ := m.store.shelf.lookUp(group[0].at.file); len(group) == 1 && f.series != 0 {
		return group[0].unchanged(), nil
	}
	j := shortJoiners.Get().(*shortJoiner)
	defer shortJoiners.Put(j)
	j.batch.Reset()
	j.parts, j.records, j.text, j.joined = j.parts[:0], j.records[:0], j.text[:0], j.joined[:0]
	for _, b := range group {
		if err := j.add(b); err != nil {
			return joined, err
		}
	}
	joined.replacements = j.concatenate()
	if err := sp.standAlone(&j.batch); err != nil {
		return joined, err
	}
	if j.encoded, err = block.AppendShortToKeep(j.encoded[:0], sp.room, &j.batch); err != nil {
		return joined, err
	}
	joined.Data = bytes.Clone(j.encoded)
	return joined, joined.open(group)
}

// add takes the spans that a block's entries point at, and only their bodies.
func (j *shortJoiner) add(b usedBlock) error {
	source, err := b.Opened.BatchIn(&j.decoded)
	if err != nil {
		return err
	}
	j.numbers = slices.Grow(j.numbers[:0], len(source.Bodies))[:len(source.Bodies)]
	clear(j.numbers)
	first := len(j.parts)
	for _, e := range b.entries {
		i := slices.IndexFunc(source.Spans, func(s short.Span) bool {
			return s.First == e.From && s.Last() == e.To && s.Epoch == e.run.Epoch && s.Replica == e.run.Replica
		})
		if i < 0 {
			return errPartlyUsed
		}
		j.parts = append(j.parts, shortPart{e, source.Spans[i]})
		for _, r := range source.Spans[i].Records {
			j.numbers[r.Body] = 1
		}
	}
	for i, body := range source.Bodies {
		if isUsed := j.numbers[i] != 0; isUsed {
			j.numbers[i], j.text = len(j.batch.Bodies), append(j.text, body...)
			j.batch.Bodies = append(j.batch.Bodies, j.text[len(j.text)-len(body):])
		}
	}
	for i := first; i < len(j.parts); i++ {
		span, start := &j.parts[i].span, len(j.records)
		for _, r := range span.Records {
			j.records = append(j.records, short.Record{Body: j.numbers[r.Body], Time: r.Time})
		}
		span.Records = j.records[start:]
	}
	return nil
}

// concatenate gives the batch its spans, and returns a replacement for each.
func (j *shortJoiner) concatenate() (replacements []replacement) {
	slices.SortFunc(j.parts, func(a, b shortPart) int { return a.compare(&b.runEntry) })
	j.joined = slices.Grow(j.joined, len(j.records)) // so that it doesn't move
	entries := make([]entry, 0, len(j.parts))
	for i := range j.parts {
		p, start := &j.parts[i], len(j.joined)
		j.joined, entries = append(j.joined, p.span.Records...), append(entries, p.entry)
		if i == 0 || !p.continues(&j.parts[i-1]) {
			p.span.Records = j.joined[start:]
			j.batch.Spans, replacements = append(j.batch.Spans, p.span), append(replacements, replacement{run: p.run, old: entries[i:]})
			continue
		}
		span, r := &j.batch.Spans[len(j.batch.Spans)-1], &replacements[len(replacements)-1]
		span.Chain, span.Records = p.span.Chain, span.Records[:len(span.Records)+len(p.span.Records)]
		span.Checkpoints, r.old = append(span.Checkpoints, p.span.Checkpoints...), r.old[:len(r.old)+1]
	}
	return replacements
}

func (p *shortPart) continues(before *shortPart) bool {
	return p.run == before.run && p.From == before.To+1 && p.span.Gap == 0 && p.span.Prev == before.span.Chain
}
