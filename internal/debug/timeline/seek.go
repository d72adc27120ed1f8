package timeline

import "example.com/splitpoint/history"

// search is the state of a Seek, which gallops away from its hint and then bisects.
type search struct {
	low, high history.Pos // what is left to search
	pos       history.Pos // the next probe
	stride    history.Pos // in checkpoints, which lie at multiples of their spacing
}

// before goes on from a probe whose checkpoint, at found, had passed the point.
func (s search) before(found, spacing history.Pos) search {
	s.high = found - 1
	return s.probing(max(s.high-min(s.stride*spacing, s.high), (s.low+s.high+1)/2))
}

// after goes on from a probe whose checkpoint had not.
func (s search) after(spacing history.Pos) search {
	s.low = s.pos + 1
	return s.probing((min(s.pos+s.stride*spacing, (s.low+s.high)/2)/spacing + 1) * spacing)
}

func (s search) probing(pos history.Pos) search {
	s.pos, s.stride = min(pos, s.high), min(4*s.stride+1, s.high)
	return s
}

// Seek returns the last checkpoint whose cut has not yet passed some point, or
// else the life's first progress. It searches outward from hint, so a good
// hint makes its cost independent of the log's length.
func (life *Life) Seek(hint history.Pos, passed func(*history.Cut) bool) (*history.Progress, error) {
	var best *history.Progress
	s := search{low: life.Base + 1, high: life.End}
	if s.pos = min(max(hint, s.low), s.high); s.low <= s.high {
		life.Log.approach(s.pos, min(s.pos+nearby, s.high))
	}
	for s.low <= s.high {
		if s.stride > 1 {
			life.Log.lookAhead(s)
		}
		progress, through, err := life.Log.checkpointed(s.pos)
		if err != nil {
			return nil, err
		}
		spacing, inLife := history.Pos(progress.Spacing(history.DefaultInterval)), progress.Pos >= s.low
		if inLife && passed(progress.Cut) {
			s = s.before(progress.Pos, spacing)
		} else {
			if inLife {
				best = progress
			}
			if inLife && s.stride == 0 && life.passesBy(best, min(s.pos+nearby, through, s.high), passed) {
				return best, nil
			}
			s = s.after(spacing)
		}
		if best != nil && s.high-best.Pos < spacing {
			break
		}
	}
	if best != nil {
		life.Log.approach(best.Pos, min(best.Pos+scanRead, s.high)) // the caller is about to scan from here
		return best, nil
	}
	first, err := life.First()
	if err != nil {
		return nil, err
	}
	return life.Log.Advance(first, first.Pos)
}

// Guess returns a hint for Seek: where an event would lie if its origin had written steadily from the life's start to its last cut.
func (life *Life) Guess(dot history.Dot, last *history.Cut) history.Pos {
	if life.Start != Born || dot.Seq == 0 || !last.Reaches(dot) {
		return life.Base
	}
	share := float64(dot.Seq-1) / float64(last.Top(dot.Origin))
	return life.Base + history.Pos(share*float64(life.End-life.Base))
}

// lookAhead starts both probes that may follow the next, which halves the round trips of a long search.
func (l *Log) lookAhead(s search) {
	first, last := l.Room.between(s.pos)
	if spacing := last + 1 - first; first >= s.low {
		for _, next := range []search{s.before(first, spacing), s.after(spacing)} {
			if next.low <= next.high {
				go l.Checkpoint(next.pos) //nolint:errcheck // whoever needs it is told
			}
		}
	}
}

// passesBy reports whether the life's cut has passed some point by a position, from an earlier progress.
// The records are at hand, and the next checkpoint would take another round trip.
func (life *Life) passesBy(from *history.Progress, pos history.Pos, passed func(*history.Cut) bool) bool {
	cut := from.Cut.Clone()
	for e, err := range life.Log.short(from.Pos+1, pos) {
		if err != nil {
			return false
		} else if e.Kind == history.Event {
			cut.Apply(e.Dot, e.ParentDots)
		}
	}
	return passed(cut)
}
