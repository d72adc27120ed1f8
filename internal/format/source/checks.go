package source

import (
	"context"
	"time"
)

// ChecksApart is the least time between two checks that readers get of one replica. It bounds what they cost its host.
const ChecksApart = 5 * time.Second

type checksKey struct{}

// WithChecks returns a context in which FreshHead has each replica log a check of its whole state, if its recorder can ask for one.
// Only a check shows a change to a key that no later event touches.
func WithChecks(ctx context.Context) context.Context {
	return context.WithValue(ctx, checksKey{}, true)
}

// WantsChecks reports whether a context comes from WithChecks.
func WantsChecks(ctx context.Context) bool { return ctx.Value(checksKey{}) != nil }
