package scope

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// No reader says that something didn't happen across a place where it may have, with no record.

// Unknowns lists where a replica may have done what its log doesn't show, from the first position that is kept.
func Unknowns(l *timeline.Log) []source.Missing {
	missing := slices.Concat(l.Lacks(l.Expired+1, l.End), Tears(l.Log, l.Expired+1, l.End))
	for _, m := range UndoneRuns(l.Log) {
		if m.From > l.Expired && !slices.Contains(missing, m) {
			missing = append(missing, m)
		}
	}
	if l.Tail != source.Closed && l.Tail != source.Live {
		missing = append(missing, Tail(l, 0))
	}
	return missing
}

// Tears lists the places between two positions at which a run goes on with no restore from what may be lost: the
// end of a sealed run, or a run that no node has heard of. The log must come from View.ProvedHead.
func Tears(l source.Log, from, to history.Pos) (missing []source.Missing) {
	for _, seam := range l.Seams {
		if from < seam && seam <= to {
			missing = slices.Concat(missing, SealedEnds(l, seam-1, seam), unheardAt(l, seam))
		}
	}
	return Sort(missing)
}

// unheardAt returns the place before a position, if a run that no node has heard of may lie there.
// A seal is an operator's word that its recorder held none, so that gets only a note.
func unheardAt(l source.Log, pos history.Pos) []source.Missing {
	place := source.Range{Replica: l.Replica, From: pos}
	switch lost := slices.IndexFunc(l.WrittenOff, func(w source.WriteOff) bool { return w.Pos == pos && w.Restored }); {
	case lost >= 0:
		return []source.Missing{{Range: place, Reason: l.WrittenOff[lost].Reason()}}
	case slices.Contains(l.Unproved, pos):
		return []source.Missing{{Range: place, Reason: source.Unflushed}}
	}
	return nil
}

// SealedEnds lists what may have followed those of a log's sealed runs that end from one position on, and before another.
func SealedEnds(l source.Log, from, before history.Pos) (missing []source.Missing) {
	seals := l.Seals
	if l.Tail == source.Sealed {
		seals = append(slices.Clip(seals), l.End)
	}
	for _, seal := range seals {
		if from <= seal && seal < before {
			missing = append(missing, source.Missing{Range: source.Range{Replica: l.Replica, From: seal + 1}, Reason: source.Gap})
		}
	}
	return missing
}

// UndoneRuns lists the places after a log's start at which a restore of all nodes may have lost a run.
func UndoneRuns(l source.Log) (missing []source.Missing) {
	for _, w := range l.WrittenOff {
		if w.Restored && w.Pos > 1 {
			missing = append(missing, unheardAt(l, w.Pos)...)
		}
	}
	return missing
}

// ProvedHead is Head for a reader that calls no roll of its own. Nothing in it is Unproved merely since some recorder has yet to be asked.
func (v *View) ProvedHead(ctx context.Context) (source.Head, error) {
	head, err := v.Head(ctx)
	caller, can := v.src.(source.RollCaller)
	if err != nil || !can || !slices.ContainsFunc(head.Logs, func(l source.Log) bool { return len(l.Unproved) > 0 }) {
		return head, err
	}
	silent := source.Glance(ctx, caller, v.room, source.Now)
	if head, err = v.Head(ctx); silent == nil {
		head.Logs = slices.Clone(head.Logs)
		for i := range head.Logs {
			head.Logs[i].Unproved = nil
		}
	}
	return head, err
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
