package listing

import (
	"cmp"
	"errors"
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// Suspect is the split that there is if a guess holds, in a room whose replicas are known to differ.
type Suspect struct {
	Split  *report.Culprit
	Reason source.Reason // for which a verdict on it is refused
}

// chooseSuspect returns the first finding that shows a lasting difference, and is doubted or held back for records that may be missing.
func (r *lister) chooseSuspect(current, heldBack []*finding.Finding) (*Suspect, error) {
	for i, found := range slices.Concat(current, heldBack) {
		if found.Kind == judge.Unexplained || r.skipsAnIdleEvent(found) || !r.provesDifference(found) {
			continue
		}
		why := r.whyDoubted
		if i >= len(current) {
			why = r.whyHeldBack
		}
		reason, err := why(found)
		if err != nil {
			return nil, err
		}
		if reason == "" {
			continue
		}
		split, _, err := r.Describer.Describe(found.Named())
		if errors.Is(err, proof.ErrUnproved) || errors.As(err, new(*ruling.Doubt)) {
			continue
		} else if err != nil {
			return nil, err
		}
		split, err = abridge(split)
		return &Suspect{split, reason}, err
	}
	return nil, nil
}

// skipsAnIdleEvent reports whether a skipped event changed nothing where it was applied. No record then ties it to a difference.
func (r *lister) skipsAnIdleEvent(found *finding.Finding) bool {
	if found.Kind != judge.Skip {
		return false
	}
	return !slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool {
		applied, _ := r.Retained(s.At[1-s.Side]) // the next listing tries again
		return applied != nil && applied.Changed()
	})
}

// whyDoubted returns no reason for a finding that passes the gate.
func (r *lister) whyDoubted(found *finding.Finding) (source.Reason, error) {
	doubt, err := r.doubtListing(found)
	if doubt == nil {
		return "", err
	}
	return doubt.Reason, err
}

// whyHeldBack returns no reason for a hole that was young where its records end. Its parent may only have come late, and then nothing differs.
func (r *lister) whyHeldBack(found *finding.Finding) (source.Reason, error) {
	lacks, err := r.Lacks(found.Split)
	if err != nil || slices.ContainsFunc(lacks, r.endsYoung) {
		return "", err
	}
	seam, err := r.Gate.SeamUnder(found.Named())
	if seam.Pos > 0 || err != nil {
		return source.Gap, err
	}
	reason, err := r.whyDoubted(found)
	return cmp.Or(reason, source.Unflushed), err
}

// endsYoung reports whether the records of a hole's life fail to show it for the grace.
func (r *lister) endsYoung(l facts.Lack) bool {
	life := r.Extent.At(l.Shown)
	if life == nil {
		return true
	}
	lasted, _ := r.SeemsToLastThrough(l.Shown, life.End) // the next listing tries again
	return !lasted
}
