// Package verdict answers the one question: where did a room's replicas first split?
package verdict

import (
	"context"
	"errors"

	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/timeline"
	"example.com/splitpoint/reducer"
)

// Query asks for a verdict.
type Query struct {
	Room         string
	Replicas     []string // all the room's, if empty
	Since, Until Bound
	Reducer      reducer.Reducer
	Exhaustive   bool                    // ignore the sweeper's work, and replay every event
	Quick        bool                    // bisect only: find a lasting split, not the earliest
	Window       uint64                  // events between constructed cuts; zero is the default
	Progress     func(done, total int64) // optional; called from any goroutine
}

// Bound is one end of a range: a replica's position, a time, or nothing.
type Bound = timeline.Bound

// Bisect gives the verdict. A refusal is a report, not an error.
func Bisect(_ context.Context, _ source.Source, _ Query) (*Report, error) {
	return nil, errors.ErrUnsupported
}
