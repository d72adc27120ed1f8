package finding

import (
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// orderMayExplain reports whether a party alone took its events in their order, since the own hashes of a whole state were last equal.
// Those cover what the state's hash leaves out, in which two events may not commute. The others then agree only by having had one order.
func (b *blame) orderMayExplain(accused party, opponents []party) bool {
	if accused.Kind != judge.OwnDrift {
		return false
	}
	if e, err := b.Extent.Entry(accused.At[accused.side]); err != nil || !e.Whole() {
		return false
	}
	return !slices.ContainsFunc(opponents, func(p party) bool { return b.tookOneOrder(p.Finding) })
}

// tookOneOrder reports whether the records show that of both sides of a difference in own hashes.
func (b *blame) tookOneOrder(own *Finding) bool {
	isRead := true
	eventsOf := func(side int) iter.Seq[history.Dot] {
		return func(yield func(history.Dot) bool) {
			for e, err := range b.Extent.Between(own.Agreed[side], own.At[side]) {
				if isRead = isRead && err == nil; !isRead || e.Kind == history.Event && !yield(e.Dot) {
					return
				}
			}
		}
	}
	next, stop := iter.Pull(eventsOf(1))
	defer stop()
	for dot := range eventsOf(0) {
		if other, more := next(); more && other != dot {
			return false
		}
	}
	return isRead
}
