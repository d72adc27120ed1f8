package casefile

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// trial reads and replays single records, and keeps the first error.
type trial struct {
	room     *timeline.Room
	replayer *replay.Replayer
	rejected bool
	err      error
}

// record is an event as a replica applied it.
type record struct {
	*timeline.Entry
	listed history.StateHash // of the keys that the replica listed, before it
}

type outcome struct {
	understood bool
	change     history.StateHash // what the event adds to the state hash
	hash       history.StateHash // that, and the listed keys before it
}

func (o outcome) changes() bool { return o.change != history.StateHash{} }

// at reads a record, unless the replica had the event from a snapshot, or from before retention.
func (t *trial) at(replica string, pos history.Pos) []record {
	if t.err != nil || pos == 0 {
		return nil
	}
	e, err := recordOf(t.room, replica, pos)
	if errors.As(err, new(*source.MissingError)) || err == nil && e.Kind != history.Event {
		return nil
	}
	if t.err = err; err != nil {
		return nil
	}
	r := record{Entry: e}
	for _, c := range e.Changes {
		r.listed = r.listed.Add(history.KeyHash(c.Key, c.Before))
	}
	return []record{r}
}

// records reads an event on both sides of a split, which may be two lineages of one replica.
func (t *trial) records(pair [2]string, id *history.ID, at map[string]history.Pos) (records []record) {
	if pair[0] != pair[1] || id == nil || t.err != nil {
		return append(t.at(pair[0], at[pair[0]]), t.at(pair[1], at[pair[1]])...)
	}
	var positions []history.Pos
	log, err := t.room.Log(pair[0])
	if t.err = err; err == nil {
		positions, t.err = inspect.Applications(log, *id, at[pair[0]])
	}
	for _, pos := range positions {
		records = append(records, t.at(pair[0], pos)...)
	}
	return records
}

// widen gives records of one event each other's keys. A build that misses a
// cascade doesn't list what it missed, and its mended successor needs those keys.
func widen(records []record) []record {
	wide := slices.Clone(records)
	for i, r := range records {
		copied := *r.Record
		copied.Changes = slices.Clip(copied.Changes)
		for _, other := range records {
			for _, c := range other.Changes {
				if r.Change(c.Key) == nil {
					copied.Changes = append(copied.Changes, history.Change{Key: c.Key, Before: c.Before, After: c.Before})
				}
			}
		}
		if len(copied.Changes) > len(r.Changes) {
			slices.SortStableFunc(copied.Changes, func(x, y history.Change) int { return strings.Compare(x.Key, y.Key) })
			copied.Changes = slices.CompactFunc(copied.Changes, func(x, y history.Change) bool { return x.Key == y.Key })
			wide[i].Entry = &timeline.Entry{Record: &copied, Log: r.Log, Dot: r.Dot, ParentDots: r.ParentDots}
		}
	}
	return wide
}

// ignores reports whether an event that had an effect on a replica has none under the reducer.
// A right merge may let it lose on both sides, so it is also tried on absent keys.
func (t *trial) ignores(records []record) bool {
	if !slices.ContainsFunc(records, func(r record) bool { return r.Changed() }) {
		return false
	}
	tries := slices.Clone(records)
	for _, r := range records {
		if r.Whole() {
			continue
		}
		bare := *r.Record
		bare.Changes = slices.Clone(bare.Changes)
		for i := range bare.Changes {
			bare.Changes[i].Before = nil
		}
		tries = append(tries, record{Entry: &timeline.Entry{Record: &bare, Log: r.Log, Dot: r.Dot, ParentDots: r.ParentDots}})
	}
	// Each is tried only if those before it changed nothing, since a reducer may fail on inputs that no replica had.
	return !slices.ContainsFunc(tries, func(r record) bool { return t.replay(r)[0].changes() })
}

// repeatAtOnce returns a repeat that finds what the reducer makes of the event's first record, unless that is what was recorded.
// It also says whether the real repeat found just what the first had left.
func (t *trial) repeatAtOnce(first, repeat []record) (_ []record, nothingBetween bool) {
	if len(first) == 0 || len(repeat) == 0 || first[0].Whole() || t.err != nil {
		return nil, false
	}
	replayed, after, err := t.replayer.Check(first[0].Entry)
	if t.err = err; replayed != replay.Wrong || after[0].Status != replay.Sure {
		return nil, false
	}
	again := *repeat[0].Record
	again.Changes = slices.Clone(first[0].Changes)
	for i, value := range after {
		again.Changes[i].Before = value.Seen
	}
	follows := func(x, y history.Change) bool { return x.Key == y.Key && bytes.Equal(x.After, y.Before) }
	return []record{{Entry: &timeline.Entry{Record: &again, Log: repeat[0].Log, Dot: repeat[0].Dot}}}, slices.EqualFunc(first[0].Changes, repeat[0].Changes, follows)
}

func (t *trial) replay(records ...record) (outcomes []outcome) {
	for _, r := range records {
		var after []replay.Value
		if t.err == nil {
			_, after, t.err = t.replayer.Check(r.Entry)
		}
		o := outcome{understood: t.err == nil}
		for i, value := range after {
			t.rejected, o.understood = t.rejected || value.Status == replay.Rejected, o.understood && value.Status == replay.Sure
			o.change = o.change.Replace(r.Changes[i].Key, r.Changes[i].Before, value.Seen)
		}
		if o.hash = r.listed.Add(o.change); !o.understood {
			o = outcome{}
		}
		outcomes = append(outcomes, o)
	}
	return outcomes
}
