package truth_test

import "testing"

// These generated rooms once got a wrong "healed", a wrong replica or a split that wasn't the earliest.

func examineSeed(t *testing.T, name string, seed uint64) {
	t.Helper()
	if failed := newTrial(scenarioNamed(name), seed).anyStyle().examine(t.Context()); failed != nil {
		t.Error(failed.String())
	}
}

func TestAResyncFromALineageWhoseStartHasExpiredHealsNoKeyThatStillDiffers(t *testing.T) {
	examineSeed(t, "a_bug_that_comes_back_after_restores", 7200121)
}

func TestReplicasAreNotAllAlikeWhileOneHasLostTheEventAndDiffers(t *testing.T) {
	examineSeed(t, "a_bug_that_comes_back_after_restores", 11000190)
}

func TestASplitHealsAgainstAReplicaThatHasLostItsEvent(t *testing.T) {
	examineSeed(t, "a_fault_with_own_hashes", 11000275)
}

func TestADriftBetweenTwoRetainedRecordsIsNamedThoughItsKeyBeganUnequal(t *testing.T) {
	examineSeed(t, "one_bug_many_times", 12000089)
}

func TestTwoLogsThatOpenAlikeDoNotOutvoteAReplicaThatAnotherSidesWith(t *testing.T) {
	examineLateSeed(t, "a_fault_in_a_whole_state", 4091)
}

func TestARestoreOfAWholeStateWithNoHashAndNoSourceHealsNothing(t *testing.T) {
	for _, seed := range []uint64{1109, 1216} {
		room := newTrial(scenarioNamed("a_fault_in_a_whole_board"), seed).anyStyle().anyFeatures()
		room.enact()
		if failed := room.examineMerged(t.Context()); failed != nil {
			t.Error(failed.String())
		}
	}
}
