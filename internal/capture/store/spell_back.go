package store

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
	"example.com/splitpoint/internal/format/source"
)

// lookBack shows a run's records before a position, as far as they are here, and then what its floor keeps.
func (sp *spelling) lookBack(id RunID, run *spelledRun, lacking *short.LookBack, before history.Pos) error {
	if lacking.Done() {
		return nil
	}
	earliest := max(short.Earliest(before), run.floor+1)
	drafts := append(sp.draftsOf(id, earliest, before-1), sp.unfiled...)
	pos, err := lacking.Walk(earliest, before-1, func(pos history.Pos) (short.Stretch, error) { return sp.storedAt(id, pos, drafts, &run.filed) })
	if err != nil || lacking.Done() || pos != run.floor {
		return err
	}
	kept, err := loadFloorValues(sp.store.index, id, pos)
	lacking.EarlierValues(kept)
	return err
}

// draftsOf returns the drafts that hold some of a run's positions. As any reader, a look back takes these first.
func (sp *spelling) draftsOf(id RunID, from, to history.Pos) (drafts []*short.Decoded) {
	views := sp.store.views(sp.room, Want{id.Replica, id.Epoch, from, to})
	defer sp.store.drafter.closeViews(views)
	for _, v := range views {
		x := sp.expander()
		x.load(v)
		drafts = append(drafts, &short.Decoded{Batch: &x.batch})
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

// storedAt returns the span that holds a record, or the zero short.Stretch. The list is as in entryAt.
func (sp *spelling) storedAt(id RunID, pos history.Pos, drafts []*short.Decoded, listed *[]entry) (found short.Stretch, _ error) {
	for _, d := range drafts {
		if found = d.At(id.Replica, id.Epoch, pos); found.To > 0 {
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
	return decoded.At(id.Replica, id.Epoch, pos), nil
}

// spanFrom returns a sound span that holds a run's record, or nil. It spells out nothing before
// the last checkpoint that it can, notes no damage, and ends the life of the spans so far.
func (sp *spelling) spanFrom(id RunID, pos history.Pos) (*history.Span, error) {
	if sp.needMemory(); sp.weight > source.ReadBytes/2 {
		sp.recycle()
	}
	found, err := sp.storedAt(id, pos, sp.draftsOf(id, pos, pos), nil)
	if found.Batch == nil || err != nil {
		return found.Whole, err
	}
	span := *found.Short
	for _, c := range found.Short.Checkpoints {
		if c.Pos < pos {
			span = span.After(c.Pos, c.Chain)
		}
	}
	sound, _, err := sp.spell(found.Batch, span)
	if i := slices.IndexFunc(sound, func(s history.Span) bool { return s.First() <= pos && pos <= s.Last() }); i >= 0 {
		return &sound[i], err
	}
	return nil, err
}

// standAlone gives a batch the values that it rests on, so that the loss of an earlier block can't take it along.
func (sp *spelling) standAlone(b *short.Batch) error {
	defer sp.recycle()
	return b.StandAlone(func(lacking *short.LookBack, span *short.Span) error {
		return sp.lookBack(RunID{sp.room, span.Replica, span.Epoch}, new(spelledRun), lacking, span.First)
	})
}
