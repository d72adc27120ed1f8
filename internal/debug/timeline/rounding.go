package timeline

import (
	"bytes"
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

type roundingAsBefore struct{}

// RoundingAsBefore has the rooms that are opened with a context give each record as v0.5 would have stored it.
// A hash whose state no record lists stays as it is, and so do those of checkpoints.
func RoundingAsBefore(ctx context.Context) context.Context {
	return context.WithValue(ctx, roundingAsBefore{}, true)
}

// RoundsAsBefore reports whether a context is from RoundingAsBefore. Records must then be read through the cache.
func RoundsAsBefore(ctx context.Context) bool { return ctx.Value(roundingAsBefore{}) != nil }

func (e *Entry) roundAsBefore() {
	if e.KeepsMoreDigits() {
		e.Record = e.Respelt(canon.Short.Round)
	}
	e.Rounding = max(e.Rounding, canon.Short)
}

// KeepsMoreDigits reports whether a record has a number that v0.5 would have rounded.
func (e *Entry) KeepsMoreDigits() bool {
	differs := func(value []byte) bool { return len(value) > 0 && !bytes.Equal(canon.Short.Round(value), value) }
	return e.Rounding == canon.Printed && (differs(e.Payload) || e.Extra != nil && differs(e.Extra.Snapshot) ||
		slices.ContainsFunc(e.Changes, func(c history.Change) bool { return differs(c.Before) || differs(c.After) }))
}
