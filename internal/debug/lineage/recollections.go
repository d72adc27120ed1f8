package lineage

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// A costly answer of Left is kept, also in the marks. It holds only for the lineage that was searched, and that changes:
// a snapshot's source comes, a gap is filled, a log is found to have begun late, or retention begins elsewhere.

// Recollection is an answer of Left.
type Recollection struct {
	Through history.Place
	Value
	Path uint64 // see pathOf
}

const (
	// costlyRecall is the distance from which an answer is worth keeping.
	costlyRecall = 4096
	// So many keys have recollections, and each so many.
	maxRecalled, maxRecalledEach = 1024, 8
)

func hashPlaces(places ...history.Place) (hash uint64) {
	for _, at := range places {
		hash = xxh3.HashStringSeed(at.Replica, hash+uint64(at.Pos))
	}
	return hash
}

// pathOf digests the links between a place and the record that gave a value or, with no such record, all of them and how the lineage
// begins. It reports false if the lineage doesn't have that record, or while links may change.
func (f *Forest) pathOf(through history.Place, value Value) (path uint64, exists bool) {
	life := f.At(through)
	if life == nil || life.tree.root == nil {
		return 0, false
	}
	if root := life.Root(); value.At == (history.Place{}) || value.Found {
		return life.tree.links + hashPlaces(root.Begins) + uint64(2*int(root.Start)+count(root.Blind())), true
	}
	writer := f.At(value.At)
	if writer == nil || value.At.Pos < writer.FirstRecord() || !life.Through(through.Pos, value.At) {
		return 0, false
	}
	return life.tree.links - writer.tree.links, true
}

func (f *Forest) remember(key string, at history.Place, distance history.Pos, value Value) {
	if distance < costlyRecall || len(f.Recalled) >= maxRecalled || len(f.Recalled[key]) >= maxRecalledEach {
		return
	}
	if path, exists := f.pathOf(at, value); exists {
		f.Recalled[strings.Clone(key)] = append(f.Recalled[key], Recollection{at, value, path})
	}
}

// DropStale forgets the recollections that are of other lineages than this forest's.
func (f *Forest) DropStale() {
	f.recalling.Lock()
	defer f.recalling.Unlock()
	for key := range f.Recalled {
		f.dropStale(key)
	}
}

func (f *Forest) dropStale(key string) {
	isStale := func(r Recollection) bool {
		path, exists := f.pathOf(r.Through, r.Value)
		return !exists || path != r.Path
	}
	if !slices.ContainsFunc(f.Recalled[key], isStale) {
		return
	}
	if left := slices.DeleteFunc(slices.Clone(f.Recalled[key]), isStale); len(left) > 0 {
		f.Recalled[strings.Clone(key)] = left
	} else {
		delete(f.Recalled, key)
	}
}
