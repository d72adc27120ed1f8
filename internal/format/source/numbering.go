package source

import (
	"context"
	"errors"
	"fmt"
)

// A late run moves the records after it. So a position means something only with the head that it comes from.

// ErrRearranged reports a read that its head is too old for. A new head will do.
var ErrRearranged = errors.New("the log was rearranged while it was being read")

// Moved returns the ErrRearranged of a read that lacks some ranges.
func Moved(ranges ...Range) error {
	lacking := new(MissingError)
	for _, r := range ranges {
		lacking.Missing = append(lacking.Missing, Missing{Range: r, Reason: Unavailable})
	}
	return fmt.Errorf("%w: %w", ErrRearranged, lacking)
}

// Numbering is how a head's source had laid out the room's runs. Only that source can read it. One whose records never move has none.
type Numbering interface {
	// IsOutdated reports whether a read has found that records have moved since, and has served them as they were.
	IsOutdated() bool
}

type numberingKey struct{}

// Under returns the context for reads by a head's positions. They find the records where that head has them, or fail with ErrRearranged.
func Under(ctx context.Context, head Head) context.Context {
	return context.WithValue(ctx, numberingKey{}, head.Numbering)
}

// NumberingOf returns that of the head which a read is Under, or nil.
func NumberingOf(ctx context.Context) Numbering {
	numbering, _ := ctx.Value(numberingKey{}).(Numbering)
	return numbering
}
