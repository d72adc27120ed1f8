package silence

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// doubtOver is for some places at which a run may be missing.
func (r *Review) doubtOver(places []source.Missing, reason source.Reason, detail string) *ruling.Doubt {
	return &ruling.Doubt{Reason: reason, Detail: detail, Missing: places, Suspect: r.claim.Culprit, Standing: r.standingOver(places)}
}

// standingOver returns the answer's split if it is real whatever lies at some places, or else nil.
func (r *Review) standingOver(places []source.Missing) *report.Culprit {
	c := cmp.Or(r.claim.Incident, r.claim.Culprit)
	mayClear := func(m source.Missing) bool {
		return m.Replica == c.Replica || slices.Contains(c.Evidence.Pair[:], m.Replica)
	}
	if c != nil && c.Kind != report.Misapplied && slices.ContainsFunc(places, mayClear) { // any other kind rests on more than one record
		return nil
	}
	return c
}
