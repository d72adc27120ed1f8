package replay

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Throws reports whether the reducer rejects a keyed record's event as a replica may, which then goes on.
func (r *Replayer) Throws(e *timeline.Entry) (bool, error) {
	if strings.HasSuffix(e.MarkedBuild(), history.LateRejectionMark) {
		return true, nil
	}
	keys := slices.Clone(e.Changes)
	for i := range keys {
		keys[i].After = keys[i].Before
	}
	var reach reach
	understood, err := r.call(e, keys, &reach)
	return !understood && reach.threw && err == nil, err
}
