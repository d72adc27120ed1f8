package history_test

import (
	"testing"

	"example.com/splitpoint/history"
)

func TestAStoredBuildGivesItsNameAndItsCaveats(t *testing.T) {
	for stored, want := range map[string]struct {
		build   string
		caveats history.Caveats
	}{
		"":                   {"kv", 0},
		"v1 (beta)":          {"v1 (beta)", 0},
		"(with dates) v1":    {"(with dates) v1", 0},
		"(in order 1x9:1.0)": {"kv", 0},
		"v1 (in order 1x9:1.0 k2:,1.0) (with nulls)": {"v1", history.WithNulls},
		"v1 (with dates)":                    {"v1", history.WithDates},
		"v1 (with shared objects)":           {"v1", history.WithSharedObjects},
		"(with classes) (with conversions)":  {"kv", history.WithClasses | history.WithConversions},
		"v1 (with dates) (rejected earlier)": {"v1", history.WithDates | history.RejectedEarlier},
	} {
		r := history.Record{Extra: &history.Extra{Build: stored}}
		if r.Build() != want.build || r.Caveats() != want.caveats {
			t.Errorf("%q gives %q with %05b, want %q with %05b", stored, r.Build(), r.Caveats(), want.build, want.caveats)
		}
	}
}
