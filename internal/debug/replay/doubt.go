package replay

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Doubts reports whether an event of a whole state is replayed from a snapshot that no replay has borne out.
// If that fails, the snapshot may be at fault as well as the event: it may not hold all that its hash covers.
// The snapshot with which a lineage begins is taken as it is.
func (r *Replayer) Doubts(e *timeline.Entry) (doubts bool, err error) {
	if !e.Whole() {
		return false, nil
	}
	var first, earlier *timeline.Entry // the first of the records that show the state which e found, and the event that left it
	snapshot := false
	r.mu.Lock()
	err = r.walkBack(e, func(at *timeline.Entry) bool {
		if at != e && at.Kind == history.Event && at.Changed() {
			earlier = at
			return false
		}
		first, snapshot = at, snapshot || at.Whole() && at.Extra.Snapshot != nil
		return true
	})
	r.mu.Unlock()
	switch {
	case err != nil || !snapshot:
		return false, err
	case earlier == nil:
		return first.Kind != history.Restore && first.Pos > 1, nil
	}
	verdict, err := r.Verify(earlier)
	return verdict != Right || !bytes.Equal(earlier.Changes[0].After, e.Changes[0].Before), err
}
