package replay

import (
	"bytes"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// View returns a whole state in a form that has paths. That is the state itself, unless it is a text and
// the reducer gives a view of it. It is asked with an event near some record, for a reducer that knows of no views.
func (r *Replayer) View(near *timeline.Entry, state []byte) []byte {
	if near == nil || !canon.IsText(state) {
		return state
	}
	event := eventNear(near)
	if event == nil {
		return state
	}
	keys := []history.Change{{Key: history.WholeKey, Before: state, After: state}, {Key: HashKey}, {Key: reducer.ViewKey}}
	if understood, _ := r.call(event, keys, nil); understood { // the event needn't suit this state
		if view, _ := canonical(event.ID, canon.Usual, keys[2].After); view != nil {
			return view
		}
	}
	return state
}

// eventNear looks a little way back, and then ahead, as it must from a log's first restore. It returns nil if it finds none.
func eventNear(near *timeline.Entry) *timeline.Entry {
	const reach = 64
	back, ahead := near.Log.Backward(max(near.Pos, reach+1)-reach, near.Pos), near.Log.Scan(near.Pos+1, min(near.Pos+reach, near.Log.End))
	for _, records := range []iter.Seq2[*timeline.Entry, error]{back, ahead} {
		for e, err := range records {
			if err == nil && e.Kind == history.Event {
				return e
			}
		}
	}
	return nil
}

// SpellOneState reports whether two texts of a whole state are seen to differ only in what its hash leaves out, such as the order of a set.
// Only an event makes the reducer hash a state. So that must give both one hash, and must not have erased any of their differences.
func (r *Replayer) SpellOneState(event *timeline.Entry, x, y []byte) bool {
	var after [2]Value
	var left [2][]byte
	for i, text := range [][]byte{x, y} {
		var err error
		if after[i], left[i], err = r.stepApart(event, WholeValue(nil, text)); err != nil || after[i].Status != Sure {
			return false // the reducer may fail on a spoiled state
		}
	}
	places := jsondiff.ChangedPaths(history.WholeKey, x, y)
	allRemain := len(places) < jsondiff.MostChanges && slices.Equal(places, jsondiff.ChangedPaths(history.WholeKey, left[0], left[1]))
	return allRemain && len(after[0].Seen) > 0 && bytes.Equal(after[0].Seen, after[1].Seen)
}
