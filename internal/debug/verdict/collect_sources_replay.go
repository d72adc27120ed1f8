package verdict

import (
	"cmp"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
)

// A fault is no split while no other log holds a sound record of its event. A log that opens later with no `from`
// is taken for a copy of the faulty one, so the fault shows only as a drift of that opening restore.

// beforeTheLoader returns a drift as it is, unless it is that of a snapshot whose source is a guess, and
// the loader holds just what the source would have but for a fault. Then that fault is the split.
func (c *collector) beforeTheLoader(drift *judge.Split, incident *judge.Incident, life *lineage.Life) (*judge.Split, error) {
	mended, err := c.mend(life)
	if err != nil {
		return nil, err
	}
	var first *fault
	var change uint64
	for key, m := range mended {
		if len(drift.Keys) > 0 && key != drift.Keys[0] {
			continue
		} else if m.Status != replay.Sure {
			return drift, nil
		}
		change += lineage.Hash(key, m.Seen) - m.recorded
		if first == nil || c.leadsTo(m.fault.at, first.at) {
			first = m.fault
		}
	}
	if first == nil || change != drift.Change {
		return drift, nil
	}
	at, err := c.sameFault(first, incident.Sides[1-drift.Side])
	if at.Pos == 0 || err != nil {
		return drift, err
	}
	arose := &judge.Split{Kind: first.kind, Side: 1 - drift.Side, ID: first.id, Keys: first.keys, Change: drift.Change, Witnessed: true, Aside: drift.Aside}
	arose.At[arose.Side] = at
	return arose, nil
}

// sameFault returns a lineage's record of a fault, or nothing. It may have got the event just as wrong by itself, since the source is a guess.
func (c *collector) sameFault(wrong *fault, end history.Place) (history.Place, error) {
	life := c.extent.At(end)
	switch {
	case life.Through(end.Pos, wrong.at):
		return wrong.at, nil
	case life == nil || wrong.kind != judge.Misapplied:
		return history.Place{}, nil
	}
	at, err := locate(life, wrong.id, end.Pos+1)
	if at.Pos == 0 || err != nil {
		return history.Place{}, err
	}
	own, failed := c.extent.Entry(at)
	theirs, err := c.extent.Entry(wrong.at)
	switch {
	case failed != nil || err != nil:
		return history.Place{}, cmp.Or(failed, err)
	case own.Build() != theirs.Build() || !recordedAlike(own, theirs):
		return history.Place{}, nil
	}
	return at, nil
}
