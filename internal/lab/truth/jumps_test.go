package truth_test

import (
	"context"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/stored"
)

// TestMain has each landing audited. That says something only while the campaign's logs are ones that a pass can jump in.
func TestTheCampaignJumps(t *testing.T) {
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

// inBlocks has a source in memory serve blocks too, so short that a pass at some pace jumps in a small room.
func inBlocks(src source.Source, pace uint64) source.Source {
	held, isInMemory := src.(*memory.Source)
	if !isInMemory || pace == 0 {
		return src
	}
	return stored.Source{Source: held, Size: history.Pos(pace/2 + 2), Ragged: pace%2 == 0}
}
