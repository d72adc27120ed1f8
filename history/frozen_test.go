package history

import "testing"

// Stored records have such builds. Never change what they mean.
func TestTheMarksOfABuildAsLevelFourStoredThem(t *testing.T) {
	r := Record{Extra: &Extra{Build: "v1 (in order 1x9k2f:1.0 = /2.0) (with nulls) (with dates) (exact decimals) (floats 0 -3)"}}
	if r.Build() != "v1" || r.Caveats() != WithNulls|WithDates || !r.HasExactDecimals() || !r.HasNegativeZeros() {
		t.Errorf("build %q, caveats %b, exact %v, negative zeros %v", r.Build(), r.Caveats(), r.HasExactDecimals(), r.HasNegativeZeros())
	}
}
