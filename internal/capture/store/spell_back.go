package store

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
	"example.com/splitpoint/internal/format/source"
)

// lookBack adds to a run's values those that are lacking, as far as the records before them are here.
func (sp *spelling) lookBack(id RunID, run *spelledRun, lacking *short.LookBack) error {
	if lacking.Done() {
		return nil
	}
	earliest, pos := max(short.Earliest(run.since), run.floor+1), run.since-1
	drafts := append(sp.draftsOf(id, earliest, pos), sp.unfiled...)
	for !lacking.Done() && pos >= earliest {
		found, err := sp.storedAt(id, pos, drafts, &run.filed)
		if err != nil {
			return err
		} else if found.To == 0 {
			break
		}
		from, to := max(found.From, earliest)-found.From, pos+1-found.From
		if found.batch != nil {
			lacking.Earlier(found.batch, found.short.Records[from:to])
		} else {
			lacking.EarlierWhole(found.whole.Records[from:to])
		}
		pos = found.From + from - 1
	}
	if !lacking.Done() && pos == run.floor {
		kept, err := loadFloorValues(sp.store.index, id, pos)
		if err != nil {
			return err
		}
		lacking.EarlierValues(kept)
	}
	lacking.Finish(run.left)
	return nil
}

// storedSpan is some of a run's records: in a batch, or else whole.
type storedSpan struct {
	Stretch
	batch *short.Batch
	short *short.Span
	whole *history.Span
}

// draftsOf returns the drafts that hold some of a run's positions. As any reader, a look back takes these first.
func (sp *spelling) draftsOf(id RunID, from, to history.Pos) (drafts []*decodedBlock) {
	views := sp.store.views(sp.room, Want{id.Replica, id.Epoch, from, to})
	defer sp.store.drafter.closeViews(views)
	for _, v := range views {
		x := sp.expander()
		x.load(v)
		drafts = append(drafts, &decodedBlock{batch: &x.batch})
	}
	return drafts
}

// entryAt returns the entry that holds a record, or the zero entry. A quiet room has hundreds within one look back, and
// a read looks back again for each block with another key. So it asks a list first, if given one,
// and fills that in one walk with all that the record may rest on.
func (s *Store) entryAt(id RunID, pos history.Pos, listed *[]entry) (_ entry, err error) {
	if listed == nil {
		return s.current(id, entry{Stretch: Stretch{From: pos, To: pos}})
	}
	find := func() entry {
		if rest := endingFrom(*listed, pos); len(rest) > 0 && rest[0].From <= pos {
			return rest[0]
		}
		return entry{}
	}
	if find().To == 0 {
		*listed = (*listed)[:0]
		err = s.entries(id, short.Earliest(pos), nil, func(e entry) bool {
			*listed = append(*listed, e)
			return e.To < pos
		})
	}
	return find(), err
}

// storedAt returns the span that holds a record, or the zero storedSpan. The list is as in entryAt.
func (sp *spelling) storedAt(id RunID, pos history.Pos, drafts []*decodedBlock, listed *[]entry) (found storedSpan, _ error) {
	for _, d := range drafts {
		if found = d.spanAt(id, pos); found.To > 0 {
			return found, nil
		}
	}
	e, err := sp.store.entryAt(id, pos, listed)
	if err != nil || e.To == 0 {
		return found, err
	}
	sp.needMemory()
	decoded := sp.decoded[e.at]
	if decoded == nil {
		b, now, err := sp.store.fetchAndLocate(sp.hand, id, e)
		if b.Data == nil {
			return found, err
		}
		opened, err := block.Open(b.Data)
		if err == nil {
			decoded, err = sp.decode(opened, now.at)
		}
		if err != nil {
			return found, err
		}
	}
	return decoded.spanAt(id, pos), nil
}

func (d *decodedBlock) spanAt(id RunID, pos history.Pos) storedSpan {
	if d.batch != nil {
		for i := range d.batch.Spans {
			if s := &d.batch.Spans[i]; s.First <= pos && pos <= s.Last() && s.Epoch == id.Epoch && s.Replica == id.Replica {
				return storedSpan{Stretch: Stretch{From: s.First, To: s.Last()}, batch: d.batch, short: s}
			}
		}
	}
	holds := func(s history.Span) bool {
		return s.First() <= pos && pos <= s.Last() && s.Epoch == id.Epoch && s.Replica == id.Replica
	}
	if i := slices.IndexFunc(d.spans, holds); i >= 0 {
		return storedSpan{Stretch: Stretch{From: d.spans[i].First(), To: d.spans[i].Last()}, whole: &d.spans[i]}
	}
	return storedSpan{}
}

// spanFrom returns a sound span that holds a run's record, or nil. It spells out nothing before
// the last checkpoint that it can, notes no damage, and ends the life of the spans so far.
func (sp *spelling) spanFrom(id RunID, pos history.Pos) (*history.Span, error) {
	if sp.needMemory(); sp.weight > source.ReadBytes/2 {
		sp.recycle()
	}
	found, err := sp.storedAt(id, pos, sp.draftsOf(id, pos, pos), nil)
	if found.batch == nil || err != nil {
		return found.whole, err
	}
	span := *found.short
	for _, c := range found.short.Checkpoints {
		if c.Pos < pos {
			span = span.After(c.Pos, c.Chain)
		}
	}
	sound, _, err := sp.spell(found.batch, span)
	if i := slices.IndexFunc(sound, func(s history.Span) bool { return s.First() <= pos && pos <= s.Last() }); i >= 0 {
		return &sound[i], err
	}
	return nil, err
}
