package ruling

import (
	"errors"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// Doubt is an error that ends in a report.
type Doubt struct {
	Reason         source.Reason
	Detail         string
	Missing        []source.Missing
	Lead           *report.Culprit
	Suspect        *report.Culprit
	Standing       *report.Culprit // a split that is real whatever is missing, though it may not be the earliest
	AtUnprovedSeam bool            // it is for a seam of a log that has Unproved positions

	Unlisted bool            // it is for a replica that nothing names
	Silence  source.Silence  // what its roll call found
	Silent   []string        // and whom it didn't hear
	Loads    []history.Place // the opening restores before which that suspects a run
	Opening  history.Place   // a restore whose suspected drift may be a difference from before capture
	Awaits   AwaitedEvents
}

func (r *Doubt) Error() string { return r.Detail }

func ForMissing(missing []source.Missing) *Doubt {
	if len(missing) == 0 {
		return &Doubt{Reason: source.Chain, Detail: "the history is damaged"}
	}
	gravest := source.Gravest(missing)
	return &Doubt{Reason: gravest.Reason, Detail: gravest.String(), Missing: missing}
}

func Undecided(format string, args ...any) *Doubt {
	return &Doubt{Reason: source.Undecided, Detail: fmt.Sprintf(format, args...)}
}

func Earlier(format string, args ...any) *Doubt {
	return &Doubt{Reason: source.Earlier, Detail: fmt.Sprintf(format, args...)}
}

func IsDoubt(err error) bool {
	return errors.Is(err, proof.ErrUnproved) || errors.As(err, new(*Doubt))
}

// AwaitedEvents are those with which any one of some live logs would settle a refusal.
type AwaitedEvents struct {
	Replicas []string
	Events   *history.Cut
}
