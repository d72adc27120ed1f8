package ruling

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// Doubt is why an answer can't be given. The stages return one as an error, and any other error of theirs is a failed read.
// One may be kept and returned again, so none is changed once it is made.
type Doubt struct {
	Reason  source.Reason
	Detail  string
	Missing []source.Missing
	Lead    *report.Culprit // a split that is proved all the same
	Suspect *report.Culprit // the split that there is if the doubt is unfounded
	Silent  []string        // the recorders whose silence it comes of
	// MayLackNothing says that only such a silence puts Missing in doubt. No record shows that anything lies there.
	MayLackNothing bool

	// The rest tells a driver what may settle it, or which narrower question to try.
	Standing       *report.Culprit // a split that is real whatever is missing, though it may not be the earliest
	Silence        source.Silence  // what its roll call found, if it had one
	Loads          []history.Place // the opening restores before which that suspects a run
	Unlisted       bool            // it is for a replica that nothing names
	AtUnprovedSeam bool            // it is for a seam of a log that has Unproved positions
	UnprovedStart  history.Place   // if so: where a lineage's records begin with events that an unheard run may account for
	Opening        history.Place   // a restore whose suspected drift may be a difference from before capture
	Awaits         AwaitedEvents
}

// AwaitedEvents are those with which any one of some live logs would settle a doubt.
type AwaitedEvents struct {
	Replicas []string
	Events   *history.Cut
}

func (d *Doubt) Error() string { return d.Detail }

// WithLead returns a copy that has a lead.
func (d *Doubt) WithLead(lead *report.Culprit) *Doubt {
	with := *d
	with.Lead = lead
	return &with
}

// WithSuspect returns a copy that has a suspect.
func (d *Doubt) WithSuspect(suspect *report.Culprit) *Doubt {
	with := *d
	with.Suspect = suspect
	return &with
}

// Adding returns a copy whose Detail goes on.
func (d *Doubt) Adding(format string, args ...any) *Doubt {
	with := *d
	with.Detail += fmt.Sprintf(format, args...)
	return &with
}

// ForMissing returns the doubt over some ranges, with the reason of the gravest.
func ForMissing(missing []source.Missing) *Doubt {
	if len(missing) == 0 {
		return &Doubt{Reason: source.Chain, Detail: "the history is damaged"}
	}
	gravest := source.Gravest(missing)
	return &Doubt{Reason: gravest.Reason, Detail: gravest.String(), Missing: missing}
}

// Undecided returns the doubt where whole records fit two pasts.
func Undecided(format string, args ...any) *Doubt {
	return &Doubt{Reason: source.Undecided, Detail: fmt.Sprintf(format, args...)}
}

// Earlier returns the doubt over what came before the range, or before a log began.
func Earlier(format string, args ...any) *Doubt {
	return &Doubt{Reason: source.Earlier, Detail: fmt.Sprintf(format, args...)}
}

// IsDoubt reports whether an error only says that a split can't be named.
func IsDoubt(err error) bool {
	return errors.Is(err, proof.ErrUnproved) || errors.As(err, new(*Doubt))
}

// DoubtOf returns the doubt that a failure to read some replicas amounts to. It is nil if that is no lack of history.
func DoubtOf(failure error, replicas []string) *Doubt {
	var d Doubt
	var raised *Doubt
	var lacking *source.MissingError
	switch {
	case errors.As(failure, &raised):
		d = *raised
	case errors.As(failure, &lacking):
		d = *ForMissing(lacking.Missing)
		if failure != error(lacking) { //nolint:errorlint // a wrapper has more to say
			d.Detail = failure.Error()
		}
	case errors.Is(failure, source.ErrErased):
		d = Doubt{Reason: source.Erased}
	case errors.Is(failure, source.ErrUnheard): // nothing says whose records it has
		d = Doubt{Reason: source.Unflushed, Detail: failure.Error()}
	case errors.Is(failure, source.ErrRestored):
		d = Doubt{Reason: source.Gap, Detail: failure.Error()}
	case errors.Is(failure, source.ErrUnconfirmed):
		d = Doubt{Reason: source.Unavailable, Detail: failure.Error()}
	case errors.Is(failure, source.ErrUnavailable):
		d = Doubt{Reason: source.Unavailable, Detail: failure.Error()}
		for _, replica := range replicas {
			d.Missing = append(d.Missing, source.Missing{Range: source.Range{Replica: replica, From: 1}, Reason: source.Unavailable})
		}
	default:
		return nil
	}
	d.Silent = slices.Concat(d.Silent, source.RecordersOf(failure))
	return &d
}
