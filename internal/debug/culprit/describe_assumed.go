package culprit

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
)

// confirmAssumed proves a misapplied event anew if its assumed values are borne out.
func (d *Describer) confirmAssumed(c *report.Culprit, claim *proof.Claim) error {
	if claim.Confirmed = c.Assumed && d.findsAssumed(c, claim.At[1]); !claim.Confirmed {
		return nil
	}
	return Prove(d.Input, d.Extent.Room, claim, c)
}

// findsAssumed reports whether the next record to show each assumed key finds that value.
// A drift that had put the key out of the event's reach would still be there.
func (d *Describer) findsAssumed(c *report.Culprit, at history.Place) bool {
	life := d.Extent.At(at)
	if life == nil {
		return false
	}
	sought := map[string][]byte{}
	for _, value := range c.Evidence.Values {
		if value.Assumed {
			sought[value.Key] = value.Before
		}
	}
	for e, err := range life.Log.Scan(at.Pos+1, min(life.Stop, at.Pos+driftSearch)) {
		if err != nil || e.Kind == history.Restore {
			return false
		}
		for key, assumed := range sought {
			if e.Change(key) == nil && (facts.IsEvent(e) || !e.Extra.Listed) {
				continue
			}
			if !bytes.Equal(proof.ValueFound(e, key), assumed) {
				return false
			}
			delete(sought, key)
		}
		if len(sought) == 0 {
			return true
		}
	}
	return false
}
