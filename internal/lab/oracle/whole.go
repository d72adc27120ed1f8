package oracle

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/verdict"
)

// CheckWhole holds a report on the same room, recorded with one hash for the whole
// state, to the ruling. It can name no keys, so only its outcome and its culprit are checked.
func (r *Ruling) CheckWhole(report *verdict.Report) error {
	c := report.Culprit
	switch {
	case report.Outcome == verdict.Refused:
		return fmt.Errorf("it refuses a whole history: %s", report.Reason)
	case c == nil && (r.differAtEnd == yes || slices.ContainsFunc(r.splits, func(s *split) bool { return s.real == yes })):
		// An order split may heal before the replicas ever hold the same events, which here means all of them.
		return errors.New("it misses a split")
	case c == nil:
		return nil
	}
	real := slices.ContainsFunc(r.splits, func(s *split) bool {
		if c.Kind == verdict.Drift {
			return s.kind == c.Kind && s.replica == c.Replica && s.Pos == c.Between[1]
		}
		return s.is(c)
	})
	if c.Kind == verdict.Order {
		real = slices.ContainsFunc(r.pairs, func(p *pair) bool { return p.orderSplit(*c.ID, *c.With) != nil })
	}
	if !real {
		return fmt.Errorf("the culprit is no split; there are %v", r.splits[:min(8, len(r.splits))])
	}
	return nil
}
