package pass

import (
	"iter"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// The judge compares own hashes wherever two lanes hold the same events, and each comparison overwrites what the last one noted.
// So of a run of equal hashes it needs only the first and the last. Of unequal ones it also needs the last two between
// which the running hashes' distance changed, and to know that no distance is the one that opens a split.
//
// Cuts are counted here from the last match before the window, so that all lanes count alike.

// siftedOwn is a record with an own hash, and what the window has added to the lane by then.
type siftedOwn struct {
	*history.Record
	applied judge.Events
	sum     uint64
	offset  int32
}

func (l *windowLane) cutOf(own *siftedOwn) judge.Events {
	return own.applied.Add(judge.Events{Size: uint64(len(l.carried)), Digest: l.carriedDigest})
}

// thinOwns gives each lane the own hashes that the judge needs.
func (s *sieve) thinOwns(w *window) {
	// Every lane passes through the sizes between these two inside the window.
	var first, last, owns uint64 = 0, ^uint64(0), 0
	for i := range w.lanes {
		l := &w.lanes[i]
		first, last = max(first, uint64(len(l.carried))), min(last, uint64(len(l.carried))+l.applied.Size)
		owns += uint64(len(s.rows[i].owns))
	}
	if owns == 0 {
		return
	}
	last -= min(last, w.skipsApart) // a lane that has skipped events is taken to be behind by those
	s.keptSizes = sized(s.keptSizes, int(last))
	clear(s.keptSizes)
	w.ownsThinned = s.ownsHoldStill()
	for i := range s.rows {
		for j := i + 1; j < len(s.rows) && w.ownsThinned; j++ {
			w.ownsThinned = s.pickOwns(w, [2]int{i, j}, first, last)
		}
	}
	for i := range s.rows {
		l := &w.lanes[i]
		l.owned = len(s.rows[i].owns) > 0
		for _, own := range s.rows[i].owns {
			size := l.cutOf(&own).Size
			if inside := first < size && size < last; !w.ownsThinned || !inside || s.keptSizes[size] {
				l.owns = append(l.owns, windowOwn{own.applied, xxh3.HashString(own.Extra.OwnHash), own.sum, own.offset, own.Kind})
			}
		}
	}
}

// ownsHoldStill reports whether no lane gives two hashes at one cut.
func (s *sieve) ownsHoldStill() bool {
	for i := range s.rows {
		owns := s.rows[i].owns
		for j := 1; j < len(owns); j++ {
			if owns[j].applied.Size == owns[j-1].applied.Size && owns[j].Extra.OwnHash != owns[j-1].Extra.OwnHash {
				return false
			}
		}
	}
	return true
}

// pickOwns notes the sizes at which the judge must compare two lanes. It reports whether their hashes are all equal, or all unequal.
func (s *sieve) pickOwns(w *window, lanes [2]int, first, last uint64) bool {
	var distances []uint64
	var previous uint64 // size
	var change [2]uint64
	wereEqual := false
	for size, owns := range s.sameCuts(w, lanes) {
		if size <= first || size >= last {
			continue
		}
		equal, distance := owns[0].Extra.OwnHash == owns[1].Extra.OwnHash, owns[0].sum-owns[1].sum
		if previous == 0 {
			s.keptSizes[size], wereEqual = true, equal
		}
		if equal != wereEqual {
			return false
		}
		if !equal && (previous == 0 || distance != distances[len(distances)-1]) {
			distances, change = append(distances, distance), [2]uint64{previous, size}
		}
		previous = size
	}
	if previous > 0 {
		s.keptSizes[previous], s.keptSizes[change[0]], s.keptSizes[change[1]] = true, true, true
	}
	if len(distances) > 0 {
		w.mismatches = append(w.mismatches, mismatch{lanes, distances})
	}
	return true
}

// sameCuts yields two lanes' first own hashes at each cut at which both gave one, with its size.
func (s *sieve) sameCuts(w *window, lanes [2]int) iter.Seq2[uint64, [2]*siftedOwn] {
	return func(yield func(uint64, [2]*siftedOwn) bool) {
		xs, ys := s.rows[lanes[0]].owns, s.rows[lanes[1]].owns
		for len(xs) > 0 && len(ys) > 0 {
			x, y := w.lanes[lanes[0]].cutOf(&xs[0]), w.lanes[lanes[1]].cutOf(&ys[0])
			if x == y && !yield(x.Size, [2]*siftedOwn{&xs[0], &ys[0]}) {
				return
			}
			if x.Size <= y.Size {
				xs = xs[1:]
			}
			if y.Size <= x.Size {
				ys = ys[1:]
			}
		}
	}
}
