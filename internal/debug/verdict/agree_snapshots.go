package verdict

import (
	"bytes"

	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// requireExplainedSnapshots refuses to agree if a replica's last word is a whole state with no hash, and replay gives another.
// That is no proof of a drift, since one state may have many texts.
func (d *decision) requireExplainedSnapshots() error {
	for _, end := range d.inUse {
		if whole, err := end.life.Whole(); err != nil {
			return err
		} else if !whole {
			continue
		}
		var stated *timeline.Entry
		for e, err := range end.life.Log.Backward(end.life.FirstRecord(), end.pos) {
			if err != nil {
				return err
			} else if e.Whole() && len(e.Changes) == 0 {
				if stated == nil && e.Extra.Snapshot != nil {
					stated = e
				}
				continue
			} else if e.Whole() && stated != nil {
				if err := d.requireLeftBy(e, stated); err != nil {
					return err
				}
			}
			break
		}
	}
	return nil
}

func (d *decision) requireLeftBy(hashed, stated *timeline.Entry) error {
	value, err := d.inquiry.replayer.AfterKey(hashed, 0)
	if err != nil {
		return err
	}
	left, known, err := d.inquiry.replayer.State(value)
	if !known {
		return err
	} else if left, err = canon.Value(left); err != nil || bytes.Equal(left, stated.Extra.Snapshot) {
		return err
	}
	return undecided("the state at position %d of replica %q isn't the one that its events give: a hash on that record settles it", stated.Pos, stated.Log.Replica)
}
