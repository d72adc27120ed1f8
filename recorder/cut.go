package recorder

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/send/pump"
)

// Hole is some of an origin's events, from First to Last inclusive, that a state lacks.
type Hole struct {
	Origin      string
	First, Last uint64
}

func (s *State) givesCut() bool { return s.Cut != nil || len(s.Except) > 0 }

// encodeCut returns Cut without Except.
func (s *State) encodeCut() ([]byte, error) {
	cut := history.NewCut(new(history.Origins))
	for origin, seq := range s.Cut {
		cut.AddThrough(cut.Origins().Dot(history.ID{Origin: origin, Seq: seq}))
	}
	if len(s.Except) == 0 {
		return cut.Bytes(), nil
	}
	if s.Cut == nil {
		return nil, pump.Invalid("its Except needs a Cut")
	}
	for _, h := range s.Except {
		if h.First < 1 || h.First > h.Last || !pump.ValidID(history.ID{Origin: h.Origin, Seq: h.Last}) {
			return nil, pump.Invalid("its Except has %.80q from %d to %d: want an origin in UTF-8, and 1 <= First <= Last", h.Origin, h.First, h.Last)
		}
	}
	return cut.Without(unite(cut.Origins(), s.Except)).Bytes(), nil
}

// unite returns the events of one or more holes. It halves them, since each union copies both its sides.
func unite(origins *history.Origins, holes []Hole) *history.Cut {
	if half := len(holes) / 2; half > 0 {
		return unite(origins, holes[:half]).Union(unite(origins, holes[half:]))
	}
	h, through, before := holes[0], history.NewCut(origins), history.NewCut(origins)
	through.AddThrough(origins.Dot(history.ID{Origin: h.Origin, Seq: h.Last}))
	before.AddThrough(origins.Dot(history.ID{Origin: h.Origin, Seq: h.First - 1}))
	return through.Without(before)
}
