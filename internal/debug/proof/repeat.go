package proof

import (
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// RestsOnOutcomes reports whether a kind of split is told from the others by what the reducer makes of its events' inputs.
func (k Kind) RestsOnOutcomes() bool { return k == Misapplied || k == Disputed || k == Order }

// Repeat replays each of a claim's records many times from one input, since a reducer that gives two outcomes proves nothing.
// However slow the reducer is, each gets all its replays.
// It returns the repetition of the first that varies, or else of the first that can be replayed: the one at fault, if any is.
func (c *Claim) Repeat(room *timeline.Room, replayer *replay.Replayer) (first replay.Repetition, err error) {
	if !c.Kind.RestsOnOutcomes() {
		return first, nil
	}
	for i, at := range []history.Place{c.At[1], c.At[0], c.WithAt[1], c.WithAt[0]} {
		e, err := ReadIfKept(room, at)
		if err != nil {
			return first, err
		} else if e == nil || e.Kind != history.Event {
			continue
		}
		from := Found(e)
		if i == 0 && c.Kind == Misapplied {
			from = c.Start(e)
		}
		done, err := from.Repeat(replayer, e, time.Time{})
		if done.Varied || err != nil {
			return done, err
		} else if first.Times == 0 {
			first = done
		}
	}
	return first, nil
}

// Repeat is the replayer's, on all of a state's keys.
func (s State) Repeat(replayer *replay.Replayer, e *timeline.Entry, deadline time.Time) (replay.Repetition, error) {
	keys := slices.Sorted(maps.Keys(s))
	before := make([]replay.Value, len(keys))
	for i, key := range keys {
		before[i] = s[key]
	}
	if e.Whole() && len(keys) != 1 {
		return replay.Repetition{}, nil
	}
	return replayer.Repeat(replay.Rekey(e, keys), before, deadline)
}
