package truth_test

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

func TestOpenBugARepeatLastsOnAKeyThatTheOtherSideHasLost(t *testing.T) {
	expect.OpenBug(t, "repeat-heals-by-one-key-past-retention")
	if failed := newTrial(scenarioNamed("many_faults"), 770025).anyStyle().anyFeatures().examine(t.Context()); failed != nil {
		t.Error(failed.String())
	}
}

func TestOpenBugTwoDriftsInOnePartitionAreToldApart(t *testing.T) {
	expect.OpenBug(t, "two-healed-drifts-in-a-partition-pass-for-shared")
	if failed := newTrial(scenarioNamed("a_shared_fault_inside_a_partition"), 750037).anyStyle().examine(t.Context()); failed != nil {
		t.Error(failed.String())
	}
}
