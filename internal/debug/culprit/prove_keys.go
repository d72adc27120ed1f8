package culprit

import (
	"errors"
	"maps"
	"slices"

	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
)

// tryOtherKeys convicts no record by a replay that lacked a key, unless it is still wrong with the value that its replica had there.
// If another record has the same inputs, it returns their split with no side at fault, and otherwise it refuses.
func (d *Describer) tryOtherKeys(found *finding.Finding, c *report.Culprit, claim *proof.Claim) (*report.Culprit, error) {
	if c.Kind != report.Misapplied {
		return nil, nil
	}
	e, err := d.Retained(claim.At[1])
	if e == nil || e.Whole() {
		return nil, err
	}
	start := claim.Start(e)
	keys := slices.Sorted(maps.Keys(start))
	before := make([]replay.Value, len(keys))
	for i, key := range keys {
		before[i] = start[key]
	}
	result, err := d.Replayer.Run(replay.Rekey(e, keys), before)
	if err != nil || !result.Lacked() {
		return nil, err
	}
	result, err = d.Replayer.Fetch(result, replay.Recalled(d.Extent.Forest, e))
	switch {
	case err != nil && !errors.Is(err, replay.ErrLacksKey):
		return nil, err
	case err == nil && result.Verdict() == replay.Wrong:
		return nil, nil
	case found.SameInputs:
		return d.Dispute(found)
	}
	return nil, ruling.Undecided("the reducer needs a key for event %s that its records don't list, so it may not be the replicas' own: --build-cmd gives their build's", e.ID).WithSuspect(c)
}
