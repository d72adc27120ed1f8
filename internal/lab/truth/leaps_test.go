package truth_test

import (
	"context"
	"testing"

	"example.com/splitpoint/internal/debug/pass"
)

// TestMain has each landing audited. That says something only while the campaign's logs are ones that a pass can leap in.
func TestTheCampaignLeaps(t *testing.T) {
	landings, damage := pass.Audited.Landings.Load(), pass.Audited.Damage.Load()
	for _, s := range scenarios {
		failed := onAFakeClock(t, func(ctx context.Context) *failure { return aspects["whole"](newRoom(s, 1), ctx) })
		if failed != nil && !failed.Miss {
			t.Fatal(failed.String())
		}
		if pass.Audited.Landings.Load() >= landings+100 && pass.Audited.Damage.Load() > damage {
			return
		}
	}
	t.Errorf("only %d landings, %d with damaged keys", pass.Audited.Landings.Load()-landings, pass.Audited.Damage.Load()-damage)
}
