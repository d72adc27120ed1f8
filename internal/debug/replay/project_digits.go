package replay

import (
	"bytes"
	"iter"
	"math"
	"regexp"
	"slices"
	"strconv"

	"example.com/splitpoint/internal/debug/timeline"
)

// A projection replays events on stored values, which a recorder may have rounded. So its last digits may be no replica's.

// largest has, by the name of each field, the largest number there that may be rounded. A timestamp says nothing of the sum beside it.
type largest map[string]float64

func (l largest) join(other largest) {
	for field, n := range other {
		l[field] = max(l[field], n)
	}
}

var token = regexp.MustCompile(quoted.String() + ":?|" + numeral.String())

// numbersIn gives each number of a value, after the last name that precedes it.
func numbersIn(value []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		field := ""
		for _, t := range token.FindAll(value, -1) {
			if t[len(t)-1] == ':' {
				field = string(t)
			} else if t[0] != '"' && !yield(field, t) {
				return
			}
		}
	}
}

// largestRounded returns Projected.rounded for the keys of an event. It is nil if the event has had no replay.
func (p *Projection) largestRounded(e *timeline.Entry, before []Value) largest {
	if !p.isShown || before == nil || e.Whole() || e.HasExactDecimals() {
		return nil
	}
	const longDecimal = len("123456789012.3") // rounding may have shortened it
	found := largest{}
	for i, value := range before {
		if key := p.Keys[e.Changes[i].Key]; key != nil {
			found.join(key.rounded)
		}
		for field, n := range numbersIn(value.Seen) {
			if len(n) >= longDecimal && bytes.Contains(n, []byte(".")) {
				f, _ := strconv.ParseFloat(string(n), 64)
				found[field] = max(found[field], math.Abs(f))
			}
		}
	}
	return found
}

// MayDifferByRounding reports whether a key's two values at a cut differ only in digits that the rounded inputs of their replays may explain.
// A side that was never projected is nil.
func MayDifferByRounding(values [2][]byte, sides ...*Projected) bool {
	const lastPlaces = 2e-15 // some units in a double's last
	rounded := largest{}
	for _, side := range sides {
		if side != nil {
			rounded.join(side.rounded)
		}
	}
	if len(rounded) == 0 || !bytes.Equal(numeral.ReplaceAll(values[0], nil), numeral.ReplaceAll(values[1], nil)) ||
		!slices.EqualFunc(quoted.FindAll(values[0], -1), quoted.FindAll(values[1], -1), bytes.Equal) {
		return false
	}
	next, stop := iter.Pull2(numbersIn(values[1]))
	defer stop()
	for field, one := range numbersIn(values[0]) {
		_, other, _ := next()
		m, _ := strconv.ParseFloat(string(one), 64)
		n, _ := strconv.ParseFloat(string(other), 64)
		areWhole := m == math.Trunc(m) && n == math.Trunc(n)
		if !bytes.Equal(one, other) && (areWhole || math.Abs(m-n) > lastPlaces*max(rounded[field], math.Abs(m))) {
			return false
		}
	}
	return true
}
