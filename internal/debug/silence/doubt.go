package silence

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// Doubt is the error for an answer that a missing run could change. Any other error of this package is a failed read.
type Doubt struct {
	Reason  source.Reason
	Detail  string
	Missing []source.Missing
	Suspect *report.Culprit // the split that there is if no run is missing
	// Standing is a split that is real whatever is missing, though it may not be the earliest.
	Standing *report.Culprit

	Unlisted bool            // it is for a replica that nothing names
	Silence  source.Silence  // what its roll call found, if it had one
	Silent   []string        // and whom it didn't hear
	Loads    []history.Place // the opening restores before which that suspects a run
}

func (d *Doubt) Error() string { return d.Detail }

// doubtOver is for some places at which a run may be missing.
func (r *Review) doubtOver(places []source.Missing, reason source.Reason, detail string) *Doubt {
	return &Doubt{Reason: reason, Detail: detail, Missing: places, Suspect: r.answer.Culprit, Standing: r.standingOver(places)}
}

// standingOver returns the answer's split if it is real whatever lies at some places, or else nil.
func (r *Review) standingOver(places []source.Missing) *report.Culprit {
	c := cmp.Or(r.answer.Incident, r.answer.Culprit)
	mayClear := func(m source.Missing) bool {
		return m.Replica == c.Replica || slices.Contains(c.Evidence.Pair[:], m.Replica)
	}
	if c != nil && c.Kind != report.Misapplied && slices.ContainsFunc(places, mayClear) { // any other kind rests on more than one record
		return nil
	}
	return c
}
