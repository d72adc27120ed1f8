package verdict

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file asks whether events from before a log began could have left a value that it finds.

// startStates is how many values that search follows.
const startStates = 1 << 10

func keysOf(events []*timeline.Entry) (keys []string) {
	for _, e := range events {
		for _, c := range e.Changes {
			keys = append(keys, c.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// reachable returns the values that a choice among some events can leave in a key that was absent, and whether replay found them all.
// An event's other keys are taken as its record found them.
func (s *startSearch) reachable(events []*timeline.Entry, key string) (values map[string]bool, complete bool, _ error) {
	values = map[string]bool{"": true}
	for _, e := range events {
		i := slices.IndexFunc(e.Changes, func(c history.Change) bool { return c.Key == key })
		if i < 0 {
			continue
		}
		for _, value := range slices.Collect(maps.Keys(values)) {
			before := replay.Before(e)
			before[i] = replay.Value{Seen: append([]byte(nil), value...)}
			after, err := s.replayer.Apply(e, before)
			if err != nil || after[i].Status != replay.Sure || len(values) > startStates {
				return nil, false, err
			}
			values[string(after[i].Seen)] = true
		}
	}
	return values, true, nil
}
