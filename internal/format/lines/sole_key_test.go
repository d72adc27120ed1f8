package lines

import (
	"fmt"
	"reflect"
	"testing"

	"example.com/splitpoint/history"
)

// FuzzSoleKey holds the shortcut for an event of one key to the pairing of any number.
func FuzzSoleKey(f *testing.F) {
	sides := []string{
		`{}`, `{"a":1}`, `{"b":1}`, `{ "\u0061" : null }`, `{"":{}}`, `{"a\"":[]}`, `{"a":{"c":1,"b":2}}`,
		`{"a":1,"b":{"c":1}}`, `[{"a":1}]`, `7`, `{"a":1,"b":1,"c":1,"d":1,"e":1,"f":1,"g":{"a":1}}`,
	}
	for _, before := range sides {
		for _, after := range sides {
			f.Add(before, after)
		}
	}
	f.Fuzz(func(t *testing.T, before, after string) {
		var quick fields
		if new(Parser).split([]byte(`{"payload":{"a":1},"before":`+before+`,"after":`+after+`}`), &quick) != nil {
			return
		}
		plain := quick
		plain.soleBefore, plain.soleAfter = false, false
		var got, want history.Record
		gotErr, wantErr := quick.changes(&got), plain.changes(&want)
		if !reflect.DeepEqual(got, want) || fmt.Sprint(gotErr) != fmt.Sprint(wantErr) {
			t.Fatalf("got %q, %v: want %q, %v", got.Changes, gotErr, want.Changes, wantErr)
		}
	})
}
