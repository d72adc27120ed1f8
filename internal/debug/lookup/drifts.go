package lookup

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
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

func (g *Ledger) expire(expired history.Pos) {
	g.Unsure = max(g.Unsure, expired)
	if g.Complete <= expired {
		g.Complete = 0
	}
	g.Drifts = slices.DeleteFunc(slices.Clone(g.Drifts), func(d Drift) bool { return d.Pos <= expired })
	g.Lists = slices.DeleteFunc(slices.Clone(g.Lists), func(l *List) bool { return l.Through <= expired })
}

// tail is a copy of a ledger, with records that are in none of its lists.
type tail struct {
	Ledger
	expired history.Pos
	uses    []use
	numbers map[Term]int // of the last uses: those since a record listed the whole state

	firstListing, lastListing history.Pos // such records
}

// use is what a tail's records say of a key.
type use struct {
	value             // as the last of them left it
	pos   history.Pos // of the first, if that is an event
	found uint64      // by that
}

func (g *Ledger) resume(log *timeline.Log) *tail {
	t := &tail{Ledger: *g, expired: log.Expired, numbers: map[Term]int{}}
	t.expire(log.Expired)
	return t
}

// take follows a record, and tells met of each key that is new to the tail. Given the low half of the running hash, it returns the next.
func (t *tail) take(e *timeline.Entry, running uint64, met func(Term)) uint64 {
	if e.Kind != history.Event {
		t.takeState(e, running)
	}
	findsValues := e.Kind == history.Event && !e.Whole()
	for i := range e.Changes {
		c := &e.Changes[i]
		key, found, left := Text(c.Key), history.KeyHash(c.Key, c.Before).Lo, history.KeyHash(c.Key, c.After).Lo
		running += left - found
		number, known := t.numbers[key]
		if !known {
			number = len(t.uses)
			t.numbers[key], t.uses = number, append(t.uses, use{value: value{key: key}})
			met(key)
		}
		u := &t.uses[number]
		switch {
		case findsValues && known:
			t.note(e.Pos, history.Event, found-u.hash)
		case findsValues:
			u.pos, u.found = e.Pos, found
		}
		u.hash = left
	}
	if e.Kind != history.Event {
		return e.Extra.State.Lo
	}
	return running
}

func (t *tail) takeState(e *timeline.Entry, running uint64) {
	switch opens := e.Kind == history.Restore && e.Pos == 1; {
	case !opens:
		t.note(e.Pos, e.Kind, e.Extra.State.Lo-running)
	case e.Extra.State != history.StateHash{}:
		t.Complete = 0
	}
	if e.Kind == history.Check {
		t.Checked = e.Pos
	}
	if e.Extra.Listed {
		t.firstListing, t.lastListing = cmp.Or(t.firstListing, e.Pos), e.Pos
		clear(t.numbers)
	}
}

func (t *tail) note(pos history.Pos, kind history.Kind, added uint64) {
	if added != 0 {
		t.Drifts = append(t.Drifts, Drift{Pos: pos, Kind: kind, Added: added})
	}
}

func (g *Ledger) load(shelf Shelf) error {
	var loading errgroup.Group
	for _, list := range g.Lists {
		loading.Go(func() error { return list.load(shelf) })
	}
	return loading.Wait()
}

// settle holds each key's first use against the lists, which must be loaded.
func (t *tail) settle() {
	for _, u := range t.uses {
		if left, known := t.leftBefore(u); known {
			t.note(u.pos, history.Event, u.found-left)
		}
	}
	slices.SortStableFunc(t.Drifts, func(x, y Drift) int { return cmp.Compare(x.Pos, y.Pos) })
	if excess := len(t.Drifts) - mostDrifts; excess > 0 {
		t.Unsure, t.Drifts = max(t.Unsure, t.Drifts[excess-1].Pos), slices.Clone(t.Drifts[excess:])
	}
}

// leftBefore returns what a key's first use should have found, if that is known.
func (t *tail) leftBefore(u use) (hash uint64, known bool) {
	switch {
	case u.pos == 0:
		return 0, false
	case t.firstListing != 0 && u.pos > t.firstListing:
		return 0, true
	}
	for _, list := range slices.Backward(t.Lists) {
		if hash, found := list.find(u.key); found {
			return hash, true
		}
	}
	return 0, t.Complete != 0
}

// store returns the ledger through the tail's end, with a list for the tail's range.
func (t *tail) store(shelf Shelf, from, through history.Pos) (Ledger, error) {
	if err := t.load(shelf); err != nil {
		return Ledger{}, err
	}
	t.settle()
	if t.lastListing != 0 {
		t.Lists, t.Complete = nil, t.lastListing
	}
	list := &List{From: from, Through: through, loaded: make([]value, 0, len(t.numbers))}
	for _, u := range t.uses[len(t.uses)-len(t.numbers):] {
		list.loaded = append(list.loaded, u.value)
	}
	slices.SortFunc(list.loaded, func(x, y value) int { return cmp.Compare(x.key, y.key) })
	for i, previous := range slices.Backward(t.Lists) {
		// One that has begun to expire is left to do so, or the hashes of expired values would stay for good.
		if previous.Len > listRatio*len(list.loaded) || previous.From <= t.expired {
			break
		}
		list.absorb(previous)
		t.Lists = slices.Delete(t.Lists, i, i+1)
	}
	t.Lists = append(t.Lists, list)
	return t.Ledger, list.store(shelf)
}
