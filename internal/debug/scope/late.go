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

// Applies returns those of some events that a life applies, or its replica does after a restore or a move that didn't bring them.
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

// AppliesClaimed returns those of some holes that a life's replica applies after a restart or a move whose cut
// claims them, as a plain version vector does. Only the records can tell, so it may read the rest of the log.
func AppliesClaimed(life *lineage.Life, holes *history.Cut) (*history.Cut, error) {
	late := history.NewCut(holes.Origins())
	for lives := []*lineage.Life{life}; len(lives) > 0 && !late.Contains(holes); lives = lives[1:] {
		life := lives[0]
		for _, next := range onward(life) {
			if next.Source == life && next.From.Pos == life.End && (next.Sure || next.Restarts()) {
				lives = append(lives, next)
			}
		}
		first, err := life.First()
		if err != nil {
			return nil, err
		}
		claimed := first.Cut.Intersect(holes).Without(late)
		left := claimed.Size()
		if left == 0 || life.Source == nil {
			continue
		}
		for e, err := range life.Log.Scan(life.Base+1, life.End) {
			if err != nil {
				return nil, err
			} else if e.Kind == history.Event && claimed.Has(e.Dot) && late.Add(e.Dot) {
				if left--; left == 0 {
					break
				}
			}
		}
	}
	return late, nil
}

func applies(life *lineage.Life, holes *history.Cut, onward func(*lineage.Life) ([]*lineage.Life, error)) (*history.Cut, error) {
	type stage struct {
		*lineage.Life
		holes *history.Cut // that it still lacked before
	}
	late, seen := history.NewCut(holes.Origins()), map[*lineage.Life]bool{}
	for stages := []stage{{life, holes}}; len(stages) > 0 && !late.Contains(holes); stages = stages[1:] {
		s := stages[0]
		if seen[s.Life] || s.holes.Size() == 0 {
			continue
		}
		seen[s.Life] = true
		first, err := s.First()
		if err != nil {
			return nil, err
		}
		last, err := s.Last()
		if err != nil {
			return nil, err
		}
		next, err := onward(s.Life)
		if err != nil {
			return nil, err
		}
		late = late.Union(last.Cut.Without(first.Cut).Intersect(s.holes))
		for _, life := range next {
			stages = append(stages, stage{life, s.holes.Without(last.Cut)})
		}
	}
	return late, nil
}

// onward returns the lives in which a life's replica goes on after its last record, under any name.
func onward(life *lineage.Life) []*lineage.Life {
	if restart := life.Restart(); restart != nil {
		return []*lineage.Life{restart}
	} else if !life.Replaced && (life.End < life.Log.End || life.Log.Tail == source.Live) {
		return nil
	}
	lives := slices.DeleteFunc(slices.Clone(life.Copies), func(next *lineage.Life) bool { return next.From.Pos < life.End })
	if next := life.Next(); next != nil {
		lives = append(lives, next)
	}
	return lives
}

// MayHold returns a missing range in which a life's replica may have gone on to apply an event that its records never do, or nothing.
func MayHold(forest *lineage.Forest, life *lineage.Life, dot history.Dot) ([]source.Missing, error) {
	seen := map[*lineage.Life]bool{}
	for lives := []*lineage.Life{life}; len(lives) > 0; lives = lives[1:] {
		life, l := lives[0], lives[0].Log
		if begun, err := life.First(); err != nil {
			return nil, err
		} else if seen[life] || len(seen) > 0 && begun.Cut.Has(dot) { // a snapshot brought it
			continue
		}
		seen[life], lives = true, append(lives, onward(life)...)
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
