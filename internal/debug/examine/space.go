package examine

import (
	"slices"
	"sync"
)

// space is the memory of a window's lists, which was a third of all that a long run allocated.
type space struct {
	queues               [2][]item
	byEvent, byKey       index
	firstKey             []int32
	keysOf, firstTouches [2][]int32
	names                []string
	sorted               [2][]touch
	sightings            []sighting
}

var spaces = sync.Pool{New: func() any { return new(space) }}

// recycle gives up the window's lists, once its result has been taken.
func (w *window) recycle() {
	if w.stowed == nil && len(w.items[0])+len(w.items[1]) <= 8*DefaultWindow {
		// A pointer that was left behind would keep a whole read's records alive.
		clear(w.items[0])
		clear(w.items[1])
		clear(w.space.names[:cap(w.space.names)])
		w.space.queues = w.items
		spaces.Put(w.space)
	}
}

// zeroed returns n zero items, in a list's memory if they fit.
func zeroed[S ~[]T, T any](list *S, n int) S {
	*list = slices.Grow((*list)[:0], n)[:n]
	clear(*list)
	return *list
}

// emptied returns no items, with room for n.
func emptied[T any](list *[]T, n int) []T {
	*list = slices.Grow((*list)[:0], n)
	return *list
}
