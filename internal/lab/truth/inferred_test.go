package truth_test

import (
	"context"
	"testing"
)

// In each room a restore with no `from` fits a place that it didn't come from.
func TestNoHealingRestsOnASourceThatMayBeACoincidence(t *testing.T) {
	for name, pin := range map[string]struct {
		aspect, scenario string
		seed             uint64
	}{
		"a resync from the wrong side passes for a restart": {"late_with_none", "a_fleet_that_deploys", 110000858},
		"a merge fits the only sound replica's last record": {"merged", "most_replicas_repeat_an_event", 110000953},
		"a merge fits the wrong side after an overwrite":    {"merged", "three_faults_on_one_key", 110000987},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failed := onAFakeClock(t, func(ctx context.Context) *failure {
				return aspects[pin.aspect](newRoom(scenarioNamed(pin.scenario), pin.seed), ctx)
			})
			if failed != nil {
				t.Error(failed.String())
			}
		})
	}
}
