package truth_test

import "testing"

func TestAHealedDriftBesideALaterStartGivesOneAnswer(t *testing.T) {
	wantNoWrongAnswer(t, "one_key_drifts_on_most_replicas", 130000157, aspects["late_with_restores"])
}

func TestWhereOwnHashesMeetDoesNotChooseAmongConcurrentDrifts(t *testing.T) {
	wantNoWrongAnswer(t, "each_migrates_in_its_own_time_one_of_them_wrongly", 130000188, aspects["whole"])
}

func TestTheOrderInWhichLanesBeginDoesNotChangeTheAnswer(t *testing.T) {
	wantNoWrongAnswer(t, "a_snapshot_that_is_spoiled_on_the_way", 130000321, aspects["merged"])
}

func TestALongPassMakesNoHasteFromBeforeAnOpeningRestore(t *testing.T) {
	wantNoWrongAnswer(t, "each_migrates_in_its_own_time_one_of_them_wrongly", 5000627, pacedAspects["late"])
}
