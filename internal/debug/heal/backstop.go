package heal

import (
	"slices"

	"example.com/splitpoint/internal/debug/backstop"
	"example.com/splitpoint/internal/debug/report"
)

// HoldToLastRecords makes the healing of some splits unknown where the logs' last records go against it. All has the answer's
// splits: if each of those has healed, nothing accounts for replicas in use that end apart.
func (h *Healer) HoldToLastRecords(ends backstop.Ends, all, some []*report.Culprit) {
	someMayLast := slices.ContainsFunc(all, func(c *report.Culprit) bool { return c.Healed != report.Healed })
	apartForNoReason := !someMayLast && ends.EndApart(h.IsInUse)
	for _, c := range some {
		if apartForNoReason || c.Healed == report.Unhealed && belieItsLasting(ends, c) {
			c.Healed = report.HealingUnknown
		}
	}
}

// belieItsLasting reports whether the logs' last records go against the claim that a split hasn't healed.
func belieItsLasting(ends backstop.Ends, c *report.Culprit) bool {
	if c.Cause == report.ByOwnHash {
		return ends.StatesDiffer(c.Positions)
	}
	return ends.EndEqual()
}
