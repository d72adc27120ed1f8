package verdict

import (
	"cmp"
	"errors"
	"slices"

	"example.com/splitpoint/internal/debug/agree"
	"example.com/splitpoint/internal/debug/analysis"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// decision turns an analysis into the verdict. It is the only stage that has the report.
type decision struct {
	*analysis.Analysis
	inquiry *inquiry
	report  *report.Report

	// agreedBefore says that the range before --since has no split.
	agreedBefore bool
}

func (in *inquiry) newDecision(a *analysis.Analysis) *decision {
	return &decision{Analysis: a, inquiry: in, report: in.report}
}

// SortOut parts the splits in the range from the differences that are older.
func (d *decision) sortOut() (current, older []*finding.Finding, _ error) {
	if d.agreedBefore {
		return d.Ranking.SortOutPastAgreement()
	}
	return d.Ranking.SortOut()
}

// require puts one of an agreement's proofs to the test, and has the report say what that has noted.
func (d *decision) require(prove func(*agree.Agreement) error) error {
	a := agree.New(d.Gate, d.report.Background.Examined > 0)
	err := prove(a)
	d.report.Notes, d.report.Probes = append(d.report.Notes, a.Notes...), append(d.report.Probes, a.Probes...)
	return err
}

// decide fills in the verdict.
func (d *decision) decide() error {
	r := d.report
	r.Culprit, r.Lasting = nil, nil
	if r.Background.Examined > 0 && !d.Book.SignedOnlyBy(d.Reducer) {
		r.NoteAside("the room was swept with a reducer of another name. Records which that reproduced, and which ended equal, are assumed to hold no split under this one: --exhaustive replays them")
	}
	current, older, err := d.sortOut()
	if err != nil {
		return err
	}
	first, err := d.Ranking.EarliestSure(current)
	if err != nil {
		return err
	} else if first == nil {
		r.Outcome = report.Agree
		return d.require(func(a *agree.Agreement) error { return a.RequireEqual(older) })
	}
	lasting, err := d.lastingBeside(first, current, older)
	if err != nil {
		return err
	}
	for _, found := range []*finding.Finding{first, lasting} {
		if found == nil {
			continue
		} else if err := d.requireNeverCame(found); err != nil {
			return err
		}
	}
	r.Outcome = report.Split
	if r.Culprit, err = d.Describer.Name(first); err == nil && lasting != nil {
		r.Lasting, err = d.Describer.Name(lasting)
	}
	if refused, ok := err.(*ruling.Doubt); ok && len(refused.Missing) == 0 { //nolint:errorlint // it is never wrapped here
		refused.Lead, err = d.leadOf(refused, current)
		if err == nil {
			return refused
		}
	}
	if err != nil {
		return err
	}
	return d.requirePremises(first, lasting)
}

// leadOf returns the first event whose records differ from the same inputs. A reducer that has passed its trial takes a side in that.
func (d *decision) leadOf(r *ruling.Doubt, current []*finding.Finding) (*report.Culprit, error) {
	lead, err := d.Describer.FirstDispute(current)
	if lead == nil || err != nil || r.Reason == source.Reducer {
		return lead, err
	}
	for _, found := range current {
		if found.Kind != judge.Misapplied || !found.SameInputs || found.ID != *lead.ID {
			continue
		}
		if doubt, err := d.Gate.Doubt(found); doubt != nil || err != nil {
			return nil, err
		} else if named, err := d.Describer.Name(found); err == nil {
			return named, nil
		}
	}
	return lead, nil
}

// lastingBeside returns the split to name beside a culprit whose damage is no longer seen, or nil. Behind a healed culprit
// that is the earliest which isn't proved to have healed. Behind one whose healing is unknown it is the earliest that is proved to last.
func (d *decision) lastingBeside(first *finding.Finding, current, older []*finding.Finding) (*finding.Finding, error) {
	healing := d.Healer.Healing(first)
	if healing == report.Unhealed || d.Damage.LastsBesideEchoes(first) {
		return nil, nil
	}
	if healing == report.HealingUnknown && d.Healer.MayHaveMissedAKey(first) {
		return nil, nil
	}
	current = d.contenders(current)
	mayLast := func(found *finding.Finding) bool {
		return !d.Damage.SeemsHealed(found) || d.Healer.MayLiveOn(cmp.Or(found.Cause, found))
	}
	if !slices.ContainsFunc(current, mayLast) {
		if lasting, err := d.lastingBefore(older); lasting != nil || err != nil {
			return lasting, d.withLead(err, first)
		}
	}
	return d.Ranking.EarliestSure(slices.DeleteFunc(slices.Clone(current), func(found *finding.Finding) bool {
		later := d.Healer.Healing(found)
		return later == report.Healed || later == healing
	}))
}

// lastingBefore is for a range whose own splits all seem healed. If two replicas still differ, it returns the older split that is why, or refuses.
func (d *decision) lastingBefore(older []*finding.Finding) (*finding.Finding, error) {
	older = slices.DeleteFunc(older, d.Damage.SeemsHealed)
	if i := slices.IndexFunc(older, d.Ranking.CauseIsUnrecorded); i >= 0 {
		return nil, d.RefuseOlder(older[i])
	} else if len(older) > 0 {
		return d.Ranking.Earliest(older)
	}
	return nil, d.require((*agree.Agreement).RequireEqualAtTheEnd)
}

// withLead keeps a proved split in a refusal that only doubts whether all has healed since.
func (d *decision) withLead(outcome error, found *finding.Finding) error {
	r, refused := errors.AsType[*ruling.Doubt](outcome)
	if !refused || r.Reason != source.Expired && r.Reason != source.Earlier {
		return outcome
	}
	if doubt, err := d.Gate.Doubt(found); doubt != nil || err != nil {
		return r
	}
	if lead, err := d.Describer.Name(found); err == nil { // the refusal stands without one
		r.Lead = lead
	}
	return r
}

// requirePremises refuses the report's splits if either rests on a guess, or if a guess hides one that would be named in their place.
func (d *decision) requirePremises(first, lasting *finding.Finding) error {
	d.inquiry.reported = cmp.Or(lasting, first)
	r, err := d.Gate.Doubt(first)
	if err != nil {
		return err
	} else if r != nil { // the lasting one is no lead, since it may rest on the same guess
		r.Suspect = d.report.Culprit
		return r
	}
	r, err = d.Gate.DoubtRank(first)
	switch {
	case r != nil || err != nil:
	case lasting != nil:
		r, err = d.Gate.Doubt(lasting)
		if r != nil {
			r.Suspect = d.report.Lasting
		}
	case d.report.Culprit.Healed == report.Healed: // such a report says that no split lasts
		r, err = d.Gate.DoubtEquality()
	}
	if r == nil || err != nil {
		return err
	}
	r.Lead = d.report.Culprit
	return r
}

// requireWholeEdges refuses to agree over what is missing at the very cut of --until. A split is named all the same, with a note.
func (in *inquiry) requireWholeEdges() error {
	edges := in.extent.Edges
	if len(edges) == 0 {
		return nil
	}
	r := ruling.ForMissing(edges)
	r.Detail += ", which may hold a repeat, a check or a restore at the cut of --until"
	if in.report.Outcome == report.Agree {
		return r
	}
	in.report.Notes = append(in.report.Notes, r.Detail)
	return nil
}
