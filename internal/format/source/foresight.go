package source

import "context"

// Foreseer is a Source that is far away, and so begins on what a question is about to ask. That changes no answer.
type Foreseer interface {
	// ForeseeMark fetches the newest version of a mark, for a call of Mark that follows soon.
	ForeseeMark(ctx context.Context, room, key string)
	// ForeseeFlush has the recorders that the question's last head showed as live begin to save some replicas' records, or
	// with none all. It also prepares ProveRuns. The first FreshHead under the context that it returns speaks for this moment.
	ForeseeFlush(ctx context.Context, room string, replicas []string) context.Context
}

// ForeseeFlush is Foreseer.ForeseeFlush for any source.
func ForeseeFlush(ctx context.Context, src Source, room string, replicas []string) context.Context {
	if far, is := src.(Foreseer); is {
		return far.ForeseeFlush(ctx, room, replicas)
	}
	return ctx
}

type lastHeadKey struct{}

// WithLastHead returns a context in which Head may show the room as the question's last head did, however it has changed since.
func WithLastHead(ctx context.Context) context.Context {
	return context.WithValue(ctx, lastHeadKey{}, true)
}

// TakesLastHead reports whether a context comes from WithLastHead.
func TakesLastHead(ctx context.Context) bool { return ctx.Value(lastHeadKey{}) != nil }
