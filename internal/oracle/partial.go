package oracle

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/verdict"
)

// CheckPartial is Check for a query that can't know the earliest split, since it
// only bisects or the room's start has expired. It must still name no false
// culprit, and not agree while the replicas differ.
func (r *Ruling) CheckPartial(report *verdict.Report) error {
	whole := !slices.ContainsFunc(r.pairs, func(p *pair) bool { return p.final() && !r.retained(p) })
	switch {
	case report.Outcome == verdict.Split:
		if older := r.expiredDamage(); older != nil {
			return fmt.Errorf("it names a culprit, though %v has expired and never heals", older)
		}
		if _, err := r.recognize(report.Culprit, report.Quick); err != nil {
			return fmt.Errorf("the culprit %w", err)
		}
	case report.Outcome == verdict.Agree && r.differAtEnd == yes:
		return errors.New("it agrees, though the replicas differ at the end")
	case report.Outcome == verdict.Refused && (report.Reason != source.Expired || whole && len(r.splits) == 0 && !r.hasOrderSplit() && !r.hasBlindDrift()):
		return fmt.Errorf("it refuses a whole history: %s", report.Reason)
	}
	return nil
}

// expiredDamage returns a split that can't go unreported, whose record has
// expired on the replica at fault, and whose damage lasts to the end.
func (r *Ruling) expiredDamage() *split {
	for _, s := range r.splits {
		own := s.what != skipping && s.Pos <= r.Expired[s.replica]
		if own && s.real == yes && s.pair.final() && r.retained(s.pair) && s.healed() == no {
			return s
		}
	}
	return nil
}

// retained reports whether a pair's last cut holds all that has expired, and so can still be constructed.
func (r *Ruling) retained(p *pair) bool {
	for _, side := range p.sides {
		for _, s := range side.steps {
			expired := s.Pos <= r.Expired[s.replica] && s.replica == side.replica || !p.recorded(slices.Index(p.sides[:], side), s)
			if s.what == applying && expired && r.Expired != nil && !p.end.events[s.ID] {
				return false
			}
		}
	}
	return true
}

// hasOrderSplit reports whether there is any split of order, however faint.
func (r *Ruling) hasOrderSplit() bool {
	for _, p := range r.pairs {
		for _, key := range p.keys {
			for i := 1; i < len(p.matches[key]); i++ {
				if len(p.orderSplits(key, i)) > 0 {
					return true
				}
			}
		}
	}
	return false
}

// hasBlindDrift reports whether replicas drifted alike, though the retained
// records can't show it. The recorded hash of one then differs for good from that
// of a copy, just as it would after an expired split of a key that is never touched again.
func (r *Ruling) hasBlindDrift() bool {
	for _, p := range r.pairs {
		for i, side := range p.sides {
			unseen := func(s *step) bool {
				return s.what == drifting && p.recorded(i, s) && r.Expired[s.replica] > 0 && s.since <= r.Expired[s.replica]
			}
			if p.final() && slices.ContainsFunc(side.steps, unseen) {
				return true
			}
		}
	}
	return false
}
