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
	log   *timeline.Log
	index *Index
	shelf Shelf

	loadLists func() error
	parts     wait.Memo[Ref, values]
	tails     wait.Memo[history.Pos, *segment] // by their ends
	ledgers   wait.Memo[history.Pos, *Ledger]  // the same

	mu   sync.Mutex
	rows map[Ref]row
}

// NewReader takes an index that was made of the log, or nil. With none it rules nothing out.
func NewReader(log *timeline.Log, index *Index, shelf Shelf) *Reader {
	if !index.IsSound() {
		index = New(1)
	}
	r := &Reader{log: log, index: index, shelf: shelf, rows: map[Ref]row{}}
	load := wait.Once(func() (struct{}, error) { return struct{}{}, index.Ledger.load(shelf) })
	r.loadLists = func() error { _, err := load(); return err }
	return r
}

// Query asks for the records of a range that have any of some terms.
type Query struct {
	Terms    []Term
	Texts    []Term // of a product's own hashes, or of whole states
	From, To history.Pos
	// TermsIn, if set, returns more terms, which are sought only in some range.
	TermsIn func(from, to history.Pos) []Term
	// InTime, if set, reports whether a record with a time between two may matter.
	InTime func(earliest, latest int64) bool

	everyKey bool // that term is sought too
}

// termsFor returns those that a run may have.
func (q Query) termsFor(run Run, end history.Pos) []Term {
	terms := slices.Clone(q.Terms)
	if q.TermsIn != nil {
		terms = append(terms, q.TermsIn(run.From, end)...)
	}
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
				ruledOut[i] = r.ruleOut(run, q.termsFor(run, x.end(run)))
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
