package replay

import (
	"bytes"
	"cmp"
	"regexp"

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
