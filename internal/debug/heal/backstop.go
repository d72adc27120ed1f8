package heal

import (
	"example.com/splitpoint/internal/debug/backstop"
	"example.com/splitpoint/internal/debug/report"
)

// BelieItsLasting reports whether the logs' last records go against the claim that a split hasn't healed.
func BelieItsLasting(ends backstop.Ends, c *report.Culprit) bool {
	if c.Cause == report.ByOwnHash {
		return ends.StatesDiffer(c.Positions)
	}
	return ends.EndEqual()
}
