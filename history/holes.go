package history

import (
	"iter"
	"math"
	"slices"
	"sort"
)

// hole is an inclusive range of one origin's numbers.
type hole struct{ from, to uint64 }

// holeList is one origin's holes: sorted, and neither touching nor empty. They lie in
// short pages, none empty, so that filling one of a million doesn't move all the others.
type holeList [][]hole

const holesPerPage = 512

func (l holeList) all() iter.Seq[hole] {
	return func(yield func(hole) bool) {
		for _, page := range l {
			for _, h := range page {
				if !yield(h) {
					return
				}
			}
		}
	}
}

// clone shares all pages but the last, which is the only one that is changed in place.
func (l holeList) clone() holeList {
	clone := slices.Clone(l)
	if last := len(l) - 1; last >= 0 {
		clone[last] = slices.Clone(l[last])
	}
	return clone
}

// walk goes up through one origin's numbers.
type walk struct {
	page []hole
	rest holeList
	top  uint64
}

// at says whether the cut has a number, and through which number that goes on.
func (w *walk) at(seq uint64) (has bool, through uint64) {
	for {
		switch {
		case seq > w.top:
			return false, math.MaxUint64
		case len(w.page) == 0 && len(w.rest) == 0:
			return true, w.top
		case len(w.page) == 0:
			w.page, w.rest = w.rest[0], w.rest[1:]
		case w.page[0].to < seq:
			w.page = w.page[1:]
		case w.page[0].from > seq:
			return true, w.page[0].from - 1
		default:
			return false, w.page[0].to
		}
	}
}

func (l holeList) len() (n int) {
	for _, page := range l {
		n += len(page)
	}
	return n
}

// find returns the place of the hole that a number is in, if any.
func (l holeList) find(seq uint64) (page, i int, found bool) {
	if page = sort.Search(len(l), func(p int) bool { return l[p][len(l[p])-1].to >= seq }); page == len(l) {
		return 0, 0, false
	}
	i = sort.Search(len(l[page]), func(i int) bool { return l[page][i].to >= seq })
	return page, i, l[page][i].from <= seq
}

// append adds a hole past all the others, and returns how many more there are.
func (l *holeList) append(h hole) (added int) {
	if len(*l) > 0 {
		page := &(*l)[len(*l)-1]
		if last := &(*page)[len(*page)-1]; last.to+1 == h.from {
			last.to = h.to
			return 0
		} else if len(*page) < holesPerPage {
			*page = append(*page, h)
			return 1
		}
	}
	*l = append(*l, []hole{h})
	return 1
}

// fill takes a number out of its hole, and returns how many more holes there are.
func (l *holeList) fill(seq uint64) (added int, found bool) {
	p, i, found := l.find(seq)
	if !found {
		return 0, false
	}
	page := (*l)[p]
	if p < len(*l)-1 {
		page = slices.Clone(page)
	}
	halves := slices.DeleteFunc([]hole{{page[i].from, seq - 1}, {seq + 1, page[i].to}}, func(h hole) bool { return h.from > h.to })
	switch page = slices.Replace(page, i, i+1, halves...); {
	case len(page) == 0:
		*l = slices.Delete(*l, p, p+1).clone() // its new last page may be shared
	case len(page) > holesPerPage:
		*l = slices.Replace(*l, p, p+1, slices.Clone(page[:len(page)/2]), slices.Clone(page[len(page)/2:]))
	default:
		(*l)[p] = page
	}
	return len(halves) - 1, true
}
