package truth_test

import "testing"

func TestASplitMayLiveOnInAnHeirWhoseStartExpiredFirst(t *testing.T) {
	examineSeed(t, "a_bug_that_comes_back_after_restores", 8000028)
}

func TestTwoKeysThatDriftUnderOneHashAreNotSaidToLast(t *testing.T) {
	examineSeed(t, "one_bug_many_times", 11000205)
}

func TestOwnHashesThatALastRepeatHealsAreNotSaidToDiffer(t *testing.T) {
	if failed := newTrial(scenarioNamed("three_faults_on_one_key"), 40009).anyStyle().anyFeatures().examine(t.Context()); failed != nil {
		t.Error(failed.String())
	}
}

func TestASkipsPositionsAreTheSameHoweverItIsAsked(t *testing.T) {
	examineSeed(t, "a_fault_among_lives", 11000120)
}
