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
	return applies(life, holes, func(life *lineage.Life) ([]*lineage.Life, error) { return onward(life), nil })
}

// AppliesPastGaps is Applies, but takes a log to have gone on through its gaps with no restore.
func AppliesPastGaps(forest *lineage.Forest, life *lineage.Life, holes *history.Cut) (*history.Cut, error) {
	recorded := history.NewCut(holes.Origins())
	late, err := applies(life, holes, func(life *lineage.Life) ([]*lineage.Life, error) {
		own := forest.Of(life.Begins.Replica)
		own = own[slices.Index(own, forest.At(life.Begins))+1:]
		if len(own) == 0 {
			return onward(life), nil
		} else if own[0].Start != timeline.Restored {
			return own[:1], nil
		} else if stated, err := life.Log.At(own[0].Base); err != nil || stated.Kind != history.Check {
			return onward(life), err
		}
		// The check's cut may claim an event that has yet to come, so only the records can tell.
		for e, err := range life.Log.Scan(own[0].Base+1, own[0].End) {
			if err != nil {
				return nil, err
			} else if e.Kind == history.Event && holes.Has(e.Dot) {
				recorded.Add(e.Dot)
			}
		}
		return own[:1], nil
	})
	if err != nil {
		return nil, err
	}
	return late.Union(recorded), nil
}

func applies(life *lineage.Life, holes *history.Cut, onward func(*lineage.Life) ([]*lineage.Life, error)) (*history.Cut, error) {
	late := history.NewCut(holes.Origins())
	for lives := []*lineage.Life{life}; len(lives) > 0 && !late.Contains(holes); lives = lives[1:] {
		first, err := lives[0].First()
		if err != nil {
			return nil, err
		}
		last, err := lives[0].Last()
		if err != nil {
			return nil, err
		}
		next, err := onward(lives[0])
		if err != nil {
			return nil, err
		}
		late, lives = late.Union(last.Cut.Without(first.Cut).Intersect(holes)), append(lives, next...)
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
