package replay

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"example.com/splitpoint/internal/debug/timeline"
)

// A projection replays events on stored values, which a recorder may have rounded. So its last digits may be no replica's.

// largestRounded returns Projected.rounded for the keys of an event. It is zero if the event has had no replay.
func (p *Projection) largestRounded(e *timeline.Entry, before []Value) (largest float64) {
	if !p.isShown || before == nil || e.Whole() || e.HasExactDecimals() {
		return 0
	}
	const longDecimal = len("123456789012.3") // rounding may have shortened it
	for i, value := range before {
		if key := p.Keys[e.Changes[i].Key]; key != nil {
			largest = max(largest, key.rounded)
		}
		for _, n := range numeral.FindAll(quoted.ReplaceAll(value.Seen, nil), -1) {
			if len(n) >= longDecimal && bytes.Contains(n, []byte(".")) {
				f, _ := strconv.ParseFloat(string(n), 64)
				largest = max(largest, math.Abs(f))
			}
		}
	}
	return largest
}

// MayDifferByRounding reports whether a key's two values at a cut differ only in digits that the rounded inputs of their replays may explain.
// A side that was never projected is nil.
func MayDifferByRounding(values [2][]byte, sides ...*Projected) bool {
	const lastPlaces = 2e-15 // some units in a double's last
	largest := 0.0
	for _, side := range sides {
		if side != nil {
			largest = max(largest, side.rounded)
		}
	}
	isNear := func(m, n float64) bool {
		return (m != math.Trunc(m) || n != math.Trunc(n)) && math.Abs(m-n) <= lastPlaces*max(largest, math.Abs(m))
	}
	return largest > 0 && slices.EqualFunc(quoted.FindAll(values[0], -1), quoted.FindAll(values[1], -1), bytes.Equal) && equalButForNumbers(values[0], values[1], isNear)
}
