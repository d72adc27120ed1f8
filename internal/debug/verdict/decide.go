package verdict

import (
	"cmp"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// decision turns an analysis into the verdict. It is the only stage that has the report.
type decision struct {
	*analysis
	inquiry *inquiry
	report  *report.Report

	ledgers map[history.Place]*ledger
}

func (in *inquiry) newDecision(a *analysis) *decision {
	return &decision{analysis: a, inquiry: in, report: in.report}
}

// decide fills in the verdict.
func (d *decision) decide() error {
	r := d.report
	r.Culprit, r.Lasting = nil, nil
	if r.Background.Examined > 0 && !d.book.SignedOnlyBy(d.Reducer) {
		r.NoteAside("the room was swept with a reducer of another name. Records which that reproduced, and which ended equal, are assumed to hold no split under this one: --exhaustive replays them")
	}
	current, older, err := d.ranking.sortOut()
	if err != nil {
		return err
	}
	first, err := d.ranking.earliestSure(current)
	if err != nil {
		return err
	} else if first == nil {
		return d.agree(older)
	}
	lasting, err := d.lastingBeside(first, current, older)
	if err != nil {
		return err
	}
	for _, found := range []*finding{first, lasting} {
		if found == nil {
			continue
		} else if err := d.requireNeverCame(found); err != nil {
			return err
		}
	}
	r.Outcome = report.Split
	if r.Culprit, err = d.describer.name(first); err == nil && lasting != nil {
		r.Lasting, err = d.describer.name(lasting)
	}
	if refused, ok := err.(*refusal); ok && len(refused.missing) == 0 { //nolint:errorlint // it is never wrapped here
		refused.lead, err = d.leadOf(refused, current)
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
func (d *decision) leadOf(r *refusal, current []*finding) (*report.Culprit, error) {
	lead, err := d.describer.firstDispute(current)
	if lead == nil || err != nil || r.reason == source.Reducer {
		return lead, err
	}
	for _, found := range current {
		if found.Kind != judge.Misapplied || !found.SameInputs || found.ID != *lead.ID {
			continue
		}
		if doubt, err := d.gate.doubt(found); doubt != nil || err != nil {
			return nil, err
		} else if named, err := d.describer.name(found); err == nil {
			return named, nil
		}
	}
	return lead, nil
}

// lastingBeside returns the split to name beside a culprit whose damage is no longer seen, or nil. Behind a healed culprit
// that is the earliest which isn't proved to have healed. Behind one whose healing is unknown it is the earliest that is proved to last.
func (d *decision) lastingBeside(first *finding, current, older []*finding) (*finding, error) {
	healing := d.healer.healing(first)
	if healing == report.Unhealed || d.damage.lastsBesideEchoes(first) {
		return nil, nil
	}
	if healing == report.HealingUnknown && d.healer.mayHaveMissedAKey(first) {
		return nil, nil
	}
	current = d.contenders(current)
	mayLast := func(found *finding) bool {
		return !d.damage.seemsHealed(found) || d.healer.mayLiveOn(cmp.Or(found.cause, found))
	}
	if !slices.ContainsFunc(current, mayLast) {
		if lasting, err := d.lastingBefore(older); lasting != nil || err != nil {
			return lasting, d.withLead(err, first)
		}
	}
	return d.ranking.earliestSure(slices.DeleteFunc(slices.Clone(current), func(found *finding) bool {
		later := d.healer.healing(found)
		return later == report.Healed || later == healing
	}))
}

// lastingBefore is for a range whose own splits all seem healed. If two replicas still differ, it returns the older split that is why, or refuses.
func (d *decision) lastingBefore(older []*finding) (*finding, error) {
	older = slices.DeleteFunc(older, d.damage.seemsHealed)
	if i := slices.IndexFunc(older, d.ranking.causeIsUnrecorded); i >= 0 {
		return nil, d.refuseOlder(older[i])
	} else if len(older) > 0 {
		return d.ranking.earliest(older)
	}
	if err := cmp.Or(d.requirePlaced(), d.refuseInherited(), d.compareWithoutLateParents()); err != nil {
		return nil, err
	}
	return nil, d.requireEqualLastWords()
}

// withLead keeps a proved split in a refusal that only doubts whether all has healed since.
func (d *decision) withLead(outcome error, found *finding) error {
	r, refused := errors.AsType[*refusal](outcome)
	if !refused || r.reason != source.Expired && r.reason != source.Earlier {
		return outcome
	}
	if doubt, err := d.gate.doubt(found); doubt != nil || err != nil {
		return r
	}
	if lead, err := d.describer.name(found); err == nil { // the refusal stands without one
		r.lead = lead
	}
	return r
}

// requirePremises refuses the report's splits if either rests on a guess, or if a guess hides one that would be named in their place.
func (d *decision) requirePremises(first, lasting *finding) error {
	d.inquiry.reported = cmp.Or(lasting, first)
	r, err := d.gate.doubt(first)
	if err != nil {
		return err
	} else if r != nil { // the lasting one is no lead, since it may rest on the same guess
		r.suspect = d.report.Culprit
		return r
	}
	r, err = d.gate.doubtRank(first)
	switch {
	case r != nil || err != nil:
	case lasting != nil:
		r, err = d.gate.doubt(lasting)
		if r != nil {
			r.suspect = d.report.Lasting
		}
	case d.report.Culprit.Healed == report.Healed: // such a report says that no split lasts
		r, err = d.gate.doubtEquality()
	}
	if r == nil || err != nil {
		return err
	}
	r.lead = d.report.Culprit
	return r
}
