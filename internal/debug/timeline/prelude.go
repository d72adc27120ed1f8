package timeline

import (
	"cmp"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// Prelude is what is known of a log with no opening restore, up to its first hash of the whole state.
// Only those records can show what it began with. The zero value has read none.
type Prelude struct {
	Through history.Pos // the last record that has been read
	Ended   bool        // that is a check, or a record of a whole state
	// Finds has the values that no earlier record had written, in order.
	Finds []Find
	// Unheard returns those of some sorted keys that no record gave before the prelude was stored. It is nil if none gave any.
	Unheard func(keys []uint64) ([]uint64, error)

	given  hashSet // the keys that were given since
	doubts []Find  // the values that no record since had written
}

// Find is a record, and the hash of a key in which it finds a value.
type Find struct {
	_   struct{} `cbor:",toarray"`
	Pos history.Pos
	Key uint64
}

// In reports whether the value is that of a key.
func (f Find) In(key string) bool { return f.Key == xxh3.HashString(key) }

// preludeSegment is how many records of a prelude one core reads at a time. Fewer are read through the cache.
const preludeSegment = 1 << 15

// Extend reads on through a position, or to the prelude's end.
func (p *Prelude) Extend(l *Log, through history.Pos) error {
	if err := SkimPreludes(p.Bulk(l, through)); err != nil {
		return err
	}
	if p.Ended || through <= p.Through {
		return nil
	}
	for e, err := range l.Scan(p.Through+1, through) {
		if err != nil {
			return err
		}
		p.take(e.Record)
		if p.Ended {
			break
		}
	}
	return nil
}

func (p *Prelude) take(r *history.Record) {
	p.Through, p.Ended = r.Pos, r.Kind != history.Event || r.Whole()
	if p.Ended {
		return
	}
	p.given.grow(len(r.Changes))
	for i := range r.Changes {
		key := xxh3.HashString(r.Changes[i].Key)
		if p.given.add(key) && len(r.Changes[i].Before) > 0 {
			p.doubts = append(p.doubts, Find{Pos: r.Pos, Key: key})
		}
	}
}

// Bulk returns what Extend would read on all cores: one range, or none if it hasn't far to go.
func (p *Prelude) Bulk(l *Log, through history.Pos) []Skimmed {
	saved := l.Saved(p.Through+1, through)
	if p.Ended || len(saved) == 0 || saved[0].From != p.Through+1 || saved[0].To < p.Through+preludeSegment {
		return nil
	}
	begin := func(_, _ history.Pos) (Digest, error) { return &preludePart{whole: p}, nil }
	return []Skimmed{{Log: l, From: saved[0].From, To: saved[0].To, Begin: begin}}
}

// SkimPreludes reads the bulk of some logs' preludes. That costs little more than one's, since a block holds them all.
func SkimPreludes(bulk []Skimmed) error {
	err := Skim(bulk, preludeSegment)
	if missing, ok := errors.AsType[*source.MissingError](err); ok && missing.Missing[0].Reason != source.Chain {
		return nil // Extend reads right up to that, if it has to
	}
	return err
}

// preludePart is the prelude that some records would make, if their log began with them.
type preludePart struct {
	Prelude
	whole *Prelude
	keys  []uint64
}

func (p *preludePart) Add(records []*history.Record) {
	for i := 0; i < len(records) && !p.Ended; i++ {
		p.take(records[i])
	}
}

func (p *preludePart) Close() {
	p.keys = slices.AppendSeq(make([]uint64, 0, p.given.len), p.given.all())
	p.given = hashSet{}
}

func (p *preludePart) Deliver() (more bool, _ error) {
	whole := p.whole
	whole.given.grow(len(p.keys))
	for _, doubt := range p.doubts {
		if whole.given.add(doubt.Key) {
			whole.doubts = append(whole.doubts, doubt)
		}
	}
	for _, key := range p.keys {
		whole.given.add(key)
	}
	whole.Through, whole.Ended = p.Through, p.Ended
	return !p.Ended, nil
}

// Settle adds to Finds those that it may lack, if they are wanted. Only this asks about the older keys, which may be millions.
func (p *Prelude) Settle(wanted func(Find) bool) (err error) {
	var keys []uint64
	for _, doubt := range p.doubts {
		if wanted(doubt) {
			keys = append(keys, doubt.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	if p.Unheard != nil {
		keys, err = p.Unheard(keys)
	}
	if err != nil {
		return err
	}
	for _, doubt := range p.doubts {
		if _, unwritten := slices.BinarySearch(keys, doubt.Key); unwritten {
			p.Finds = append(p.Finds, doubt)
		}
	}
	slices.SortStableFunc(p.Finds, func(x, y Find) int { return cmp.Compare(x.Pos, y.Pos) })
	p.doubts = slices.DeleteFunc(p.doubts, wanted)
	return nil
}

// Given returns the keys that were given since the prelude was stored, in order.
func (p *Prelude) Given() []uint64 { return slices.Sorted(p.given.all()) }
