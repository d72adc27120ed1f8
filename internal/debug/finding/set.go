package finding

import (
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/report"
)

// Set is a range's splits, each with its side at fault and its cause. No later stage adds or drops one.
type Set struct {
	*findings
	Blame   *blame
	Damage  *damage
	Ranking *ranking
}

// Collect makes one finding of each split, blames it, and puts it down to its cause.
// SplitsBefore gives the splits of the range before --since.
func Collect(f *facts.Facts, splitsBefore func() ([]*Finding, error)) (*Set, error) {
	found, err := collectSightings(f)
	if err != nil {
		return nil, err
	}
	s := newSet(found, splitsBefore)
	if err := s.Blame.assign(); err != nil {
		return nil, err
	}
	if err := (&causes{findings: found, damage: s.Damage}).link(); err != nil {
		return nil, err
	}
	found.dropAsides() // no sooner, since one may be a cause
	s.Damage.keepUnequalEnds()
	return s, nil
}

// None returns the set of a range that no pass has been over.
func None(in *facts.Input) *Set { return newSet(&findings{Facts: facts.Unexamined(in)}, nil) }

func newSet(f *findings, splitsBefore func() ([]*Finding, error)) *Set {
	s := &Set{findings: f, Blame: &blame{findings: f}, Damage: &damage{findings: f}}
	s.Ranking = &ranking{findings: f, damage: s.Damage, splitsBefore: splitsBefore}
	return s
}

// FollowOnHeirs notes what has become of a split on the replicas that weren't named, and that its side has moved to.
// That takes another pass, so only a driver can tell.
func (found *Finding) FollowOnHeirs(healing report.Healing) {
	found.Lasts, found.OnHeirs = healing != report.Healed, &healing
}
