package truth_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

// In these rooms the states decide whether a split healed, and the debugger can't prove it. It may say null, but never the opposite.
func TestAnUnprovedHealingIsNeverWrong(t *testing.T) {
	for _, path := range expect.Must(filepath.Glob("testdata/unproved/*.json")) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".json"), func(t *testing.T) {
			t.Parallel()
			var first specimen
			expect.Check(json.Unmarshal(expect.Must(os.ReadFile(path)), &first))
			for throw := range uint64(throws) { // put stops at a miss
				s := first
				s.Dice += throw
				allowOnlyADoubt(t, onAFakeClock(t, s.put))
			}
		})
	}
}

// After the merge another fault has the key apart too, so its difference says nothing of the first.
func TestAKeyThatTwoFaultsSpoilAcrossAMergeIsNeverCalledHealed(t *testing.T) {
	for _, seed := range []uint64{41001, 41037} {
		room := newTrial(scenarioNamed("many_faults"), seed).anyStyle().anyFeatures()
		if !room.enact() {
			t.Fatal("the seed gives no room")
		}
		allowOnlyADoubt(t, room.examineMerged(t.Context()))
	}
}

func allowOnlyADoubt(t *testing.T, failed *failure) {
	t.Helper()
	if failed != nil && !strings.HasSuffix(failed.Class, "a needless doubt of healing") {
		t.Fatal(failed.String())
	}
}
