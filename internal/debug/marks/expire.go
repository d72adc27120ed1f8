package marks

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
)

// DropPages forgets the pages whose findings had all healed before a clock, and
// reports whether there were any. It renumbers the others.
func (b *Book) DropPages(s *Stretch, before examine.Clock) bool {
	had := len(s.Pages)
	s.Pages = slices.DeleteFunc(s.Pages, func(p Page) bool {
		gone := max(p.Last, p.Healed) < before
		if gone {
			b.retire(p.ref().Key)
		}
		return gone
	})
	return len(s.Pages) < had
}

// DropBoundaries forgets the buckets that lie well before a position of side 0,
// and reports whether there were any. A query looks two boundaries back from there.
func (b *Book) DropBoundaries(s *Stretch, before history.Pos) (dropped bool) {
	for len(s.Buckets) > 0 && s.Buckets[0][0]+1 < (Boundary{before}).bucket() {
		run := &s.Buckets[0]
		b.retire(s.bucketRef(run[0]).Key)
		if run[0]++; run[0] > run[1] {
			s.Buckets = s.Buckets[1:]
		}
		dropped = true
	}
	return dropped
}

// TrashDue reports whether a Save would delete anything.
func (b *Book) TrashDue() bool { return len(b.Trash) > 0 && b.Trash[0].due(now()) }
