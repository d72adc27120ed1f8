package replay

import (
	"bytes"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// strays reports whether an event, replayed on other values than the recorded ones, needed keys that it doesn't list.
// A command doesn't tell of a key that it wasn't given and only read or deleted. So the event is replayed
// once more, with the keys of the events that made its values differ, and must do the same.
func (p *Projection) strays(e *timeline.Entry, before, after []Value) (bool, error) {
	if e.Whole() || after[0].Status != Sure || after[0].Confined {
		return false, nil
	}
	want := p.companions(e)
	for i, c := range e.Changes {
		want[c.Key] = history.Change{Before: before[i].Seen, After: after[i].Seen}
	}
	var keys []history.Change
	for _, key := range slices.Sorted(maps.Keys(want)) {
		keys = append(keys, history.Change{Key: key, Before: want[key].Before, After: want[key].Before})
	}
	said := reach{confined: true} // unless the reducer denies it
	understood, err := p.replayer.call(e, keys, &said)
	if !understood || said.beyond || !said.confined {
		return true, err
	}
	for _, c := range keys {
		got, err := canonical(e.ID, c.After)
		if err != nil {
			return false, err
		}
		alike := bytes.Equal(got, want[c.Key].After) || e.Rounded && canon.RoundAlike(got, want[c.Key].After)
		if !alike {
			return true, nil
		}
	}
	return false, nil
}

// companions returns, unchanged, the keys that left their recorded values together with one of an event's.
func (p *Projection) companions(e *timeline.Entry) map[string]history.Change {
	found := map[string]history.Change{}
	for _, own := range e.Changes {
		key := p.Keys[own.Key]
		if key == nil {
			continue
		}
		for _, c := range key.departedWith {
			if other := p.Keys[c.Key]; other != nil && other.Status == Sure {
				found[c.Key] = history.Change{Before: other.Seen, After: other.Seen}
			}
		}
	}
	return found
}
