package verdict

import (
	"bytes"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/timeline"
)

func timeOf(e *timeline.Entry) time.Time { return time.Unix(0, e.Time).UTC() }

func isEvent(e *timeline.Entry) bool { return e.Kind == history.Event }

func touches(e *timeline.Entry, keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return e.Change(key) != nil })
}

// hashFound returns the hash of what a record finds in a key. It is zero for an absent key, and for no record.
func hashFound(e *timeline.Entry, key string) uint64 {
	if e == nil {
		return 0
	}
	return lineage.Hash(key, proof.ValueFound(e, key))
}

func keysOf(events []*timeline.Entry) (keys []string) {
	for _, e := range events {
		for _, c := range e.Changes {
			keys = append(keys, c.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// parentsOf lists an event's parents, with its origin's previous event.
func parentsOf(e *timeline.Entry) []history.Dot {
	if e.Dot.Seq == 1 {
		return e.ParentDots
	}
	return append(slices.Clone(e.ParentDots), history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1})
}

func overlap(keys, others []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(others, key) })
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// recordedAlike reports whether two records of an event have one payload, and found and left the same.
func recordedAlike(a, b *timeline.Entry) bool {
	alike := func(x, y history.Change) bool { return foundAlike(x, y) && bytes.Equal(x.After, y.After) }
	return bytes.Equal(a.Payload, b.Payload) && slices.EqualFunc(a.Changes, b.Changes, alike)
}

// knownEqual reports whether records give both of two values, and they are the same.
func knownEqual(x, y lineage.Value) bool { return x.Known && y.Known && x.Hash == y.Hash }

func foundAlike(x, y history.Change) bool { return x.Key == y.Key && bytes.Equal(x.Before, y.Before) }
