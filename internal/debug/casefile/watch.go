package casefile

import (
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// watched is a reducer that notes whether a replay of a culprit's events went beyond the keys that it was given.
type watched struct {
	reducer.Reducer
	culprit *verdict.Culprit
	beyond  atomic.Bool
}

func (w *watched) Apply(event reducer.Event, keys []history.Change) error {
	err := w.Reducer.Apply(event, keys)
	is := func(id *history.ID) bool { return id != nil && *id == event.ID }
	if event.Beyond != nil && *event.Beyond && (is(w.culprit.ID) || is(w.culprit.With)) {
		w.beyond.Store(true)
	}
	return err
}
