package visit

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/calm"
)

// Brief is what the comparison of a room's new blocks has to tell a visit. The zero value is for a room that has none.
type Brief struct {
	// InDoubt asks for a listing even if the pass has found nothing so far, so that one visit can settle the matter.
	InDoubt bool
	// Sparing says that the sweeper has many rooms. One that has a listed split, and goes on, then gets no listing until the last is stale.
	Sparing bool
	// NotPlain says that the logs have done more than gain a few events, so that to try following them would only read those twice.
	NotPlain bool
	// Calm is how far the logs are known to hold no split. The reducer has reproduced what differs there, and isn't asked again.
	Calm []calm.End
}

// cleared is for pass.Options. It trusts only the runs that the book's anchors name, since a later one may have forked its log.
func (r *room) cleared() func(history.Place) bool {
	through := map[string]history.Pos{}
	for _, end := range r.brief.Calm {
		if anchor, isKnown := r.book().Anchors[end.Replica]; isKnown && anchor.Epoch == end.Epoch {
			through[end.Replica] = end.Pos
		}
	}
	if len(through) == 0 {
		return nil
	}
	return func(at history.Place) bool { return at.Pos <= through[at.Replica] }
}
