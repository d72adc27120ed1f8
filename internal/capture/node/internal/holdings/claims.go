package holdings

import (
	"bytes"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// MergeClaims is store.Options.MergeClaims. Only a later release can have written a claim that doesn't decode.
func MergeClaims(old, update []byte) ([]byte, error) {
	if bytes.Equal(old, update) {
		return old, nil
	}
	claim, err := protocol.DecodeClaim(update)
	if err == nil && old != nil {
		var held protocol.Claim
		held, err = protocol.DecodeClaim(old)
		update = protocol.EncodeClaim(protocol.Claim{}.Merge(held).Merge(claim))
	}
	if err != nil {
		return nil, fmt.Errorf("a claim is in a format that this program doesn't read: %w", err)
	}
	return update, nil
}

// ClaimBase is store.Options.ClaimBase.
func ClaimBase(encoded []byte) (epoch uint64, pos history.Pos) {
	claim, err := protocol.DecodeClaim(encoded)
	if err != nil {
		return 0, 0
	}
	return claim.Base.Epoch, claim.Base.Pos
}

// ForgetSpent drops the runs that no reader will need again.
func (r *Rooms) ForgetSpent(room string, held protocol.Holding) error {
	for _, log := range held.Logs {
		past, spent := log.Past(), map[uint64]history.Pos{}
		for i := range log.Runs {
			if run := &log.Runs[i]; past.Covers(&run.Claim, run.Last()) {
				spent[run.Claim.Epoch] = run.Last()
			}
		}
		if len(spent) > 0 {
			if err := r.store.Forget(room, log.Replica, spent); err != nil {
				return err
			}
		}
	}
	return nil
}
