package verdict

import (
	"cmp"
	"errors"
	"slices"

	"example.com/splitpoint/internal/format/source"
)

// decide fills in the verdict.
func (in *inquiry) decide(f *findings) error {
	r := in.report
	r.Culprit, r.Lasting = nil, nil
	if r.Background.Examined > 0 && !in.book.SignedOnlyBy(in.Reducer.Name()) {
		r.Notes = append(r.Notes, "the room was swept with a reducer of another name. Records which that reproduced, and which ended equal, are assumed to hold no split under this one: --exhaustive replays them")
	}
	current, older, err := f.sortOut()
	if err != nil {
		return err
	}
	first, err := f.earliestSure(current)
	if err != nil {
		return err
	} else if first == nil {
		return f.agree(older)
	}
	lasting, err := f.lastingBehind(first, current, older)
	if err != nil {
		return err
	}
	for _, found := range []*finding{first, lasting} {
		if found == nil {
			continue
		} else if err := f.checkNeverCame(found, r); err != nil {
			return err
		}
	}
	r.Outcome = Split
	if r.Culprit, err = f.name(first); err == nil && lasting != nil {
		r.Lasting, err = f.name(lasting)
	}
	if refused, ok := err.(*refusal); ok && len(refused.missing) == 0 { //nolint:errorlint // it is never wrapped here
		refused.lead, err = f.firstDispute(current)
		if err == nil {
			return refused
		}
	}
	if err != nil {
		return err
	}
	return f.checkPremises(first, lasting)
}

// lastingBehind returns the split to name beside a culprit whose damage is no longer seen, or nil. Behind a healed culprit
// that is the earliest which isn't proved to have healed. Behind one whose healing is unknown it is the earliest that is proved to last.
func (f *findings) lastingBehind(first *finding, current, older []*finding) (*finding, error) {
	healing := f.healing(first)
	if healing == Unhealed || !f.healed(first) {
		return nil, nil
	}
	if healing == HealingUnknown && f.mayHaveMissedAKey(first) {
		return nil, nil
	}
	mayLast := func(found *finding) bool { return !f.healed(found) || f.mayLiveOn(cmp.Or(found.cause, found)) }
	if !slices.ContainsFunc(current, mayLast) {
		if lasting, err := f.lastingBefore(older); lasting != nil || err != nil {
			return lasting, f.withLead(err, first)
		}
	}
	return f.earliestSure(slices.DeleteFunc(slices.Clone(current), func(found *finding) bool {
		later := f.healing(found)
		return later == Healed || later == healing
	}))
}

// lastingBefore is for a range whose own splits all seem healed. If two replicas still differ, it returns the older split that is why, or refuses.
func (f *findings) lastingBefore(older []*finding) (*finding, error) {
	older = slices.DeleteFunc(older, f.healed)
	if i := slices.IndexFunc(older, f.blind); i >= 0 {
		return nil, f.refuseOlder(older[i])
	} else if len(older) > 0 {
		return f.earliest(older)
	}
	if err := cmp.Or(f.checkPlaced(), f.checkInherited(), f.checkBehindLateParents()); err != nil {
		return nil, err
	}
	return nil, f.checkLastWords()
}

// withLead keeps a proved split in a refusal that only doubts whether all has healed since.
func (f *findings) withLead(outcome error, found *finding) error {
	r, refused := errors.AsType[*refusal](outcome)
	if !refused || r.reason != source.Expired && r.reason != source.Earlier {
		return outcome
	}
	if doubt, err := f.doubt(found); doubt != nil || err != nil {
		return r
	}
	if lead, err := f.name(found); err == nil { // the refusal stands without one
		r.lead = lead
	}
	return r
}

// checkPremises refuses the report's splits if either rests on a guess, or if a guess hides one that would be named in their place.
func (f *findings) checkPremises(first, lasting *finding) error {
	f.reported = cmp.Or(lasting, first)
	r, err := f.doubt(first)
	if err != nil {
		return err
	} else if r != nil { // the lasting one is no lead, since it may rest on the same guess
		r.suspect = f.report.Culprit
		return r
	}
	r, err = f.doubtRank(first)
	switch {
	case r != nil || err != nil:
	case lasting != nil:
		r, err = f.doubt(lasting)
		if r != nil {
			r.suspect = f.report.Lasting
		}
	case f.report.Culprit.Healed == Healed: // such a report says that no split lasts
		r, err = f.doubtEquality()
	}
	if r == nil || err != nil {
		return err
	}
	r.lead = f.report.Culprit
	return r
}
