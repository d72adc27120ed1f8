package truth_test

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

func TestOpenBugASplitLivesOnInAnHeirWhoseStartExpiredFirst(t *testing.T) {
	expect.OpenBug(t, "heir-whose-start-expires-first-passes-for-a-healing")
	examineSeed(t, "a_bug_that_comes_back_after_restores", 8000028)
}

func TestOpenBugTwoKeysThatDriftUnderOneHashHeal(t *testing.T) {
	expect.OpenBug(t, "drift-that-only-hashes-show-stays-unhealed")
	examineSeed(t, "one_bug_many_times", 11000205)
}

func TestOpenBugOwnHashesHealByALastRepeat(t *testing.T) {
	expect.OpenBug(t, "drift-that-only-hashes-show-stays-unhealed")
	if failed := newTrial(scenarioNamed("three_faults_on_one_key"), 40009).anyStyle().anyFeatures().examine(t.Context()); failed != nil {
		t.Error(failed.String())
	}
}

func TestOpenBugAHealthyBoardAgreesAtTheEdgeOfRetention(t *testing.T) {
	expect.OpenBug(t, "passing-difference-at-the-edge-of-retention-is-refused")
	examineSeed(t, "a_healthy_board", 13000009)
}

func TestOpenBugASkipsPositionsAreTheSameHoweverItIsAsked(t *testing.T) {
	expect.OpenBug(t, "positions-of-a-skip-depend-on-the-way-of-asking")
	examineSeed(t, "a_fault_among_lives", 11000120)
}
