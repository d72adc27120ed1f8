package facts

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// RequirePlaced refuses to say that replicas are equal where a gap leaves nothing to say which events one has.
func (f *Facts) RequirePlaced() error {
	for _, e := range f.Extent.Ends {
		root := e.Life.Root()
		if !root.FollowsGap() {
			continue
		}
		// One that is out of use hides only what lies in the range.
		if before, err := f.BeforeRange(e.Place()); err != nil {
			return err
		} else if e.InUse || !before && e.Pos > e.Life.Base {
			return RefuseAfterGap(root)
		}
	}
	return f.RequireMatches()
}

// RefuseAfterGap returns the doubt over a lineage that has had no cut since a gap.
func RefuseAfterGap(root *lineage.Life) *ruling.Doubt {
	lacking := root.Log.Lacks(root.Base, root.Base)
	return &ruling.Doubt{Reason: source.Gravest(lacking).Reason, Missing: lacking, Detail: fmt.Sprintf(
		"after a gap nothing says which events replica %q has, until a restore or a check with a cut", root.Begins.Replica)}
}

// RequireMatches refuses unless matches lead from each lineage in use to each other. Two have none while one lacks events that the other has lost.
func (f *Facts) RequireMatches() error {
	if !slices.ContainsFunc(f.InUse, func(e *End) bool { return e.Lost != nil }) {
		return nil
	}
	if err := f.LearnCuts(f.InUse); err != nil {
		return err
	}
	all := history.NewCut(f.Origins)
	for _, e := range f.InUse {
		all = all.Union(e.Cut)
	}
	for _, e := range f.InUse {
		for i, asked := 0, e.Cut.Filled(); e.Lost != nil && !asked.Contains(all); i++ {
			if donor := f.InUse[i]; !asked.Contains(donor.Cut) {
				if err := f.refuseOrphans(e, donor); err != nil {
					return err
				}
				asked = asked.Union(donor.Cut)
			}
		}
	}
	written := slices.DeleteFunc(slices.Clone(f.InUse), func(e *End) bool { return Unwritten(e.Place()) })
	if len(written) == 0 {
		return nil
	} else if staying := slices.DeleteFunc(slices.Clone(written), f.hasOutlivedItsEvents); len(staying) >= 2 {
		written = staying
	}
	tied, rest := slices.Clone(written[:1]), slices.Clone(written[1:])
	for i := 0; i < len(tied); i++ {
		rest = slices.DeleteFunc(rest, func(e *End) bool {
			matched := e.Matches(tied[i])
			if matched {
				tied = append(tied, e)
			}
			return matched
		})
	}
	if len(rest) == 0 {
		return nil
	}
	return f.BlameRetention(&ruling.Doubt{Reason: source.Earlier, Detail: fmt.Sprintf(
		"one of replicas %q and %q lacks events that the other applied before its records begin", tied[0].Life.Begins.Replica, rest[0].Life.Begins.Replica)})
}

// hasOutlivedItsEvents reports whether a lineage needs no match, since its replica has left and wasn't asked for.
func (f *Facts) hasOutlivedItsEvents(e *End) bool {
	return len(f.Replicas)+len(f.States) == 0 && roster.HasOutlivedItsEvents(e.Life.Log)
}

// Matches reports whether each of two lineages has the events that the other has lost.
func (e *End) Matches(other *End) bool {
	reaches := func(x, y *End) bool { return y.Lost == nil || x.Cut != nil && x.Cut.Filled().Contains(y.Lost) }
	return reaches(e, other) && reaches(other, e)
}

// refuseOrphans refuses if a donor's records show that a lineage lacks a parent of an event which it has lost.
// A cut doesn't say what its events descend from, so that skip would pass for being behind.
func (f *Facts) refuseOrphans(e, donor *End) error {
	lacking := donor.Cut.Without(e.Cut.Filled())
	if lacking.Size() == 0 {
		return nil
	}
	first, err := firstOf(donor, lacking)
	if err != nil {
		return err
	}
	if first == nil && donor.Lost == nil { // the sweeper has compared them on records that are gone
		return f.BlameRetention(&ruling.Doubt{Reason: source.Earlier, Detail: fmt.Sprintf("replica %q lacks events whose records have expired", e.Life.Begins.Replica)})
	}
	from := donor.Life.Root().Begins
	if first != nil {
		from = history.Place{Replica: first.Log.Replica, Pos: first.Pos - 1}
	}
	applied, err := f.Extent.CutAt(from.Replica, from.Pos)
	if err != nil {
		return err
	}
	ahead := e.Lost.Intersect(donor.Cut).Without(applied)
	left := ahead.Size()
	for record, err := range f.Extent.Between(from, donor.Place()) {
		if err != nil || left == 0 {
			return err
		}
		if record.Kind != history.Event || !ahead.Has(record.Dot) || applied.Has(record.Dot) {
			continue
		}
		if i := slices.IndexFunc(record.ParentDots, lacking.Has); i >= 0 {
			return f.BlameRetention(&ruling.Doubt{Reason: source.Earlier, Detail: fmt.Sprintf(
				"replica %q had gone on without event %q before its records begin", e.Life.Begins.Replica, f.Origins.ID(record.ParentDots[i]))})
		}
		applied.Add(record.Dot)
		left--
	}
	return nil
}

// BlameRetention turns a refusal for what came before the range into one for what has expired, if that is where the range begins.
// It blames a gap if a lineage rests on a snapshot whose log was never captured, and says where an unheard run may have the events.
func (f *Facts) BlameRetention(doubt *ruling.Doubt) *ruling.Doubt {
	r := *doubt
	for _, e := range f.InUse {
		from := e.Life.Root().Awaits
		_, err := f.Extent.Log(from.Replica)
		neverCaptured := err != nil && from.Pos > 0
		if neverCaptured && f.Since.IsZero() && f.Extent.Intact() && r.Reason == source.Earlier {
			r.Reason, r.Missing = source.Gap, []source.Missing{{Range: source.Range{Replica: from.Replica, From: 1, To: from.Pos}, Reason: source.Gap}}
		}
	}
	for _, l := range f.Extent.Logs {
		if l.Expired > 0 && f.Since.IsZero() {
			r.Missing = append(slices.Clip(r.Missing), l.Lacks(1, 1)[0])
		}
	}
	if f.Since.IsZero() && slices.ContainsFunc(f.Extent.Room.Logs, func(l *timeline.Log) bool { return l.Expired > 0 }) {
		r.Reason = source.Expired
	}
	for _, e := range f.InUse {
		if root := e.Life.Root(); r.Reason == source.Earlier && e.Lost != nil && slices.Contains(root.Log.Unproved, root.Base) {
			r.AtUnprovedSeam, r.UnprovedStart = true, root.Begins
		}
	}
	return &r
}
