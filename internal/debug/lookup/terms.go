package lookup

import (
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Term is a hash of something that a record has. That of a running state hash is its low half.
type Term uint64

// Text returns the term of a key, of a product's own hash, or of the value that stands for a whole state.
func Text(text string) Term { return Term(xxh3.HashString(text)) }

// No key has these, since keys are valid UTF-8.
var (
	// anything is the term of a segment that couldn't be read whole, or whose state hashes are unknown.
	anything = Text("\xffanything")
	// everyKey is that of a record which bears on keys that it doesn't name: it lists the state,
	// is of a whole state, or states another hash than the running one.
	everyKey = Text("\xffevery key")
)

// fingerprintBits is how much of a term is kept. A segment with one term for each
// record then seems to have one in 2^15 of the others, and a term takes two bytes.
func fingerprintBits(segment history.Pos) int { return bits.Len64(uint64(segment-1)) + 15 }

func (t Term) fingerprint(width int) uint32 { return uint32(t >> (64 - width)) }

// termList gathers a segment's terms and times.
type termList struct {
	width            int
	fingerprints     []uint32
	earliest, latest int64
}

func newTermList(segment history.Pos) *termList {
	return &termList{width: fingerprintBits(segment), fingerprints: make([]uint32, 0, 2*segment), earliest: math.MaxInt64, latest: math.MinInt64}
}

func (t *termList) add(term Term) { t.fingerprints = append(t.fingerprints, term.fingerprint(t.width)) }

func (t *termList) row() row {
	slices.Sort(t.fingerprints)
	return slices.Compact(t.fingerprints)
}

// read adds the terms of a range. It passes each record on to take, which tells it of the keys that are new.
func (t *termList) read(log *timeline.Log, from, to history.Pos, take func(e *timeline.Entry, running uint64, met func(Term)) uint64) error {
	start, err := log.ProgressAt(from - 1)
	if err != nil {
		return err
	}
	if start.Blind || len(log.Lacks(from, to)) > 0 {
		t.add(anything)
		t.earliest, t.latest = math.MinInt64, math.MaxInt64
	}
	running := start.State.Lo
	for _, part := range log.Saved(from, to) {
		for e, err := range log.Scan(part.From, part.To) {
			if err != nil {
				return err
			}
			if e.Extra != nil {
				t.addExtra(e, running)
			}
			running = take(e, running, t.add)
			t.add(Term(running))
			t.earliest, t.latest = min(t.earliest, e.Time), max(t.latest, e.Time)
		}
	}
	return nil
}

func (t *termList) addExtra(e *timeline.Entry, running uint64) {
	if e.Extra.OwnHash != "" {
		t.add(Text(e.Extra.OwnHash))
	}
	if e.Whole() && len(e.Changes) == 1 {
		t.add(Text(string(e.Changes[0].After)))
	}
	restates := e.Kind != history.Event && (e.Extra.Listed || e.Extra.State.Lo != running)
	if restates || e.Whole() {
		t.add(everyKey)
	}
}
