package scope

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// No reader says that something didn't happen across a place where it may have, with no record.

// Unknowns lists where a replica may have done what its log doesn't show, from the first position that is kept.
func Unknowns(l *timeline.Log) []source.Missing {
	missing := slices.Concat(l.Lacks(l.Expired+1, l.End), Tears(l.Log, l.Expired+1, l.End))
	if l.Tail != source.Closed && l.Tail != source.Live {
		missing = append(missing, Tail(l, 0))
	}
	return missing
}

// Tears lists the places between two positions at which a run goes on from a sealed one with no restore. The end of that one may be lost.
func Tears(l source.Log, from, to history.Pos) (missing []source.Missing) {
	for _, seal := range l.Seals {
		if from <= seal && seal < to && slices.Contains(l.Seams, seal+1) {
			missing = append(missing, source.Missing{Range: source.Range{Replica: l.Replica, From: seal + 1}, Reason: source.Gap})
		}
	}
	return missing
}

// AllExpired returns the ranges of some logs if none of their records is kept, or else nothing.
func AllExpired(logs ...source.Log) (missing []source.Missing) {
	for _, l := range logs {
		if l.Expired < l.End {
			return nil
		} else if l.Expired > 0 {
			missing = append(missing, source.Missing{Range: source.Range{Replica: l.Replica, From: 1, To: l.Expired}, Reason: source.Expired})
		}
	}
	return missing
}

// MayHaveHad reports whether a replica may have applied an event that its last cut lacks: before capture began, or in a gap that may have expired since.
func (s *Sequel) MayHaveHad(l *timeline.Log, dot history.Dot) (bool, error) {
	life := s.At(history.Place{Replica: l.Replica, Pos: l.End})
	if life == nil {
		return l.End > 0, nil
	}
	root := life.Root()
	if err := s.ProbeStart(root); err != nil || root.FollowsGap() {
		return true, err
	}
	last, err := life.Last()
	if err != nil {
		return false, err
	} else if isToCome := last.Cut.Reaches(history.Dot{Origin: dot.Origin, Seq: 1}) && !last.Cut.Reaches(dot); isToCome {
		return false, nil
	} else if root.Start != timeline.AfterExpiry {
		return root.Attached, nil
	}
	lacked, err := root.LackedFirsts()
	return err == nil && lacked.Size() > 0, err
}
