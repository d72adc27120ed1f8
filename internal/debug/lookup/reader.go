package lookup

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/timeline"
)

// keptRows bounds a reader's cache.
const keptRows = 1024

// Reader asks an index about its log. It is safe for concurrent use.
type Reader struct {
	log    *timeline.Log
	index  *Index
	shelf  Shelf
	ledger func() (*Ledger, error)

	mu   sync.Mutex
	rows map[Ref]row
}

// NewReader takes an index that was made of the log, or nil. With none it rules nothing out.
func NewReader(log *timeline.Log, index *Index, shelf Shelf) *Reader {
	if !index.IsSound() {
		index = New(1)
	}
	r := &Reader{log: log, index: index, shelf: shelf, rows: map[Ref]row{}}
	r.ledger = wait.Once(r.readTail)
	return r
}

// Query asks for the records of a range that have any of some terms.
type Query struct {
	Terms    []Term
	Texts    []Term // of a product's own hashes, or of whole states
	From, To history.Pos
	// InTime, if set, reports whether a record with a time between two may matter.
	InTime func(earliest, latest int64) bool

	everyKey bool // that term is sought too
}

// termsFor returns those that a run may have.
func (q Query) termsFor(run Run) []Term {
	terms := slices.Clone(q.Terms)
	if run.Traits&hasTexts != 0 {
		terms = append(terms, q.Texts...)
	}
	if run.Traits&hasAnything != 0 {
		terms = append(terms, anything)
	}
	if run.Traits&hasEveryKey != 0 && q.everyKey {
		terms = append(terms, everyKey)
	}
	return terms
}

// Narrow returns the positions at which such records may lie.
func (r *Reader) Narrow(q Query) history.Positions {
	x := r.index
	ruledOut := make([]history.Positions, len(x.Runs))
	var group errgroup.Group
	group.SetLimit(readsAtOnce)
	for i, run := range x.Runs {
		switch {
		case x.end(run) < q.From || q.To < run.From:
		case q.InTime != nil && !q.InTime(run.Earliest, run.Latest):
			ruledOut[i] = history.Between(run.From, x.end(run))
		default:
			group.Go(func() error {
				ruledOut[i] = r.ruleOut(run, q.termsFor(run))
				return nil
			})
		}
	}
	_ = group.Wait() // none fails
	all := history.PositionsOf(slices.Concat(ruledOut...)).Without(history.Between(1, x.Unread))
	return history.Between(q.From, q.To).Without(all)
}

// ruleOut returns the segments of a run that have none of some terms.
func (r *Reader) ruleOut(run Run, terms []Term) (ruledOut history.Positions) {
	x, rest := r.index, r.index.restBits(run)
	byRow := map[uint32][]uint32{}
	for _, term := range terms {
		fingerprint := term.fingerprint(fingerprintBits(x.Segment))
		byRow[fingerprint>>rest] = append(byRow[fingerprint>>rest], fingerprint&(1<<rest-1))
	}
	mayHave := make([]bool, run.size())
	for number, sought := range byRow {
		held, err := r.row(run.ref(int(number)))
		if err != nil { // the records say the same, more slowly
			return nil
		}
		for segment := range mayHave {
			has := func(term uint32) bool {
				_, found := slices.BinarySearch(held, uint32(segment)<<rest|term)
				return found
			}
			mayHave[segment] = mayHave[segment] || slices.ContainsFunc(sought, has)
		}
	}
	for segment, may := range mayHave {
		if from := run.From + history.Pos(segment)*x.Segment; !may {
			ruledOut = ruledOut.Add(from, from+x.Segment-1)
		}
	}
	return ruledOut
}

func (r *Reader) row(ref Ref) (row, error) {
	r.mu.Lock()
	held, known := r.rows[ref]
	r.mu.Unlock()
	if known {
		return held, nil
	}
	held, err := get(r.shelf, ref, decodeRow)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && len(r.rows) < keptRows {
		r.rows[ref] = held
	}
	return held, err
}

// BearingOn returns the positions of a range that may say what one of some keys holds.
func (r *Reader) BearingOn(keys []string, from, to history.Pos) history.Positions {
	var terms []Term
	for _, key := range keys {
		terms = append(terms, Text(key))
	}
	return r.Narrow(Query{Terms: terms, From: from, To: to, everyKey: true})
}

// LastBearingOn returns the last part of a range that may say what one of some keys holds. It is zero if none does.
func (r *Reader) LastBearingOn(keys []string, from, to history.Pos) (history.Interval, error) {
	x := r.index
	if to > x.Through {
		return history.Interval{From: max(from, x.Through+1), To: to}, nil
	}
	unusual := r.BearingOn(nil, from, to)
	for _, part := range slices.Backward(r.BearingOn(keys, from, to)) {
		for last := part.To; last >= part.From; {
			first := max(part.From, (last-1)/x.Segment*x.Segment+1)
			if unusual.Has(first) {
				return history.Interval{From: first, To: last}, nil
			}
			blocks, err := r.log.Naming(keys, first, last)
			if err != nil {
				return history.Interval{}, err
			} else if n := len(blocks); n > 0 {
				return history.Interval{From: blocks[n-1].From, To: blocks[n-1].To}, nil
			}
			last = first - 1
		}
	}
	return history.Interval{}, nil
}

// Ledger returns one that has all the drifts of the log's retained records, or nil if the index can't tell.
// To settle the records past the index it reads them, and the last value of every key.
func (r *Reader) Ledger() *Ledger {
	if r.index.Through <= r.log.Expired || r.index.Ledger.Unsure > r.log.Expired || len(r.log.Missing) > 0 {
		return nil
	}
	ledger, err := r.ledger()
	if err != nil || ledger.Unsure > r.log.Expired { // a scan meets any error that matters again
		return nil
	}
	return ledger
}

func (r *Reader) readTail() (*Ledger, error) {
	ledger := r.index.Ledger
	ledger.expire(r.log.Expired)
	if r.index.Through >= r.log.End {
		return &ledger, nil
	}
	r.log.Expect(r.index.Through+1, r.log.End)
	if err := ledger.load(r.shelf); err != nil {
		return nil, err
	}
	tail, err := newSegment(r.log, r.index.Through+1, r.log.End, fingerprintBits(r.index.Segment))
	if err == nil {
		err = tail.readOn(r.log.End)
	}
	if err != nil {
		return nil, err
	}
	ledger.settle(tail)
	return &ledger, nil
}
