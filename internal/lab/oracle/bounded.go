package oracle

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// CheckBounded holds a query with bounds to the ruling on the whole room, for
// bounds that a Case can't take: times, and any among restores. It must name no
// false culprit, refuse no healthy room, and miss no split between two positions of the replica at fault.
func (r *Ruling) CheckBounded(report *verdict.Report, since, until verdict.Bound) error {
	switch report.Outcome {
	case verdict.Split:
		culprit := *report.Culprit
		culprit.Positions = r.completePositions(&culprit, until)
		return r.CheckCulprit(&culprit)
	case verdict.Refused:
		if report.Reason != source.Earlier || len(r.splits) == 0 && !r.hasOrderSplit() {
			return fmt.Errorf("it refuses a whole history: %s", report.Reason)
		}
	default:
		if until.IsZero() && r.differAtEnd == yes {
			return errors.New("it agrees, though the replicas differ at the end")
		}
	}
	// A rollback may take a split out of the last cut.
	inside := func(s *split) bool {
		own := s.kind == verdict.Misapplied || s.kind == verdict.Duplicate
		return own && s.real == yes && (since.IsZero() || since.Replica == s.replica && since.Pos <= s.Pos) &&
			(until.IsZero() || until.Replica == s.replica && until.Pos >= s.Pos && !slices.ContainsFunc(r.Logs[s.replica][s.Pos:until.Pos], isRestore))
	}
	if i := slices.IndexFunc(r.splits, inside); i >= 0 {
		return fmt.Errorf("it misses %v", r.splits[i])
	}
	return nil
}

// CheckCulprit returns nil if a culprit is one of the room's splits. Whether it healed is judged at another end.
func (r *Ruling) CheckCulprit(c *verdict.Culprit) error {
	culprit := *c
	culprit.Healed, culprit.Unfollowed = false, true
	if _, err := r.recognize(&culprit, true); err != nil {
		return fmt.Errorf("the culprit %w", err)
	}
	return nil
}

// completePositions adds the replicas that may have applied a culprit only in a life after the range.
func (r *Ruling) completePositions(c *verdict.Culprit, until verdict.Bound) map[string]history.Pos {
	positions := maps.Clone(c.Positions)
	for replica, log := range r.Logs {
		i := slices.IndexFunc(log, func(record history.Record) bool { return c.ID != nil && record.ID == *c.ID })
		if _, named := positions[replica]; !named && i >= 0 && !until.IsZero() && replica != c.Replica && slices.ContainsFunc(log[:i], isRestore) {
			positions[replica] = log[i].Pos
		}
	}
	return positions
}
