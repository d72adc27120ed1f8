package history_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/canon"
)

func TestNumberMarksLeaveABuildAsItWas(t *testing.T) {
	for _, build := range []string{"", "v1", "v1 (beta)", "v1 (with dates)"} {
		given := &history.Record{ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte(`{"b":-0,"a":0.0,"t":"-0"}`), Extra: &history.Extra{Build: build}}
		r := &history.Record{Payload: Must(canon.Value(given.Payload)), Extra: given.Extra}
		r.MarkSpellings(given)
		r.MarkExactDecimals()
		bare, isExact := history.ParseNumberMarks(r.MarkedBuild())
		Equal(t, "what a reducer is given", bare, given.MarkedBuild())
		Equal(t, "the marks", [2]bool{isExact, r.HasNegativeZeros()}, [2]bool{true, true})
		Equal(t, "the name", r.Build(), given.Build())
		Equal(t, "the caveats", r.Caveats(), given.Caveats())
		Equal(t, "the payload", string(r.WithSigns().Payload), `{"a":0,"b":-0.0,"t":"-0"}`)
		Equal(t, "and as it was written", string(r.AsWritten().Payload), `{"a":0.0,"b":-0.0,"t":"-0"}`)
	}
}

// FuzzSpellings holds what a replay is given to the form that never lost the spellings.
func FuzzSpellings(f *testing.F) {
	f.Add(`[0,-0,1,-0.0e3,2.0,1e3,1e21,1.5e30,-0.01]`, `{"z":-0.00,"a":[0]}`, ` -0`)
	f.Add(`"2026-01-02"`, `0`, `{"a":"x:-0,"}`)
	f.Fuzz(func(t *testing.T, payload, second, first string) {
		given := &history.Record{ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte(payload), Changes: []history.Change{{Key: "b", Before: []byte(second)}, {Key: "a", Before: []byte(first)}}}
		var stored, want [3][]byte
		for i, value := range []string{payload, first, second} {
			var err error
			if stored[i], err = canon.Exact.Value([]byte(value)); err != nil {
				t.Skip()
			}
			want[i] = Must(canon.Faithful.Value([]byte(value)))
		}
		r := &history.Record{Payload: stored[0], Changes: []history.Change{{Key: "a", Before: stored[1]}, {Key: "b", Before: stored[2]}}}
		r.MarkSpellings(given)
		written := r.AsWritten()
		Equal(t, "the inputs", [3]string{string(written.Payload), string(written.Changes[0].Before), string(written.Changes[1].Before)}, [3]string{string(want[0]), string(want[1]), string(want[2])})
		Equal(t, "with no mark", r.WithoutNumberMarks().Extra == nil, true)
	})
}
