package examine

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
)

// Probe is both sides' state hashes at one constructed cut.
type Probe struct {
	Cut    *history.Cut
	Hashes [2]history.StateHash
	Sure   bool
}

// Differs reports whether the probe shows a difference, or can't rule one out.
func (p Probe) Differs() bool { return !p.Sure || p.Hashes[0] != p.Hashes[1] }

// End returns the cut at which the stretch ends: the events in range that both sides have.
func (s *Stretch) End() (*history.Cut, error) {
	var last [2]*history.Progress
	err := bothSides(func(side int) (err error) {
		last[side], err = s.Lives[side].Last()
		return err
	})
	if err != nil {
		return nil, err
	}
	cut := last[0].Cut.Intersect(last[1].Cut)
	if s.Limit != nil {
		cut = cut.Intersect(s.Limit)
	}
	return cut, nil
}

// ProbeEnd compares the sides at the end of the stretch, working from a place near it if one is given.
func (s *Stretch) ProbeEnd(near *Place) (Probe, error) {
	cut, err := s.End()
	if err != nil {
		return Probe{}, err
	}
	// Left out, a skipped event would hide its split, and have the other side read everything after it.
	return s.probe(cut.Filled(), near, true)
}

func (s *Stretch) probe(cut *history.Cut, near *Place, final bool) (Probe, error) {
	var at [2]replay.AtCut
	err := bothSides(func(side int) (err error) {
		if life := s.Lives[side]; near != nil {
			at[side], err = s.Replayer.HashFrom(life, near.Progress[side], cut)
		} else {
			at[side], err = s.Replayer.HashAt(life, cut, min(life.End, s.Stop[side]))
		}
		if err == nil && final {
			err = s.addTrailing(side, cut, &at[side])
		}
		return err
	})
	return Probe{Cut: cut, Hashes: [2]history.StateHash{at[0].Hash, at[1].Hash}, Sure: at[0].Sure && at[1].Sure}, err
}

// addTrailing takes in the repeats that follow a side's last event, as the final window does.
func (s *Stretch) addTrailing(side int, cut *history.Cut, at *replay.AtCut) error {
	life := s.Lives[side]
	for e, err := range life.Log.Scan(at.Pos+1, min(life.End, s.Stop[side])) {
		if err != nil || e.Kind == history.Event && !cut.Has(e.Dot) {
			return err
		}
		if e.Kind == history.Event || len(at.Keys) == 0 && at.State != nil {
			at.Follow(e)
		}
	}
	return nil
}

// Bisect narrows a stretch whose sides are equal at from, and differ at end, to
// about one window. It returns that window's first place and last cut, and the
// probes that it made. A difference that comes and goes is not monotone, so
// this finds a split that lasts for a time, and not always the earliest.
func (s *Stretch) Bisect(from Place, end Probe) (Place, *history.Cut, []Probe, error) {
	var probes []Probe
	unequal, unequalPos := end.Cut, min(s.Lives[0].End, s.Stop[0])
	for high := unequalPos; high > from.From[0]+s.Window; {
		middle := from.From[0] + (high-from.From[0])/2
		place, found, err := s.boundaryAfter(middle, unequal)
		if err != nil {
			return Place{}, nil, nil, err
		}
		if high = middle; !found || place.From[0] >= unequalPos {
			continue // a partition, or the end: step around it
		}
		probe, err := s.probe(place.Cut(), &place, false)
		if err != nil {
			return Place{}, nil, nil, err
		}
		if probes = append(probes, probe); probe.Differs() {
			unequal, unequalPos = probe.Cut, place.From[0]
		} else {
			from, high = place, unequalPos
		}
	}
	return from, unequal, probes, nil
}

// boundaryAfter finds the first boundary past a position on side 0, and inside a cut. It replays nothing.
func (s *Stretch) boundaryAfter(pos history.Pos, within *history.Cut) (Place, bool, error) {
	first, err := s.Lives[0].Log.ProgressAt(pos)
	if err != nil || !within.Contains(first.Cut) {
		return Place{}, false, err
	}
	start, err := s.placeNear(first)
	if err != nil {
		return Place{}, false, err
	}
	limited := *s
	limited.Limit = within.Filled()
	a, err := newAligner(&limited, start)
	if err != nil {
		return Place{}, false, err
	}
	a.scouting = true
	w, err := a.next()
	if err != nil || w.Final {
		return Place{}, false, err
	}
	place, err := s.PlaceAt(start, w.To)
	return place, true, err
}

// placeNear returns a place from which an aligner finds the first boundary past side 0's progress.
func (s *Stretch) placeNear(first *history.Progress) (Place, error) {
	cut := first.Cut.Filled()
	other, err := s.Lives[1].Seek(first.Pos, func(c *history.Cut) bool { return !cut.Contains(c) })
	if err != nil {
		return Place{}, err
	}
	return Place{Boundary: Boundary{From: [2]history.Pos{first.Pos, other.Pos}}, Progress: [2]*history.Progress{first, other}, Opening: true}, nil
}
