package replay

import (
	"bytes"
	"cmp"
	"errors"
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
	rounded := roundedInputs(e)
	if rounded.largest == 0 && !rounded.long && !slices.ContainsFunc(e.Changes, func(c history.Change) bool { return MayBeRounded(c.After) }) {
		return false, nil
	}
	verdict, after, err := r.Check(e)
	if verdict == Wrong && MayDifferInPrint(e, after) {
		return true, err
	}
	return verdict == Wrong && slices.EqualFunc(after, e.Changes, func(v Value, c history.Change) bool {
		return v.Status != Rejected && equalButForNumbers(v.Seen, c.After, rounded.explains)
	}), err
}

// rounding is what a recorder may have taken from an event's inputs.
type rounding struct {
	largest float64 // of those that may have been rounded
	long    bool    // one has about all of a double's digits
}

func roundedInputs(e *timeline.Entry) (r rounding) {
	const longDecimal = len("12345678901234.5")
	note := func(value []byte) {
		for _, n := range numeral.FindAll(value, -1) {
			if !bytes.Contains(n, []byte(".")) {
				continue
			}
			f, _ := strconv.ParseFloat(string(n), 64)
			if long := len(n) >= longDecimal; long || hasALongerPrint(f) {
				r.largest, r.long = max(r.largest, math.Abs(f)), r.long || long
			}
		}
	}
	note(e.Payload)
	for _, c := range e.Changes {
		note(c.Before)
	}
	return r
}

// hasALongerPrint reports whether a double's 16 or 17 digits are another decimal than its shortest form, as which that is stored.
func hasALongerPrint(f float64) bool {
	digits := func(precision int) string {
		mantissa, _, _ := strings.Cut(strconv.FormatFloat(f, 'e', precision, 64), "e")
		return strings.TrimRight(mantissa, "0.")
	}
	return digits(15) != digits(-1) || digits(16) != digits(-1)
}

// explains reports whether two outcomes may differ by it. A subtraction keeps an input's error, however small its result.
func (r rounding) explains(m, n float64) bool {
	const lastPlaces = 1e-15 // a few units in a double's last
	whole := m == math.Trunc(m) && n == math.Trunc(n)
	return r.long && isNear(m, n) || r.largest > 0 && !whole && math.Abs(m-n) <= lastPlaces*max(r.largest, math.Abs(m))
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
