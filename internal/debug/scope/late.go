package scope

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A range may end between an event and its parent. Only what follows says whether the parent was skipped, or came late.

// Late returns the events that a life has heard of at a position and only applies afterwards.
func Late(life *lineage.Life, pos history.Pos) (*history.Cut, error) {
	at, err := life.Log.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	return Applies(life, at.Cut.Filled().Without(at.Cut))
}

// Applies returns those of some events that a life applies, or its replica does after a restart or a move.
func Applies(life *lineage.Life, holes *history.Cut) (*history.Cut, error) {
	late := history.NewCut(holes.Origins())
	for lives := []*lineage.Life{life}; len(lives) > 0 && !late.Contains(holes); lives = append(lives[1:], onward(lives[0])...) {
		first, err := lives[0].First()
		if err != nil {
			return nil, err
		}
		last, err := lives[0].Last()
		if err != nil {
			return nil, err
		}
		late = late.Union(last.Cut.Without(first.Cut).Intersect(holes))
	}
	return late, nil
}

// onward returns the lives in which a life's replica goes on from its last record, under any name.
func onward(life *lineage.Life) []*lineage.Life {
	if restart := life.Restart(); restart != nil {
		return []*lineage.Life{restart}
	} else if !life.Replaced && (life.End < life.Log.End || life.Log.Tail == source.Live) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(life.Copies), func(next *lineage.Life) bool { return next.From.Pos < life.End })
}

// MayHold returns a missing range in which a life's replica may have gone on to apply an event that its records never do, or nothing.
func MayHold(forest *lineage.Forest, life *lineage.Life, dot history.Dot) ([]source.Missing, error) {
	for lives := []*lineage.Life{life}; len(lives) > 0; lives = append(lives[1:], onward(lives[0])...) {
		life, l := lives[0], lives[0].Log
		if life.End == l.End && (l.Tail == source.Silent || l.Tail == source.Unreachable) {
			return []source.Missing{Tail(l, 0)}, nil
		}
		gap := l.Lacks(life.End+1, life.End+1)
		if len(gap) == 0 || life.Replaced {
			continue
		}
		// A check after the gap may show that the event still hadn't come.
		own := forest.Of(l.Replica)
		own = own[slices.Index(own, forest.At(life.Begins))+1:]
		i := slices.IndexFunc(own, func(next *lineage.Life) bool { return next.Start == timeline.Restored })
		if i < 0 {
			return gap, nil
		}
		stated, err := l.At(own[i].Base)
		if err != nil {
			return nil, err
		}
		first, err := own[i].First()
		if err != nil {
			return nil, err
		}
		last, err := own[i].Last()
		if err != nil || stated.Kind != history.Check || !first.Cut.Reaches(dot) || last.Cut.Has(dot) {
			return gap, err
		}
		lives = append(lives, own[i])
	}
	return nil, nil
}
