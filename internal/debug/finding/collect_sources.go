package finding

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// replayedAtOnce is how many events of a whole state are given to the reducer together.
const replayedAtOnce = 256

// whereItArose returns the split to name for one that the judge found. They differ where a snapshot has carried a fault from one replica to another.
func (c *collector) whereItArose(split *judge.Split, incident *judge.Incident) (*judge.Split, error) {
	shown := split.Shown()
	life := c.Extent.At(shown)
	switch {
	case split.Kind == judge.Earlier, split.Kind == judge.Drift && c.Extent.HasExpired(split.Left) && !c.Extent.HasExpired(shown):
		return c.coldDrift(split, incident)
	case split.Kind == judge.Skip:
		return c.whoSkipped(split, incident)
	case split.Kind != judge.Drift || c.Extent.HasExpired(shown):
		return split, nil
	case life == nil || life.Source == nil || shown.Pos > life.Base+1: // no load shows it
		return split, nil
	}
	whole, err := life.Whole()
	switch {
	case err != nil:
		return nil, err
	case whole && (life.Sure || life.Guessed) && !c.Extent.HasExpired(life.From):
		return c.beforeTheWholeLoad(split, incident, life)
	case life.Guessed && shown == life.Begins:
		return c.beforeTheLoader(split, incident, life)
	}
	return split, nil
}

// beforeTheWholeLoad returns the drift of a whole state at a restore as it is, unless the loader holds just what the reducer
// makes of its source's events. Then the source misapplied one, and the snapshot left that out. Both lineages share
// those records, so the judge had no reason to replay them.
func (c *collector) beforeTheWholeLoad(split *judge.Split, incident *judge.Incident, life *lineage.Life) (*judge.Split, error) {
	shown := split.Shown()
	wrong, known := c.spoilers[shown]
	if !known {
		var err error
		if wrong, err = c.spoiler(life, shown); err != nil {
			return nil, err
		}
		if c.spoilers == nil {
			c.spoilers = map[history.Place]*timeline.Entry{}
		}
		c.spoilers[shown] = wrong
	}
	switch {
	case wrong == nil && life.Sure:
		return c.unlessOlder(split, incident, life)
	case wrong == nil:
		return split, nil
	}
	at := history.Place{Replica: wrong.Log.Replica, Pos: wrong.Pos}
	arose := &judge.Split{Kind: judge.Misapplied, Side: split.Side, ID: wrong.ID, Keys: []string{history.WholeKey}, Witnessed: true, Aside: split.Aside}
	if other := incident.Sides[1-split.Side]; c.Descends(other, at) {
		arose.Side = 1 - split.Side
	}
	arose.At[arose.Side] = at
	return arose, nil
}

// unlessOlder returns the drift of a whole state at a restore as it is, unless the source may have misapplied an event that has
// expired: replay bears out none of its records that are left. Nothing then says that it had a sound snapshot to give.
func (c *collector) unlessOlder(drift *judge.Split, incident *judge.Incident, life *lineage.Life) (*judge.Split, error) {
	// Another lineage that came to the source's state by itself bears that out too.
	other := incident.Sides[1-drift.Side]
	bearsItOut := !c.Descends(other, life.From) && !incident.Healed() && !OlderThanRecords(incident)
	if life.Source.Start != timeline.AfterExpiry || bearsItOut {
		return drift, nil
	}
	if whole, err := life.Whole(); !whole {
		return drift, err
	}
	if decided, _, err := c.lastReplayed(life.Source, life.From.Pos); decided != nil || err != nil {
		return drift, err
	}
	older := *drift
	older.Kind = judge.Earlier
	return &older, nil
}

// spoiler returns the source's event that explains what a record found after a restore, or nil.
func (c *collector) spoiler(life *lineage.Life, shown history.Place) (*timeline.Entry, error) {
	e, err := c.Extent.Entry(shown)
	if err != nil || !e.Whole() || len(e.Changes) == 0 {
		return nil, err
	}
	loaded := e.Changes[0].After
	if e.Kind == history.Event {
		loaded = e.Changes[0].Before
	}
	wrong, right, err := c.lastReplayed(life.Source, life.From.Pos)
	if wrong == nil || right {
		return nil, err
	}
	state := replay.BeforeKey(wrong, 0)
	var events []*timeline.Entry
	for e, err := range wrong.Log.Scan(wrong.Pos, life.From.Pos) {
		if err != nil {
			return nil, err
		} else if e.Kind == history.Event && e.Changed() {
			events = append(events, e)
		}
		if len(events) == replayedAtOnce || e.Pos == life.From.Pos {
			if state, err = c.Replayer.ApplyWhole(state, events...); err != nil {
				return nil, err
			}
			events = nil
		}
	}
	if state.Status != replay.Sure || !bytes.Equal(state.Seen, loaded) {
		return nil, nil
	}
	return wrong, nil
}

// lastReplayed returns a life's last event up to a position that replay either reproduces or finds at fault, or nil.
func (c *collector) lastReplayed(life *lineage.Life, through history.Pos) (_ *timeline.Entry, right bool, _ error) {
	for e, err := range life.Log.Backward(life.Base+1, through) {
		if err != nil {
			return nil, false, err
		} else if e.Kind != history.Event || !e.Changed() {
			continue
		}
		switch replayed, err := c.Replayer.Verify(e); {
		case err != nil:
			return nil, false, err
		case replayed == replay.Right:
			return e, true, nil
		case replayed == replay.Unknown:
			continue
		}
		if doubts, err := c.Replayer.Doubts(e); err != nil {
			return nil, false, err
		} else if !doubts {
			return e, false, nil
		}
	}
	return nil, false, nil
}
