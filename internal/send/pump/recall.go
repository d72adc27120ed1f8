package pump

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// mostRecalled bounds a recall, and so the memory of each log that is being recovered.
const mostRecalled = 256

// recall is the last records that a dead recorder's run has saved, or found saved. A server in a crash loop gives the same
// ones again in each life, so the next dead recorder's run is compared with these, and needs no node for that. A live
// run always asks: its host is told that those records are saved, and the nodes must then keep them for a retention more.
//
// The nil recall has none.
type recall struct {
	from    history.Pos
	digests []protocol.Digest
}

// note adds the record at a position, and forgets the others unless it lies among them or follows them.
func (r *recall) note(pos history.Pos, digest protocol.Digest) {
	switch end := r.end(); {
	case r.from <= pos && pos < end:
		r.digests[pos-r.from] = digest
	case pos != end:
		r.from, r.digests = pos, append(r.digests[:0], digest)
	case len(r.digests) == mostRecalled:
		r.from, r.digests = r.from+1, append(r.digests[1:], digest)
	default:
		r.digests = append(r.digests, digest)
	}
}

func (r *recall) end() history.Pos { return r.from + history.Pos(len(r.digests)) }

func (r *recall) holds(pos history.Pos) bool { return r != nil && r.from <= pos && pos < r.end() }

// has reports whether it has all of some records.
func (r *recall) has(from history.Pos, digests []protocol.Digest) bool {
	to := from + history.Pos(len(digests))
	return r.holds(from) && r.holds(to-1) && slices.Equal(r.digests[from-r.from:to-r.from], digests)
}

// beginRecall is for a run that has just been placed.
func (w *writer) beginRecall() {
	if w.recall == nil && w.told.numbered && w.recovered && w.next != nil && w.next.recovered {
		w.recall = new(recall)
	}
}

// bequeathRecall is for a run that has sent all. One that failed, or met expired positions, may have read more than it saved.
func (w *writer) bequeathRecall() {
	isAllSaved := w.state == writing && !w.metExpiry && w.recall != nil && w.recall.end() <= w.log.Saved()+1
	if isAllSaved && w.next != nil && w.next.recovered {
		w.next.recall = w.recall
	}
	w.recall = nil
}
