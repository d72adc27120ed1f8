package truth_test

import (
	"context"
	"testing"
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
