package lookup

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// A run of level L covers 16^L segments, in as many rows. A fingerprint's first 4L bits choose its row, and there
// the number of the segment takes their place. So all rows are about as long, and a search reads one row of each run.
//
//	fingerprint   | row     | rest |
//	in that row   | segment | rest |

const (
	levelBits = 4
	fanOut    = 1 << levelBits
	// topLevel bounds a merge, which the sweeper makes in memory.
	topLevel = 2
)

// Run is the terms of some consecutive segments.
type Run struct {
	_                struct{} `cbor:",toarray"`
	From             history.Pos
	Level            uint8
	Earliest, Latest int64 // of its records' times
	Traits           traits
	Version          uint64
}

// size counts both its segments and its rows.
func (r Run) size() int { return 1 << (levelBits * int(r.Level)) }

func (r Run) ref(row int) Ref {
	return Ref{Key: fmt.Sprintf("r/%d/%d/%d", r.From, r.Level, row), Version: r.Version}
}

func (r Run) refs() []Ref {
	refs := make([]Ref, r.size())
	for i := range refs {
		refs[i] = r.ref(i)
	}
	return refs
}

func (x *Index) end(r Run) history.Pos { return r.From - 1 + history.Pos(r.size())*x.Segment }

// restBits is how much of a fingerprint a run's rows hold.
func (x *Index) restBits(r Run) int { return fingerprintBits(x.Segment) - levelBits*int(r.Level) }

// addRun adds a segment's run, merged with those before it wherever that fills a level.
func (d *draft) addRun(run Run, terms row) (err error) {
	rows := []row{terms}
	for d.fillsALevel(d.Runs, run) {
		first := len(d.Runs) - (fanOut - 1)
		run, rows, err = d.merge(d.Runs[first:], run, rows)
		if err != nil {
			return err
		}
		d.Runs = d.Runs[:first]
	}
	d.Runs, d.rows[run] = append(d.Runs, run), rows
	return nil
}

// takeRows returns the rows of a run that is being merged away.
func (d *draft) takeRows(run Run) ([]row, error) {
	rows, unstored := d.rows[run]
	if !unstored {
		return getAll(d.shelf, run.refs(), decodeRow)
	}
	delete(d.rows, run)
	return rows, nil
}

func (x *Index) fillsALevel(runs []Run, next Run) bool {
	if next.Level == topLevel || len(runs) < fanOut-1 {
		return false
	}
	for _, run := range slices.Backward(runs[len(runs)-(fanOut-1):]) {
		if run.Level != next.Level || x.end(run)+1 != next.From {
			return false
		}
		next = run
	}
	return true
}

// merge makes one run of some earlier ones and of the last, whose rows are given.
func (d *draft) merge(earlier []Run, last Run, lastRows []row) (Run, []row, error) {
	merged := Run{From: earlier[0].From, Level: last.Level + 1, Earliest: last.Earliest, Latest: last.Latest, Traits: last.Traits}
	rows, rest := make([]row, merged.size()), d.restBits(merged)
	// Each new row takes from one row of each run, in the order of the segments, and so needs no sorting.
	spread := func(number int, old []row) {
		for i, terms := range old {
			for _, term := range terms {
				segment := uint32(number*last.size()) + term>>(rest+levelBits)
				into := i*fanOut + int(term>>rest)%fanOut
				rows[into] = append(rows[into], segment<<rest|term&(1<<rest-1))
			}
		}
	}
	for number, run := range earlier {
		old, err := d.takeRows(run)
		if err != nil {
			return Run{}, nil, err
		}
		spread(number, old)
		merged.Traits |= run.Traits
		merged.Earliest, merged.Latest = min(merged.Earliest, run.Earliest), max(merged.Latest, run.Latest)
	}
	spread(len(earlier), lastRows)
	return merged, rows, nil
}

func get[T any](shelf Shelf, ref Ref, decode func([]byte) (T, error)) (none T, _ error) {
	stored, err := shelf.Get(ref)
	if err != nil {
		return none, err
	}
	return decode(stored)
}

func getAll[T any](shelf Shelf, refs []Ref, decode func([]byte) (T, error)) ([]T, error) {
	all := make([]T, len(refs))
	var group errgroup.Group
	group.SetLimit(readsAtOnce)
	for i, ref := range refs {
		group.Go(func() (err error) {
			all[i], err = get(shelf, ref, decode)
			return err
		})
	}
	return all, group.Wait()
}

// row is numbers in ascending order. It is stored as the steps from each to the next, in two bytes each, low byte first.
// The longest step reaches no number, and is added to the next.
type row []uint32

const longestStep = math.MaxUint16

func (r row) encode() []byte {
	stored := make([]byte, 0, 2*len(r)+len(r)/4)
	var at uint32
	for _, next := range r {
		for ; next-at >= longestStep; at += longestStep {
			stored = binary.LittleEndian.AppendUint16(stored, longestStep)
		}
		stored, at = binary.LittleEndian.AppendUint16(stored, uint16(next-at)), next
	}
	return stored
}

func decodeRow(stored []byte) (row, error) {
	r := make(row, 0, len(stored)/2)
	var at uint64
	for ; len(stored) >= 2; stored = stored[2:] {
		step := binary.LittleEndian.Uint16(stored)
		at += uint64(step)
		if step != longestStep {
			r = append(r, uint32(at))
		}
	}
	if len(stored) > 0 || at > math.MaxUint32 {
		return nil, errMalformed
	}
	return r, nil
}
