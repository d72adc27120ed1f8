package truth_test

import (
	"context"
	"testing"

	"example.com/splitpoint/history"
)

func examineListedRoom(t *testing.T, aspect, scenario string, seed uint64) {
	t.Helper()
	failed := onAFakeClock(t, func(ctx context.Context) *failure {
		return aspects[aspect](newRoom(scenarioNamed(scenario), seed), ctx)
	})
	if failed != nil {
		t.Errorf("%s/%s %d: %s", aspect, scenario, seed, failed.String())
	}
}

func TestTheSweeperGoesBackForAGuessThatOnlyTheEndShowsWrong(t *testing.T) {
	examineListedRoom(t, "listed", "one_bug_many_times", 97000206)
	examineListedRoom(t, "merged", "one_bug_many_times", 97000206)
	examineListedRoom(t, "merged", "a_run_of_skipped_events", 97000030)
	examineListedRoom(t, "late_with_restores", "a_run_of_skipped_events", 87500008)
	examineListedRoom(t, "late_with_restores", "a_run_of_skipped_events", 91000001)
}

func TestALaterSplitThatRestsOnAGuessIsNotListed(t *testing.T) {
	examineListedRoom(t, "late_with_none", "healthy_in_any_order_at_all", 97000276)
	examineListedRoom(t, "merged", "a_fault_among_lives", 97000245)
	examineListedRoom(t, "merged", "a_fault_on_a_board", 97000287)
	examineListedRoom(t, "merged", "a_fleet_that_deploys", 97000285)
	examineListedRoom(t, "late_with_none", "a_fleet_that_deploys", 110000118)
	examineListedRoom(t, "late_with_none", "each_migrates_in_its_own_time", 110000862)
	examineListedRoom(t, "listed", "a_fleet_that_deploys", 63000193)
	examineListedRoom(t, "listed", "many_faults", 110000086)
	examineListedRoom(t, "listed", "two_builds", 25)
}

func TestASnapshotIsNotListedAsADriftWhileItsSourceMayBeUnsent(t *testing.T) {
	examineListedRoom(t, "listed", "a_fleet_that_deploys", 97000271)
	examineListedRoom(t, "listed", "a_fleet_that_deploys", 110000142)
	examineListedRoom(t, "listed", "gaps_among_lives", 110000168)
}

func TestAListedDriftIsWrittenUpAgainWhenLaterRecordsChangeItsReplica(t *testing.T) {
	examineListedRoom(t, "listed", "each_migrates_in_its_own_time_one_of_them_wrongly", 110000002)
}

func TestAReducerThatFailedItsTrialIsTriedAgainAtTheNextListing(t *testing.T) {
	examineListedRoom(t, "listed", "all_wrong_alike_then_a_split", 110000238)
}

// wantNoWrongAnswer allows a miss, since a merge or a late start may hide a healing.
func wantNoWrongAnswer(t *testing.T, scenario string, seed uint64, examine aspect) {
	t.Helper()
	failed := onAFakeClock(t, func(ctx context.Context) *failure {
		return enacted(examine)(newRoom(scenarioNamed(scenario), seed), ctx)
	})
	if failed != nil && !failed.Miss {
		t.Error(failed.String())
	}
}

func examineListedMerge(t *testing.T, scenario string, seed uint64, m merge) {
	t.Helper()
	wantNoWrongAnswer(t, scenario, seed, func(room *trial, ctx context.Context) *failure { return room.examineMerge(ctx, m) })
}

func TestACascadeThatAnEarlierSplitDivertedIsNotListedPastAMerge(t *testing.T) {
	examineListedMerge(t, "a_merge_bug_on_a_board", 63000130, merge{Replica: "a", From: 98, To: 99})
}

func TestASplitThatRestsOnAGuessProvesNoDifferenceByItself(t *testing.T) {
	examineListedMerge(t, "a_fault_in_a_whole_board", 63000196, merge{Replica: "b", From: 41, To: 46})
}

func TestTwoOutcomesFromTheSameValuesAreWitnessedUnderTwoPayloads(t *testing.T) {
	examineListedRoom(t, "listed", "two_errors_cancel", 110000476)
}

func TestAnEventThatChangedNothingAnywhereIsNoSuspect(t *testing.T) {
	examineListedRoom(t, "listed", "healthy_in_any_order_at_all", 110000498)
	examineListedRoom(t, "listed", "healthy_in_any_order_at_all", 63000124)
}

func TestAKeyThatIsNamedAsTheWholeStateBeginsEmptyInALifeWithNoEvent(t *testing.T) {
	examineListedRoom(t, "listed", "bad_restore", 110000714)
}

func TestOwnHashesThatStandForThemselvesAreListedAsTheVerdictNamesThem(t *testing.T) {
	examineListedRoom(t, "listed", "two_faults_ancestral", 110000752)
}

func TestALogThatOpensWithAVotersHashIsNoSecondVoice(t *testing.T) {
	wantNoWrongAnswer(t, "state_that_only_own_hashes_cover", 66000058, func(room *trial, ctx context.Context) *failure {
		return room.examineLate(ctx, begunAfter(map[string]history.Pos{"a": 9, "b": 6, "c": 5}, false))
	})
}
