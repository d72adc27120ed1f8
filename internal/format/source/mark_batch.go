package source

import "context"

// MarkBatcher is a Source at which one call for many marks is cheaper than one for each.
type MarkBatcher interface {
	// MarksAtHand returns what one copy holds under some keys, in their order. It may stop short, and a mark
	// may be zero or out of date. Only Mark can tell that no copy has a better one.
	MarksAtHand(ctx context.Context, room string, keys []string) []Mark
}
