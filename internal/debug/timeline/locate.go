package timeline

import "example.com/splitpoint/history"

// Locate finds where this life first applied an event, or heard of it as a
// parent if mentioned is set. It returns Base if the life began with the event,
// and false if it never did. The hint is a position thought to be near.
//
// Only a cut can say that a record is the first: a run that is delivered again looks like its original.
func (life *Life) Locate(id history.ID, hint history.Pos, mentioned bool) (history.Pos, bool, error) {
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
