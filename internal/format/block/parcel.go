package block

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"strings"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/short"
)

// ErrUnspelled reports a short block whose parcel lacks what it rests on, or whose chain breaks.
var ErrUnspelled = errors.New("a short block can't be spelled out")

// Parcel is blocks of one room that came together, among them those that the short ones rest on. It is safe for concurrent use.
type Parcel struct {
	Blocks []*Block

	order sync.Once
	spans []placed // by run and last position
}

// placed is a span of one of a parcel's blocks.
type placed struct {
	*Extent
	block *Block
}

func (p placed) compare(replica string, epoch uint64, last history.Pos) int {
	return cmp.Or(strings.Compare(p.Replica, replica), cmp.Compare(p.Epoch, epoch), cmp.Compare(p.Last, last))
}

// holding returns a block with a run's record, or nil.
func (p *Parcel) holding(run runName, pos history.Pos) *Block {
	p.order.Do(func() {
		for _, b := range p.Blocks {
			for i := range b.Extents {
				p.spans = append(p.spans, placed{&b.Extents[i], b})
			}
		}
		slices.SortFunc(p.spans, func(x, y placed) int { return x.compare(y.Replica, y.Epoch, y.Last) })
	})
	for _, s := range p.spans[sort.Search(len(p.spans), func(i int) bool { return p.spans[i].compare(run.replica, run.epoch, pos) >= 0 }):] {
		if s.Epoch != run.epoch || s.Replica != run.replica {
			break
		} else if s.First <= pos {
			return s.block
		}
	}
	return nil
}

type runName struct {
	replica string
	epoch   uint64
}

// Spelling spells out some of one room's short blocks, on one goroutine. It does least if they come in order.
type Spelling struct {
	runs    map[runName]*short.Run
	decoded map[*Block]*short.Decoded // which a look back may need, for this run or another
	speller short.Speller
	batches []*BatchMemory
	used    int // of those
	grounds Memory
}

var spellings = sync.Pool{New: func() any { return &Spelling{runs: map[runName]*short.Run{}, decoded: map[*Block]*short.Decoded{}} }}

// NewSpelling returns one that its caller should End.
func NewSpelling() *Spelling { return spellings.Get().(*Spelling) }

// End gives its memory back. The records that it has returned live on.
func (s *Spelling) End() {
	const mostBatchesKept = 64
	clear(s.runs)
	clear(s.decoded)
	for _, m := range s.batches[:s.used] {
		m.batch.Reset()
	}
	s.grounds.Reset()
	s.speller, s.used, s.batches = short.Speller{}, 0, slices.Delete(s.batches, min(len(s.batches), mostBatchesKept), len(s.batches))
	spellings.Put(s)
}

// Spans is Block.Spans for a parcel's short block. It fails with ErrUnspelled unless all the chains hold.
func (s *Spelling) Spans(b *Block, p *Parcel) ([]history.Span, error) {
	memory := s.batchMemory()
	pooled := memory.sections[bodiesSection]
	memory.sections[bodiesSection] = nil // the records point into new ones
	batch, err := b.BatchIn(memory)
	if memory.sections[bodiesSection] = pooled; err != nil {
		return nil, errors.Join(ErrUnspelled, err)
	}
	s.decoded[b] = &short.Decoded{Batch: batch}
	s.speller.Renew(batch)
	spans := make([]history.Span, len(batch.Spans))
	for i := range batch.Spans {
		span := &batch.Spans[i]
		name := runName{span.Replica, span.Epoch}
		if s.runs[name] == nil {
			s.runs[name] = new(short.Run)
		}
		sound, err := s.runs[name].Spell(&s.speller, batch, span, func(l *short.LookBack, before history.Pos) error {
			_, err := l.Walk(short.Earliest(before), before-1, func(pos history.Pos) (short.Stretch, error) { return s.at(p, name, pos) })
			return err
		})
		if err != nil || !span.IsAllIn(sound) {
			return nil, errors.Join(ErrUnspelled, err)
		}
		spans[i] = sound[0]
	}
	return spans, nil
}

func (s *Spelling) at(p *Parcel, run runName, pos history.Pos) (none short.Stretch, _ error) {
	b := p.holding(run, pos)
	if b == nil {
		return none, nil
	}
	decoded, err := s.decode(b)
	if err != nil {
		return none, err
	}
	return decoded.At(run.replica, run.epoch, pos), nil
}

func (s *Spelling) decode(b *Block) (_ *short.Decoded, err error) {
	if known := s.decoded[b]; known != nil {
		return known, nil
	}
	decoded := new(short.Decoded)
	if b.short {
		decoded.Batch, err = b.BatchIn(s.batchMemory())
	} else {
		decoded.Spans, err = b.SpansIn(&s.grounds)
	}
	if err == nil {
		s.decoded[b] = decoded
	}
	return decoded, err
}

func (s *Spelling) batchMemory() *BatchMemory {
	if s.used++; s.used > len(s.batches) {
		s.batches = append(s.batches, new(BatchMemory))
	}
	return s.batches[s.used-1]
}
