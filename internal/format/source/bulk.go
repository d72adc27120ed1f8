package source

import "context"

type bulkKey struct{}

// InBulk returns the context for a long copy, which would rather be slow than begin again.
// On a cluster its reads give way to questions, and wait out a lost connection.
func InBulk(ctx context.Context) context.Context { return context.WithValue(ctx, bulkKey{}, true) }

// IsBulk reports whether ctx comes from InBulk.
func IsBulk(ctx context.Context) bool { return ctx.Value(bulkKey{}) != nil }
