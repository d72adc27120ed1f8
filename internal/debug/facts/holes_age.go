package facts

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file puts the pass's holes to the measures of package scope, unless a sweeper has seen them last.

// Youth returns how much of HoleGrace a hole isn't known to have lasted, by its own log or on a sweeper's word. No two clocks are compared.
func (f *Facts) Youth(l Lack) (time.Duration, error) {
	if f.hasLasted(l) {
		return 0, nil
	}
	shown, err := f.Retained(l.Shown)
	if shown == nil {
		return 0, err
	}
	lasted, err := scope.ProvedAge(shown, shown.Log.End)
	return HoleGrace - lasted, err
}

// hasLasted reports whether a sweeper saw a hole outlast its grace.
func (f *Facts) hasLasted(l Lack) bool {
	if f.lasted == nil {
		f.lasted = map[string]history.Pos{}
		for _, h := range f.ListedHoles() {
			if h.Lasted {
				f.lasted[h.At.Replica] = max(f.lasted[h.At.Replica], h.At.Pos)
			}
		}
	}
	return l.Shown.Pos <= f.lasted[l.Shown.Replica]
}

// ageOfLastLife returns how long a log is proved to have gone on from its last restore, up to the grace.
func ageOfLastLife(log *timeline.Log) (time.Duration, error) {
	from := slices.Max(append([]history.Pos{log.Expired + 1}, log.Restores...))
	if from >= log.End {
		return 0, nil
	}
	first, err := log.At(from)
	if err != nil {
		return 0, err
	}
	return scope.ProvedAge(first, log.End)
}

// SealedYoung reports whether a life ends at a seal, before its own records or a sweeper had seen a hole last.
func (f *Facts) SealedYoung(life *lineage.Life, l Lack) (bool, error) {
	if !slices.Contains(life.Log.Seals, life.End) {
		return false, nil
	}
	// A later hole that has lasted speaks for this one, unless it lies past the seal.
	speaksForIt := func(h Hole) bool {
		return h.Lasted && h.At.Replica == l.Shown.Replica && h.At.Pos >= l.Shown.Pos && life.Through(life.End, h.At)
	}
	if slices.ContainsFunc(f.ListedHoles(), speaksForIt) {
		return false, nil
	}
	shown, err := f.Retained(l.Shown)
	if shown == nil {
		return false, err
	}
	if shown.Log != life.Log { // it inherited the hole, and two clocks are never compared
		if shown, err = life.Log.At(life.Base); err != nil {
			return false, err
		}
	}
	lasted, err := scope.ProvedAge(shown, life.End)
	return err == nil && lasted < HoleGrace, err
}

// SeemsToLastThrough reports whether a hole's record and a later one of its log are a grace apart, by their own times.
func (f *Facts) SeemsToLastThrough(shown history.Place, later history.Pos) (bool, error) {
	first, err := f.Retained(shown)
	if first == nil {
		return false, err
	}
	last, err := first.Log.At(later)
	return err == nil && scope.SeemsAGraceApart(first, last), err
}

// ReplacedWithAnOldHole returns a life on a skip's side that another state has replaced, when its lineage seemed to have had the hole for its grace, or nil.
func (f *Facts) ReplacedWithAnOldHole(skip *judge.Split, incident *judge.Incident) (*lineage.Life, error) {
	dot := f.Origins.Dot(skip.ID)
	for _, e := range f.holders(incident, skip.Side) {
		if cut, err := f.CutOf(e); err != nil {
			return nil, err
		} else if cut.Has(dot) {
			continue
		}
		if before, err := f.BeforeRange(e.Place()); err != nil {
			return nil, err
		} else if before {
			continue
		}
		replaced, err := f.Sequel().ReplacedWithout(e.Life, dot)
		if err != nil {
			return nil, err
		}
		for _, life := range replaced {
			if shown := skip.Shown(); e.Life.Through(e.Pos, shown) && !life.Through(life.End, shown) {
				continue // its lineage left before the hole
			} else if lasted, err := scope.SeemsToLast(shown, life); lasted || err != nil {
				return life, err
			}
		}
	}
	return nil, nil
}
