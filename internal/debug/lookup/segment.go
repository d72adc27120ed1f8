package lookup

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// segment is what the index keeps of some consecutive records. It knows nothing of those before, so many can be read at once.
type segment struct {
	log      *timeline.Log
	from, to history.Pos
	width    int // of its fingerprints

	running uint64 // the low half of the state hash so far

	terms            row
	earliest, latest int64
	traits           traits

	drifts  []Drift // that its own records show
	uses    []use
	numbers map[Term]int32 // of the last uses: those since a record listed the whole state

	firstListing, lastListing history.Pos // such records
	checked                   history.Pos // the last check
	opensFull                 bool        // it opens the log with a state that isn't empty
	lacksRecords              bool
}

// use is what a segment's records say of a key.
type use struct {
	value             // as the last of them left it
	first history.Pos // if that is an event
	found uint64      // by that
}

func newSegment(log *timeline.Log, from, to history.Pos, width int) (*segment, error) {
	start, err := log.ProgressAt(from - 1)
	if err != nil {
		return nil, err
	}
	size := min(to+1-from, longestSegment)
	s := emptySegment(from, to, width, start.State.Lo)
	s.log, s.lacksRecords = log, len(log.Lacks(from, to)) > 0
	s.terms, s.uses, s.numbers = make(row, 0, 2*size), make([]use, 0, size), make(map[Term]int32, size)
	if start.Blind || s.lacksRecords {
		s.add(anything)
		s.traits, s.earliest, s.latest = hasAnything, math.MinInt64, math.MaxInt64
	}
	return s, nil
}

func emptySegment(from, to history.Pos, width int, running uint64) *segment {
	return &segment{from: from, to: to, width: width, running: running, earliest: math.MaxInt64, latest: math.MinInt64, numbers: map[Term]int32{}}
}

func (s *segment) add(term Term) { s.terms = append(s.terms, term.fingerprint(s.width)) }

// readCached takes all the records through the cache.
func (s *segment) readCached() error {
	s.log.Expect(s.from, s.to)
	for _, part := range s.log.Saved(s.from, s.to) {
		for e, err := range s.log.Scan(part.From, part.To) {
			if err != nil {
				return err
			}
			s.take(e.Record)
		}
	}
	s.Close()
	return nil
}

func (s *segment) Add(records []*history.Record) {
	for _, r := range records {
		s.take(r)
	}
}

func (s *segment) Close() {
	sortHashes(s.terms, func(term *uint32) uint64 { return uint64(*term) << (64 - s.width) })
	s.terms = slices.Compact(s.terms)
	sortHashes(s.lastUses(), func(u *use) uint64 { return uint64(u.key) })
}

// sortHashes sorts by numbers that are spread evenly: into about as many buckets as there are items, and then within each.
func sortHashes[T any](items []T, hash func(*T) uint64) {
	shift := 64 - bits.Len(uint(len(items)))
	starts := make([]int32, 1<<(64-shift)+1)
	for i := range items {
		starts[hash(&items[i])>>shift]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	unsorted := slices.Clone(items)
	for i := range unsorted {
		start := &starts[hash(&unsorted[i])>>shift]
		*start--
		items[*start] = unsorted[i]
	}
	for i := 1; i < len(items); i++ {
		for j := i; j > 0 && hash(&items[j]) < hash(&items[j-1]); j-- {
			items[j], items[j-1] = items[j-1], items[j]
		}
	}
}

func (s *segment) lastUses() []use { return s.uses[len(s.uses)-len(s.numbers):] }

// lastValue returns what a segment that has been read leaves in a key. Its position is zero if the segment doesn't name the key.
func (s *segment) lastValue(key Term) value {
	uses := s.lastUses()
	i, found := slices.BinarySearchFunc(uses, key, func(u use, key Term) int { return cmp.Compare(u.key, key) })
	if !found {
		return value{}
	}
	return uses[i].value
}

func (s *segment) take(e *history.Record) {
	if e.Extra != nil {
		s.takeExtra(e)
	}
	if e.Kind != history.Event {
		s.takeState(e)
	}
	findsValues := e.Kind == history.Event && !e.Whole()
	for i := range e.Changes {
		c := &e.Changes[i]
		key, found, left := Text(c.Key), history.KeyHash(c.Key, c.Before).Lo, history.KeyHash(c.Key, c.After).Lo
		s.running += left - found
		number, known := s.numbers[key]
		if !known {
			number = int32(len(s.uses))
			s.numbers[key], s.uses = number, append(s.uses, use{value: value{key: key}})
			s.add(key)
		}
		u := &s.uses[number]
		switch {
		case !findsValues:
		case !known:
			u.first, u.found = e.Pos, found
		case found != u.hash:
			s.drifts = append(s.drifts, u.driftTo(found, e.Pos))
		}
		u.hash, u.pos = left, e.Pos
	}
	if e.Kind != history.Event {
		s.running = e.Extra.State.Lo
	}
	s.add(Term(s.running))
	s.earliest, s.latest = min(s.earliest, e.Time), max(s.latest, e.Time)
}

func (s *segment) takeExtra(e *history.Record) {
	if e.Extra.OwnHash != "" {
		s.add(Text(e.Extra.OwnHash))
		s.traits |= hasTexts
	}
	if e.Whole() && len(e.Changes) == 1 {
		s.add(Text(string(e.Changes[0].After)))
		s.traits |= hasTexts
	}
	restates := e.Kind != history.Event && (e.Extra.Listed || e.Extra.State.Lo != s.running)
	if restates || e.Whole() {
		s.add(everyKey)
		s.traits |= hasEveryKey
	}
}

func (s *segment) takeState(e *history.Record) {
	switch added := e.Extra.State.Lo - s.running; {
	case e.Kind == history.Restore && e.Pos == 1:
		s.opensFull = e.Extra.State != history.StateHash{}
	case added != 0:
		s.drifts = append(s.drifts, Drift{Pos: e.Pos, Kind: e.Kind, Added: added})
	}
	if e.Kind == history.Check {
		s.checked = e.Pos
	}
	if e.Extra.Listed {
		s.firstListing, s.lastListing = cmp.Or(s.firstListing, e.Pos), e.Pos
		clear(s.numbers)
	}
}
