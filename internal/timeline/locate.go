package timeline

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/wait"
)

// sought is a question for Locate.
type sought struct {
	id        history.ID
	mentioned bool
}

type located struct {
	pos   history.Pos
	found bool
}

// Locate finds where this life first applied an event, or heard of it as a
// parent if mentioned is set. It returns Base if the life began with the event,
// and false if it never did. The hint is a position thought to be near.
func (life *Life) Locate(id history.ID, hint history.Pos, mentioned bool) (history.Pos, bool, error) {
	search, begun := life.sought.Load(sought{id, mentioned})
	if !begun {
		return life.locate(id, hint, mentioned)
	}
	l, err := search.(func() (located, error))()
	return l.pos, l.found, err
}

// ExpectEvent starts what Locate takes, which across a partition is several round trips.
func (life *Life) ExpectEvent(id history.ID, hint history.Pos, mentioned bool) {
	search := wait.Once(func() (l located, err error) {
		l.pos, l.found, err = life.locate(id, hint, mentioned)
		return l, err
	})
	if _, begun := life.sought.LoadOrStore(sought{id, mentioned}, search); !begun {
		go search() //nolint:errcheck // whoever needs it is told
	}
}

// locate goes by cuts. Only a cut can say that a record is the first: a run that is delivered again looks like its original.
func (life *Life) locate(id history.ID, hint history.Pos, mentioned bool) (history.Pos, bool, error) {
	dot := life.Log.Room.Origins.Dot(id)
	holds := func(cut *history.Cut) bool { return cut.Has(dot) || mentioned && cut.Reaches(dot) }
	progress, err := life.Seek(hint, holds)
	if err != nil || holds(progress.Cut) {
		return life.Base, err == nil, err
	}
	for e, err := range life.Log.Scan(progress.Pos+1, life.End) {
		if err != nil {
			return 0, false, err
		}
		if e.Kind == history.Event && progress.Cut.Apply(e.Dot, e.ParentDots) && holds(progress.Cut) {
			return e.Pos, true, nil
		}
	}
	return 0, false, nil
}
