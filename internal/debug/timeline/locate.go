package timeline

import "example.com/splitpoint/history"

// sought is a question for Locate, and located its answer.
type (
	sought struct {
		id        history.ID
		mentioned bool
	}
	located struct {
		pos   history.Pos
		found bool
	}
)

// Locate finds where this life first applied an event, or heard of it as a
// parent if mentioned is set. It returns Base if the life began with the event,
// and false if it never did. The hint is a position thought to be near.
func (life *Life) Locate(id history.ID, hint history.Pos, mentioned bool) (history.Pos, bool, error) {
	s := sought{id, mentioned}
	l, err := life.places.Take(s, func() (located, error) { return life.locate(s, hint) })
	return l.pos, l.found, err
}

// ExpectEvent starts what Locate takes, which across a partition is several round trips.
func (life *Life) ExpectEvent(id history.ID, hint history.Pos, mentioned bool) {
	s := sought{id, mentioned}
	life.places.Expect(s, func() (located, error) { return life.locate(s, hint) })
}

// Only a cut can say that a record is the first: a run that is delivered again looks like its original.
func (life *Life) locate(s sought, hint history.Pos) (located, error) {
	dot := life.Log.Room.Origins.Dot(s.id)
	holds := func(cut *history.Cut) bool { return cut.Has(dot) || s.mentioned && cut.Reaches(dot) }
	progress, err := life.Seek(hint, holds)
	if err != nil || holds(progress.Cut) {
		return located{life.Base, err == nil}, err
	}
	for e, err := range life.Log.Scan(progress.Pos+1, life.End) {
		if err != nil {
			return located{}, err
		}
		if e.Kind == history.Event && progress.Cut.Apply(e.Dot, e.ParentDots) && holds(progress.Cut) {
			return located{e.Pos, true}, nil
		}
	}
	return located{}, nil
}
