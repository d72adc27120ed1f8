package replay

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/timeline"
)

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
