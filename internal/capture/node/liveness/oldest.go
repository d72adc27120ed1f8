package liveness

import (
	"container/heap"
	"iter"
)

// byOldest is a heap of the awaited sessions, with the oldest vouch first. So a reader's call
// costs by the few recorders that are late, and not by the thousands that are on the roll.
type byOldest []*session

func (h *byOldest) Len() int           { return len(*h) }
func (h *byOldest) Less(i, j int) bool { return (*h)[i].oldest < (*h)[j].oldest }

func (h *byOldest) Swap(i, j int) {
	all := *h
	all[i], all[j] = all[j], all[i]
	all[i].slot, all[j].slot = i+1, j+1
}

func (h *byOldest) Push(s any) {
	*h = append(*h, s.(*session))
	s.(*session).slot = len(*h)
}

func (h *byOldest) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h, s.slot = nil, (*h)[:last], 0
	return s
}

// update must follow each change of whether a session is awaited, or of its oldest vouch.
func (h *byOldest) update(s *session) {
	switch {
	case s.slot == 0 && s.awaited():
		heap.Push(h, s)
	case s.awaited():
		heap.Fix(h, s.slot-1)
	case s.slot > 0:
		heap.Remove(h, s.slot-1)
	}
}

// before yields the sessions whose oldest vouch is before a moment, in no order. The loop may lower that moment.
func (h *byOldest) before(bound *moment) iter.Seq[*session] {
	return func(yield func(*session) bool) { h.walk(0, bound, yield) }
}

func (h *byOldest) walk(i int, bound *moment, yield func(*session) bool) (goesOn bool) {
	if i >= len(*h) || (*h)[i].oldest >= *bound {
		return true
	}
	return yield((*h)[i]) && h.walk(2*i+1, bound, yield) && h.walk(2*i+2, bound, yield)
}
