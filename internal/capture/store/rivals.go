package store

import (
	"sync"

	"example.com/splitpoint/internal/format/pack"
)

// mostRivals bounds their memory, since a run whose recorder has died is never closed. A run that is forgotten is warned late.
const mostRivals = 1 << 19

// rivals has the tags of the runs that are opened on arrival, whoever leads them. A writer learns that a later run
// has records from a node that has opened both, and the two may have different leads. So these are the
// unclosed runs that a later one follows, and those later ones until they have a record here.
type rivals struct {
	closed func(claim []byte) bool

	mu   sync.RWMutex // taken after a room's
	tags map[uint32]bool
}

// reviewRoom is review for all of a locked room's logs.
func (v *rivals) reviewRoom(r *room) {
	for i := 1; i < len(r.runs); i++ {
		if r.isNewest(i) && !r.isNewest(i-1) {
			v.review(r, r.runs[i].replica)
		}
	}
}

// review brings the tags of one of a locked room's logs up to date.
func (v *rivals) review(r *room, replica string) {
	first, _ := r.find(replica, 0)
	if first == len(r.runs) || r.isNewest(first) {
		return
	}
	followsUnclosed := false
	for i := first; i < len(r.runs) && r.runs[i].replica == replica; i++ {
		run := &r.runs[i]
		mayNeedWarning := !r.isNewest(i) && !v.closed(run.claim)
		isEmpty := run.held.last() == nil && run.held.Expired == 0
		v.set(pack.Tag(r.name, replica, run.epoch), mayNeedWarning || followsUnclosed && isEmpty)
		followsUnclosed = followsUnclosed || mayNeedWarning
	}
}

func (v *rivals) set(tag uint32, isRival bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !isRival {
		delete(v.tags, tag)
		return
	}
	for other := range v.tags {
		if len(v.tags) < mostRivals {
			break
		}
		delete(v.tags, other)
	}
	v.tags[tag] = true
}

func (v *rivals) has(tag uint32) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.tags[tag]
}

func (v *rivals) hasAny(tags []byte) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return len(v.tags) > 0 && anyTag(tags, func(tag uint32) bool { return v.tags[tag] })
}
