package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// formOf returns that of a record's values, which a reducer's answer must take to be compared with them.
func formOf(e *timeline.Entry) canon.Form {
	if e.HasExactDecimals() {
		return canon.Exact
	}
	return canon.Usual
}

// longNumber matches the least that two prints of one double have.
var longNumber = regexp.MustCompile(`\d[\d.]{15}`)

// MayBeRounded reports whether a value has a number long enough for a recorder's rule to decide its last digits.
func MayBeRounded(value []byte) bool { return longNumber.Match(value) }

// MayDifferInPrint reports whether an outcome departs from a record only in numbers that may be one double, printed in two ways.
func MayDifferInPrint(e *timeline.Entry, after []Value) bool {
	record, departs := cmp.Or(e.Original, e), false
	for i, key := range e.Changes {
		if c := record.Change(key.Key); c != nil && !bytes.Equal(after[i].Seen, c.After) {
			if departs = true; after[i].Status != Sure || !canon.MayBeOneDouble(after[i].Seen, c.After) {
				return false
			}
		}
	}
	return departs && !e.HasExactDecimals()
}

// ErrLastDigits says why a replay that MissesOnlyNumbers decides nothing.
var ErrLastDigits = errors.New("the reducer differs from the record only in the last digits of numbers that may have been rounded; record with exact decimals if they aren't doubles")

// quoted finds the names and texts in JSON.
var quoted = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// MissesOnlyNumbers is MissesOnlyLastDigits for a wrong result that has each of its record's names and texts, with their digits.
func (r *Replayer) MissesOnlyNumbers(e *timeline.Entry, result Result) (bool, error) {
	for i, after := range result.After {
		recorded := e.Change(result.Record.Changes[i].Key)
		if recorded != nil && !slices.EqualFunc(quoted.FindAll(after.Seen, -1), quoted.FindAll(recorded.After, -1), bytes.Equal) {
			return false, nil
		}
	}
	return r.MissesOnlyLastDigits(e)
}

// MissesOnlyLastDigits reports whether a replay gives a record's outcome but for errors that a printer, or the rounding of its inputs, may explain.
func (r *Replayer) MissesOnlyLastDigits(e *timeline.Entry) (bool, error) {
	if e.HasExactDecimals() {
		return false, nil
	}
	const longDecimal = len("12345678901234.5")
	inputs, largest, hasLongInput := fractionsIn(e), 0.0, false
	for _, n := range inputs {
		f, _ := strconv.ParseFloat(n, 64)
		largest, hasLongInput = max(largest, math.Abs(f)), hasLongInput || len(n) >= longDecimal
	}
	if len(inputs) == 0 && !slices.ContainsFunc(e.Changes, func(c history.Change) bool { return MayBeRounded(c.After) }) {
		return false, nil
	}
	verdict, after, err := r.Check(e)
	missesBy := func(near func(m, n float64) bool) bool {
		return slices.EqualFunc(after, e.Changes, func(v Value, c history.Change) bool {
			return v.Status != Rejected && equalButForNumbers(v.Seen, c.After, near)
		})
	}
	switch {
	case verdict != Wrong || err != nil:
		return false, err
	case MayDifferInPrint(e, after), hasLongInput && missesBy(isNear):
		return true, nil
	}
	// Rounding may have made an input short, and a subtraction keeps its error however small the result. Only a replay tells that from a fault.
	miss := 0.0 // the largest that an outcome's own size doesn't explain
	isBounded := missesBy(func(m, n float64) bool {
		if math.Abs(m-n) > mostError*math.Abs(m) {
			miss = max(miss, math.Abs(m-n))
		}
		return miss <= mostError*largest
	})
	return isBounded && r.fitsUnrounded(e, inputs, after, miss), nil
}

// mostError is the most that rounding costs a number, as a share of it.
const mostError = 1e-12

var textOrNumeral = regexp.MustCompile(quoted.String() + "|" + numeral.String())

// fractionsIn returns each number with a fraction among an event's inputs, once.
func fractionsIn(e *timeline.Entry) (numbers []string) {
	values := [][]byte{e.Payload}
	for _, c := range e.Changes {
		values = append(values, c.Before)
	}
	for _, value := range values {
		for _, n := range textOrNumeral.FindAll(value, -1) {
			if n[0] != '"' && bytes.Contains(n, []byte(".")) {
				numbers = append(numbers, string(n))
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// fitsUnrounded reports whether the reducer may give a record from decimals that would have been stored as some of its inputs are.
// It tries them for each input, and for each two of a few. Of very many it only asks whether they may matter as much as the miss:
// a reducer of doubles reads them all alike.
func (r *Replayer) fitsUnrounded(e *timeline.Entry, inputs []string, plain []Value, miss float64) bool {
	type change struct{ stored, given string }
	var changes []change
	var rounds []map[string]string // each input's first print, its second, and so on
	for _, n := range inputs {
		for i, given := range longerPrints(n) {
			if i == len(rounds) {
				rounds = append(rounds, map[string]string{})
			}
			changes, rounds[i][n] = append(changes, change{n, given}), given
		}
	}
	replayWith := func(given map[string]string) (Result, bool) {
		spell := func(_ string, value []byte) []byte {
			return textOrNumeral.ReplaceAllFunc(value, func(n []byte) []byte { return []byte(cmp.Or(given[string(n)], string(n))) })
		}
		result, _, err := r.runSpelt(Result{Record: e, Before: Before(e)}, spell("", e.Payload), spell)
		return result, err == nil && result.After != nil // one that fails takes no such decimals
	}
	const few, many = 12, 64
	if len(changes) > many {
		movesBy := func(least float64, given map[string]string) bool {
			result, ran := replayWith(given)
			staysNear := func(v, w Value) bool {
				return equalButForNumbers(v.Seen, w.Seen, func(m, n float64) bool { return math.Abs(m-n) < least })
			}
			return ran && departsFrom(result, Result{After: plain}) && (least == 0 || !slices.EqualFunc(result.After, plain, staysNear))
		}
		// Changes that are made together may cancel, so those of inputs that are large enough for the miss are also made one by one.
		large := slices.DeleteFunc(changes, func(c change) bool {
			f, _ := strconv.ParseFloat(c.stored, 64)
			return mostError*math.Abs(f) < miss
		})
		least := miss / 1000
		if len(large) > many {
			large, least = nil, 0
		}
		return slices.ContainsFunc(rounds, func(given map[string]string) bool { return movesBy(least, given) }) ||
			slices.ContainsFunc(large, func(c change) bool { return movesBy(0, map[string]string{c.stored: c.given}) })
	}
	fits := func(x, y change) bool {
		result, ran := replayWith(map[string]string{x.stored: x.given, y.stored: y.given})
		return ran && result.onItsKeys() == Right
	}
	for i, x := range changes {
		if fits(x, x) || len(changes) <= few && slices.ContainsFunc(changes[:i], func(y change) bool { return y.stored != x.stored && fits(x, y) }) {
			return true
		}
	}
	return false
}

// longerPrints returns the other decimals of 16 or 17 digits that a recorder stores as some number. It allows a printer some slack, so two may.
func longerPrints(stored string) (prints []string) {
	f, _ := strconv.ParseFloat(stored, 64)
	for places := 15; places <= 16; places++ {
		mantissa, power, _ := strings.Cut(strconv.FormatFloat(f, 'e', places, 64), "e")
		nearest, _ := strconv.ParseInt(strings.Replace(mantissa, ".", "", 1), 10, 64)
		exponent, _ := strconv.Atoi(power)
		for digits := nearest - 1; digits <= nearest+1; digits++ {
			given, _ := canon.Exact.Append(nil, fmt.Appendf(nil, "%de%d", digits, exponent-places))
			if rounded, err := canon.Usual.Append(nil, given); err == nil && string(rounded) == stored && string(given) != stored && !slices.Contains(prints, string(given)) {
				prints = append(prints, string(given))
			}
		}
	}
	return prints
}

var numeral = regexp.MustCompile(`-?\d+(\.\d+)?([eE][-+]?\d+)?`)

func isNear(m, n float64) bool { return m == n || math.Abs(m-n) <= 1e-9+1e-13*math.Abs(m) }

// equalButForNumbers reports whether two values differ only in numbers that pass a test.
func equalButForNumbers(x, y []byte, near func(m, n float64) bool) bool {
	passes := func(a, b []byte) bool {
		m, _ := strconv.ParseFloat(string(a), 64)
		n, _ := strconv.ParseFloat(string(b), 64)
		return bytes.Equal(a, b) || near(m, n)
	}
	return bytes.Equal(numeral.ReplaceAll(x, nil), numeral.ReplaceAll(y, nil)) && slices.EqualFunc(numeral.FindAll(x, -1), numeral.FindAll(y, -1), passes)
}
