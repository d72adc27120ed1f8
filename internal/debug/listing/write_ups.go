package listing

import (
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/report"
)

// To write a split up reads thousands of records around it. A room that leaves the sweeper's memory between visits would
// have that done again for every split of its past. So the stored listing says which findings its healed splits are of.

func writeUpDigest(id finding.Identity, c *report.Culprit) uint64 {
	return xxh3.HashString(fmt.Sprint(id, c.Kind, c.ID, c.With, c.Positions))
}

// storedWriteUps returns a search of the last listing's healed splits. They hold only under the reducer that was tried on them.
func (r *lister) storedWriteUps() func(finding.Identity) *report.Culprit {
	splits, digests := r.listed.Splits, r.listed.WriteUps
	if r.Trust != math.MaxUint64 || !r.Book.SignedOnlyBy(r.Reducer) {
		digests = nil
	}
	return func(id finding.Identity) *report.Culprit {
		for i := 0; i < len(splits) && len(digests) > 0; i++ {
			isOfIt := splits[i].ID != nil && *splits[i].ID == id.X || splits[i].With != nil
			if isOfIt && splits[i].Healed == report.Healed && slices.Contains(digests, writeUpDigest(id, splits[i])) {
				return splits[i]
			}
		}
		return nil
	}
}
