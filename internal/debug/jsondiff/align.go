package jsondiff

import (
	"bytes"
	"slices"
)

// edit pairs an index of one list with one of another. The item was changed or, if it is the same in both, moved.
type edit struct{ from, to int }

// nowhere is the index of an item in the list that lacks it.
const nowhere = -1

// editsOf returns few edits that turn one list into another: index by index, unless lining the items up takes fewer.
func editsOf(x, y [][]byte) []edit {
	first, xEnd, yEnd := 0, len(x), len(y)
	for first < min(xEnd, yEnd) && bytes.Equal(x[first], y[first]) {
		first++
	}
	for first < min(xEnd, yEnd) && bytes.Equal(x[xEnd-1], y[yEnd-1]) {
		xEnd, yEnd = xEnd-1, yEnd-1
	}
	byIndex := slices.DeleteFunc(pairUp(indexes(first, xEnd), indexes(first, yEnd)), func(e edit) bool {
		return e.from == e.to && bytes.Equal(x[e.from], y[e.to])
	})
	if lined := lineUp(x[:xEnd], y[:yEnd], first); len(lined) < len(byIndex) {
		return lined
	}
	return byIndex
}

// lineUp takes the most equal items that are in one order in both lists to have stayed, and the other equal ones to
// have moved. Between two that stayed, it pairs the rest in order. It looks from one index on.
func lineUp(x, y [][]byte, first int) (edits []edit) {
	unmatched := map[string][]int{}
	for i := first; i < len(x); i++ {
		unmatched[string(x[i])] = append(unmatched[string(x[i])], i)
	}
	var matches []edit
	isMatched, sourceOf := make([]bool, len(x)), slices.Repeat([]int{nowhere}, len(y))
	for j := first; j < len(y); j++ {
		if equal := unmatched[string(y[j])]; len(equal) > 0 {
			unmatched[string(y[j])], isMatched[equal[0]], sourceOf[j] = equal[1:], true, equal[0]
			matches = append(matches, edit{equal[0], j})
		}
	}
	next := edit{first, first}
	for _, stayed := range append(longestRising(matches), edit{len(x), len(y)}) {
		var added []int
		for j := next.to; j < stayed.to; j++ {
			if sourceOf[j] == nowhere {
				added = append(added, j)
			} else {
				edits = append(edits, edit{sourceOf[j], j})
			}
		}
		removed := slices.DeleteFunc(indexes(next.from, stayed.from), func(i int) bool { return isMatched[i] })
		edits, next = append(edits, pairUp(removed, added)...), edit{stayed.from + 1, stayed.to + 1}
	}
	return edits
}

// longestRising returns a longest subsequence of matches whose from rises, by patience sorting.
func longestRising(matches []edit) (rising []edit) {
	var ends []int // for each length, the match that ends a subsequence at the lowest from
	before := make([]int, len(matches))
	for i, m := range matches {
		length, _ := slices.BinarySearchFunc(ends, m.from, func(end, from int) int { return matches[end].from - from })
		if before[i] = nowhere; length > 0 {
			before[i] = ends[length-1]
		}
		if length == len(ends) {
			ends = append(ends, i)
		}
		ends[length] = i
	}
	if len(ends) == 0 {
		return nil
	}
	for i := ends[len(ends)-1]; i != nowhere; i = before[i] {
		rising = append(rising, matches[i])
	}
	slices.Reverse(rising)
	return rising
}

func pairUp(from, to []int) []edit {
	edits := slices.Repeat([]edit{{nowhere, nowhere}}, max(len(from), len(to)))
	for n, i := range from {
		edits[n].from = i
	}
	for n, j := range to {
		edits[n].to = j
	}
	return edits
}

func indexes(from, to int) (all []int) {
	for i := from; i < to; i++ {
		all = append(all, i)
	}
	return all
}
