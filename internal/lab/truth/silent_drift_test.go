package truth_test

import (
	"context"
	"testing"
)

// All replicas drift alike, and a merged snapshot shows it before its source does. To doubt the healing is a miss; to deny it is wrong.
func TestADriftThatAGuessedSourceMayShareIsNotSaidToLast(t *testing.T) {
	for _, seed := range []uint64{90000160, 90000249} {
		failed := onAFakeClock(t, func(ctx context.Context) *failure {
			return aspects["merged"](newRoom(scenarioNamed("one_key_drifts_on_most_replicas"), seed), ctx)
		})
		if failed != nil && !failed.Miss {
			t.Errorf("%d: %s", seed, failed.String())
		}
	}
}
