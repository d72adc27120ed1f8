package verdict

import (
	"cmp"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/analysis"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/pass"
)

// What makes a range odd (examine_shortcuts.go) mostly has a date: a check that was still sound, or a snapshot's cut.
// The range before that is plain, so its marks stand, and only the rest needs the full pass.

// mostOddPlaces bounds the reads that it takes to find that date.
const mostOddPlaces = 64

// findInWholeTail is findFully from a mark before all that is odd in some findings. It returns nil if there is no such mark,
// if the rest is too long, or if the new findings reach further back.
func (in *inquiry) findInWholeTail(f *analysis.Analysis) (*analysis.Analysis, error) {
	plain := plainPast(f.Set)
	if plain == nil || in.book.Head == nil || plain.Size() <= firstRoot(f.Extent).Size {
		return nil, nil
	}
	defer func(trust uint64) { in.way, in.trust = byShortCuts, trust }(in.trust)
	in.way, in.trust = byWholeTail, min(in.trust, plain.Size())
	isLateGuess := func(link lineage.Link) bool { return link.Size >= plain.Size() && (link.Inferred || !link.Sure) }
	in.book.Links = slices.DeleteFunc(slices.Clone(in.book.Links), isLateGuess)
	tail, err := in.findAnew()
	if errors.Is(err, pass.ErrTooLong) {
		return nil, nil
	} else if err != nil || oddity(tail.Set) == "" {
		return tail, err
	}
	if again := plainPast(tail.Set); endedNoneSince(tail.Set, again) && again.Size() >= plain.Size() {
		return tail, nil
	}
	return nil, nil
}

// endedNoneSince reports whether each lane that was ended early had less than some events, and so has no part in what came after them.
func endedNoneSince(f *finding.Set, events *history.Cut) bool {
	return events != nil && events.Contains(f.Retired) && !f.Retired.Contains(events)
}

// firstRoot returns the start with the fewest events among the compared lineages'.
func firstRoot(x *facts.Extent) *lineage.Life {
	return slices.MinFunc(x.Ends, func(a, b *facts.End) int { return cmp.Compare(a.Life.Root().Size, b.Life.Root().Size) }).Life.Root()
}

// hasOddLoad reports whether some split shows at a restore whose source is a guess.
func hasOddLoad(f *finding.Set) bool {
	return slices.ContainsFunc(f.Incidents, func(i *judge.Incident) bool {
		return slices.ContainsFunc(i.Splits, func(s *judge.Split) bool { return showsAtAGuess(f.Extent, s) })
	})
}

func showsAtAGuess(x *facts.Extent, split *judge.Split) bool {
	return split.Kind == judge.Drift && x.IsRestore(split.Shown()) && x.At(split.Shown()).Untraced()
}

// plainPast returns events that precede each odd start and each split that isn't local. It is nil if there is none of those, or one has no date.
func plainPast(f *finding.Set) (past *history.Cut) {
	x := f.Extent
	if len(x.Ends) == 0 {
		return nil
	}
	places, first, isApart := map[history.Place]bool{}, firstRoot(x), startsApart(x) || x.OddStart() != ""
	for _, life := range x.Lives {
		switch {
		case !life.Needed:
		case life.Attached, life.Source == nil && life.FollowsGap():
			return nil
		case life.Contested, isApart && life.Source == nil && life != first:
			places[life.Begins] = true
		}
	}
	for _, incident := range f.Incidents {
		for _, split := range incident.Splits {
			if oddSplit(f, split) == "" {
				continue
			}
			sound, dated := lastSound(x, split, incident)
			if !dated {
				return nil
			}
			for _, at := range sound {
				places[at] = true
			}
		}
	}
	for at := range places {
		if x.At(at) == nil || len(places) > mostOddPlaces {
			return nil
		}
		cut, err := x.CutAt(at.Replica, at.Pos)
		if err != nil { // the full pass meets it again
			return nil
		}
		past = cut.Intersect(cmp.Or(past, cut))
	}
	return past
}

// lastSound returns the last records by which a split that isn't local had yet to come. One between two starts is as old as the later start.
func lastSound(x *facts.Extent, split *judge.Split, incident *judge.Incident) (_ []history.Place, dated bool) {
	shown := split.Shown()
	switch {
	case split.Kind == judge.OwnDrift:
		return split.Agreed[:], true
	case split.Kind != judge.Drift:
		ours, theirs := x.At(incident.Sides[0]), x.At(incident.Sides[1])
		return nil, split.Kind == judge.Earlier && ours != nil && theirs != nil && ours.Root() != theirs.Root() && startsApart(x)
	case showsAtAGuess(x, split):
		return []history.Place{shown, cmp.Or(x.At(shown).From, shown)}, true
	case x.IsRestore(shown) && x.At(shown).From.Replica != shown.Replica:
		return []history.Place{x.At(shown).From}, true
	}
	return []history.Place{{Replica: shown.Replica, Pos: split.Since[split.Side]}}, true
}
