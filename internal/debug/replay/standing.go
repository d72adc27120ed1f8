package replay

import (
	"bytes"
	"slices"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// hopelessAfter is how many records a reducer may fail in every order, with none that it gives in any, before it gets only one order.
const hopelessAfter = 128

// standing is whether a reducer may be the room's at all.
type standing struct {
	mayFit   atomic.Bool // it has given some record's change, or has been seen to depend on the order of fields
	failures atomic.Int64
}

func (s *standing) isHopeless() bool { return !s.mayFit.Load() && s.failures.Load() >= hopelessAfter }

func (s *standing) noteReproduced(e *timeline.Entry) {
	if !s.mayFit.Load() && e.Changed() {
		s.mayFit.Store(true)
	}
}

// noteFailure counts a replay that had the record's own inputs.
func (s *standing) noteFailure(e *timeline.Entry, gave []history.Change) {
	if slices.EqualFunc(gave, e.Changes, func(x, y history.Change) bool { return bytes.Equal(x.Before, y.Before) }) {
		s.failures.Add(1)
	}
}
