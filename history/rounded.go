package history

import (
	"slices"

	"example.com/splitpoint/internal/format/canon"
)

// The first release rounded long numbers before it stored them, so its record of a
// value may differ from today's. The digits are gone, and the chain covers what is
// left. So the two are compared once both are rounded: see journal/canonical-json.md.

// RoundedIn reports whether the run with this epoch was the first release's. Its epochs counted
// a log's openings in units of 2^40. Later ones are times, and bear a mark if that release only spooled the run.
func RoundedIn(epoch uint64) bool { return epoch < 1<<60 || epoch%markPeriod == roundedMark }

// The mark has bit 11 set, which an epoch that is taken from a clock has clear. The period is about a millisecond.
const roundedMark, markPeriod = 0x2b5ed3, 1 << 22

// RoundedEpoch returns the first epoch, from the given one on, that RoundedIn holds for.
func RoundedEpoch(epoch uint64) uint64 {
	if RoundedIn(epoch) {
		return epoch
	}
	return epoch + (roundedMark-epoch)%markPeriod
}

// Rounded returns a copy of the record whose values have been through canon.Round, and which has no hash of its values.
func (r *Record) Rounded() *Record {
	rounded := r.Respelt(canon.Round)
	if r.Extra != nil && r.Extra.Listed {
		rounded.Extra.State = StateHash{}
	}
	return rounded
}

// Respelt returns a copy of the record whose JSON has been through a function. A state that it lists is hashed anew.
func (r *Record) Respelt(respell func(value []byte) []byte) *Record {
	respelt := *r
	respelt.Payload, respelt.Changes = respell(r.Payload), slices.Clone(r.Changes)
	for i, c := range r.Changes {
		respelt.Changes[i].Before, respelt.Changes[i].After = respell(c.Before), respell(c.After)
	}
	if r.Extra == nil {
		return &respelt
	}
	x := new(*r.Extra)
	respelt.Extra, x.Snapshot = x, respell(x.Snapshot)
	for i := 0; x.Listed && i < len(r.Changes); i++ {
		x.State = x.State.Replace(r.Changes[i].Key, r.Changes[i].After, respelt.Changes[i].After)
	}
	return &respelt
}
