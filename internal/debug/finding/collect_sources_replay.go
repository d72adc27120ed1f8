package finding

import (
	"cmp"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
)

// A fault is no split while no other log holds a sound record of its event. A log that opens later with no `from`
// is taken for a copy of the faulty one, so the fault shows only as a drift of that opening restore.

// beforeTheLoader returns a drift as it is, unless it is that of a snapshot whose source is a guess, and
// the loader holds just what the source would have but for a fault. Then that fault is the split.
func (c *collector) beforeTheLoader(drift *judge.Split, incident *judge.Incident, life *lineage.Life) (*judge.Split, error) {
	mended, err := c.Mend(life)
	if err != nil {
		return nil, err
	}
	var first *facts.Fault
	var change uint64
	for key, m := range mended {
		if len(drift.Keys) > 0 && key != drift.Keys[0] {
			continue
		} else if m.Status != replay.Sure {
			return drift, nil
		}
		change += lineage.Hash(key, m.Seen) - m.Recorded
		if first == nil || c.LeadsTo(m.Fault.At, first.At) {
			first = m.Fault
		}
	}
	if first == nil || change != drift.Change {
		return drift, nil
	}
	if life.Base > 1 { // a loader that had the fault itself was no different, until the snapshot mended it
		if own, err := c.sameFault(first, life.Place(life.Base-1)); own.Pos != 0 || err != nil {
			return drift, err
		}
	}
	at, err := c.sameFault(first, incident.Sides[1-drift.Side])
	if at.Pos == 0 || err != nil {
		return drift, err
	}
	arose := &judge.Split{Kind: first.Kind, Side: 1 - drift.Side, ID: first.Id, Keys: first.Keys, Change: drift.Change, Witnessed: true, Aside: drift.Aside}
	arose.At[arose.Side] = at
	return arose, nil
}

// sameFault returns a lineage's record of a fault, or nothing. It may have got the event just as wrong by itself, since the source is a guess.
func (c *collector) sameFault(wrong *facts.Fault, end history.Place) (history.Place, error) {
	life := c.Extent.At(end)
	switch {
	case life.Through(end.Pos, wrong.At):
		return wrong.At, nil
	case life == nil || wrong.Kind != judge.Misapplied:
		return history.Place{}, nil
	}
	at, err := facts.Locate(life, wrong.Id, end.Pos+1)
	if at.Pos == 0 || err != nil {
		return history.Place{}, err
	}
	own, failed := c.Extent.Entry(at)
	theirs, err := c.Extent.Entry(wrong.At)
	switch {
	case failed != nil || err != nil:
		return history.Place{}, cmp.Or(failed, err)
	case own.Build() != theirs.Build() || !facts.RecordedAlike(own, theirs):
		return history.Place{}, nil
	}
	return at, nil
}
