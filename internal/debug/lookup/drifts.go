package lookup

import (
	"cmp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// mostDrifts is how many are kept of a log, since every query reads the directory. Readers scan a log that has had more.
const mostDrifts = 64

// Drift is a change that one log's records show, with no help from another's: an event doesn't find
// in a key what the log last left there, or a check or a restore doesn't state the running hash.
type Drift struct {
	_     struct{} `cbor:",toarray"`
	Pos   history.Pos
	Kind  history.Kind // of the record there
	Added uint64       // to the low half of the state hash
	// Key is the one that an event found changed, and Left the last record before to give it, if any did.
	Key  Term
	Left history.Pos
}

// Ledger has a log's drifts, and what it takes to find the next. It knows nothing of lineages: values outlast any restore that lists none.
type Ledger struct {
	Drifts []Drift // in order
	// Unsure is the last record that may have a part in a drift which isn't listed.
	Unsure history.Pos
	// Checked is the last check.
	Checked history.Pos
	// Complete is the record from which on a key that no list has is absent, for as long as that record is retained. It is zero if there is none.
	Complete history.Pos
	Lists    []*List // the oldest first
}

// HasDriftOf reports whether it lists one of a key.
func (g *Ledger) HasDriftOf(key string) bool {
	term := Text(key)
	return slices.ContainsFunc(g.Drifts, func(d Drift) bool { return d.Key == term })
}

func (g *Ledger) expire(expired history.Pos) {
	g.Unsure = max(g.Unsure, expired)
	if g.Complete <= expired {
		g.Complete = 0
	}
	g.Drifts = slices.DeleteFunc(slices.Clone(g.Drifts), func(d Drift) bool { return d.Pos <= expired })
	g.Lists = slices.DeleteFunc(slices.Clone(g.Lists), func(l *List) bool { return l.Through <= expired })
}

func (g *Ledger) load(shelf Shelf) error {
	var loading errgroup.Group
	for _, list := range g.Lists {
		loading.Go(func() error { return list.load(shelf) })
	}
	return loading.Wait()
}

// A finder returns what a ledger's lists have of a key.
type finder func(Term) (_ value, found bool)

// find is the finder of a ledger whose lists are loaded.
func (g *Ledger) find(key Term) (_ value, found bool) {
	for _, list := range slices.Backward(g.Lists) {
		if left, found := list.loaded.find(key); found {
			return left, true
		}
	}
	return value{}, false
}

// settle adds the drifts of the next segment: those that its own records show, and those at some of its keys' first uses.
func (g *Ledger) settle(s *segment, uses []use, find finder) {
	g.Checked = max(g.Checked, s.checked)
	if s.opensFull {
		g.Complete = 0
	}
	if s.lacksRecords {
		g.Unsure = s.to
	}
	g.Drifts = append(g.Drifts, s.drifts...)
	g.Drifts = append(g.Drifts, g.firstUsesDrifts(s, uses, find)...)
	slices.SortStableFunc(g.Drifts, func(x, y Drift) int { return cmp.Compare(x.Pos, y.Pos) })
	if excess := len(g.Drifts) - mostDrifts; excess > 0 {
		g.Unsure, g.Drifts = max(g.Unsure, g.Drifts[excess-1].Pos), slices.Clone(g.Drifts[excess:])
	}
}

// usesEach is one goroutine's share of a segment's keys. Each misses the processor's cache, and the next segment waits for them all.
const usesEach = 1024

func (g *Ledger) firstUsesDrifts(s *segment, uses []use, find finder) []Drift {
	shares := slices.Collect(slices.Chunk(uses, usesEach))
	drifts := make([][]Drift, len(shares))
	var work sync.WaitGroup
	for i, share := range shares {
		work.Go(func() {
			for _, u := range share {
				if left, known := g.leftBefore(s, u, find); known && left.hash != u.found {
					drifts[i] = append(drifts[i], left.driftTo(u.found, u.first))
				}
			}
		})
	}
	work.Wait()
	return slices.Concat(drifts...)
}

// leftBefore returns what a key's first use in the next segment should have found, if that is known.
func (g *Ledger) leftBefore(s *segment, u use, find finder) (_ value, known bool) {
	absent := value{key: u.key}
	switch {
	case u.first == 0:
		return absent, false
	case s.firstListing != 0 && u.first > s.firstListing:
		return absent, true
	}
	if left, found := find(u.key); found {
		return left, true
	}
	return absent, g.Complete != 0
}

// addValues adds a list for the next segment.
func (g *Ledger) addValues(s *segment) {
	if s.lastListing != 0 {
		g.Lists, g.Complete = nil, s.lastListing
	}
	uses := s.lastUses()
	list := &List{From: s.from, Through: s.to, Len: len(uses), loaded: make(values, len(uses))}
	for i, u := range uses {
		list.loaded[i] = u.value
	}
	for i, previous := range slices.Backward(g.Lists) {
		// One that has begun to expire is left to do so, or the hashes of expired values would stay for good.
		if previous.Len > listRatio*list.Len || previous.From <= s.log.Expired {
			break
		}
		list.absorb(previous)
		g.Lists = slices.Delete(g.Lists, i, i+1)
	}
	g.Lists = append(g.Lists, list)
}
