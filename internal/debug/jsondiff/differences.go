package jsondiff

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/internal/format/canon"
)

// Difference is one place inside two values of a key. Unlike a Change, it is for people: a list's items are
// lined up first, so one that was put in, taken out or moved is one difference.
type Difference struct {
	// Path is as a Change's. Its indexes are the second value's, but for an item that only the first has.
	Path string `json:"path"`
	// Expected and Actual are what the first and the second value have there, or nothing.
	Expected json.RawMessage `json:"expected,omitempty"`
	Actual   json.RawMessage `json:"actual,omitempty"`
	// MovedFrom is the index in the first value of an item that is the same in both.
	MovedFrom *int `json:"moved_from,omitempty"`
}

// mostBytesCompared bounds the time and memory that a report spends on one pair of values.
const mostBytesCompared = 4 << 20

// Differences lists the first few places inside two canonical values at which they differ, and says whether there
// are more. It has none unless both are objects, or both lists. Its values alias theirs.
func Differences(key string, x, y []byte, most int) (found []Difference, more bool) {
	if len(x)+len(y) > mostBytesCompared || !haveOneShape(x, y) {
		return nil, false
	}
	s := search{most: most + 1}
	s.compare(key, x, y, 0)
	return s.found[:min(len(s.found), most)], len(s.found) > most
}

func haveOneShape(x, y []byte) bool {
	return canon.IsObject(x) && canon.IsObject(y) || canon.IsArray(x) && canon.IsArray(y)
}

// deepest is where the search stops going down, since each level reads all that lies below it.
const deepest = 32

type search struct {
	most  int
	found []Difference
}

func (s *search) compare(path string, x, y []byte, depth int) {
	switch {
	case len(s.found) >= s.most || bytes.Equal(x, y):
	case depth == deepest || !haveOneShape(x, y):
		s.found = append(s.found, Difference{Path: path, Expected: x, Actual: y})
	case canon.IsObject(x):
		s.compareFields(path, x, y, depth+1)
	default:
		s.compareItems(path, slices.Collect(canon.Elements(x)), slices.Collect(canon.Elements(y)), depth+1)
	}
}

func (s *search) compareFields(path string, x, y []byte, depth int) {
	fields := map[string][2][]byte{}
	for side, object := range [][]byte{x, y} {
		for name, value := range canon.Members(object) {
			both := fields[string(name)]
			both[side] = value
			fields[string(name)] = both
		}
	}
	if path != "" {
		path += "."
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		s.compare(path+name, fields[name][0], fields[name][1], depth)
	}
}

func (s *search) compareItems(path string, x, y [][]byte, depth int) {
	at := func(i int) string { return fmt.Sprintf("%s[%d]", path, i) }
	for _, e := range editsOf(x, y) {
		switch {
		case len(s.found) >= s.most:
			return
		case e.to == nowhere:
			s.compare(at(e.from), x[e.from], nil, depth)
		case e.from == nowhere:
			s.compare(at(e.to), nil, y[e.to], depth)
		case bytes.Equal(x[e.from], y[e.to]):
			s.found = append(s.found, Difference{at(e.to), x[e.from], y[e.to], &e.from})
		default:
			s.compare(at(e.to), x[e.from], y[e.to], depth)
		}
	}
}
