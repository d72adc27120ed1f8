package pump

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// FuzzChange holds a change to its values taken one by one, errors and absent values included.
func FuzzChange(f *testing.F) {
	values := []string{"", "null", "{", `{"b":1,"a":2}`, `{"b":1.0,"a":2}`, `{"b":123456789012345678901,"a":2}`, `{"b":,"a":2}`}
	for _, before := range values {
		for _, after := range values {
			f.Add(before, after, false)
			f.Add(before, after, true)
		}
	}
	f.Fuzz(func(t *testing.T, before, after string, rounds bool) {
		padding := strings.Repeat(" ", pairedBytes)
		got := history.Change{Key: "k", Before: []byte(padding + before), After: []byte(padding + after)}
		rounding := map[bool]canon.Rounding{false: canon.Printed, true: canon.All}[rounds]
		plain, paired := canonicaliser{rounding: rounding}, canonicaliser{rounding: rounding}
		want := history.Change{Key: "k", Before: plain.value("k", got.Before), After: plain.value("k", got.After)}
		paired.change(&got)
		if !reflect.DeepEqual(got, want) || fmt.Sprint(paired.err) != fmt.Sprint(plain.err) {
			t.Fatalf("got %q, %v: want %q, %v", got, paired.err, want, plain.err)
		}
	})
}
