package reducer

import (
	"testing"

	"example.com/splitpoint/history"
)

func TestAMarkOfDatesIsNoPartOfABuild(t *testing.T) {
	by := ByBuild{Default: Func("other", nil), Builds: map[string]Reducer{"v1": Func("v1", nil), "kv": Func("kv", nil)}}
	for recorded, want := range map[string]string{"v1": "v1", "v1 (with dates)": "v1", "(with dates) (rejected earlier)": "kv"} {
		record := history.Record{Extra: &history.Extra{Build: recorded}}
		if got := by.of(record.MarkedBuild()).Name(); got != want || record.Build() != want {
			t.Errorf("%q is of build %q, and replayed by %q", recorded, record.Build(), got)
		}
	}
}
