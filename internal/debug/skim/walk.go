package skim

import (
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
)

// A record of side 1 whose event side 0 has no index for is one of these.
const (
	prior  = -1            // in the cut at which the walk began
	beyond = math.MaxInt32 // yet to come
)

// walker compares one pair's sides, in side 0's order.
//
// Side 0's n-th touch of a key is set against side 1's n-th. Where the furthest
// event that side 1 has then applied to the key is side 0's present one, both
// have applied the same, and their values must be equal. Until then the key is tangled.
type walker struct {
	*reading
	a, b    *numbered
	mates   []int32 // by record of side 1: its index on side 0
	later   []int32 // by touch of side 1: the next of its key
	keys    []track
	tangled int // keys
	cut

	// Side 1's value of a key that is tangled at the first cut is carried from the last walk, or else constructed.
	first   cut
	carried []history.StateHash
	start   *replay.Projection
}

// cut holds side 0's records through at, and side 1's before cleared and some before seen.
type cut struct{ at, cleared, seen int32 }

// track is how far one key has been walked.
type track struct {
	last      int32 // side 0's last touch
	next      int32 // side 1's next
	lastPrior int32 // side 1's last touch by a prior event
	reach     int32 // the furthest of side 0's records that side 1 has applied to it
	tangled   bool
}

// walk moves a pair's boundary as far as it can, and reports whether shared events lie past that.
func (x *reading) walk(p *Pair, window history.Pos) (ragged bool, err error) {
	w := &x.walker
	if err := w.begin(x, p); err != nil {
		return false, err
	}
	from := p.From[0]
	for int(w.at+1) < len(w.a.notes) && w.shared(w.at+1, p) != none {
		if err := w.step(w.shared(w.at+1, p)); err != nil {
			return false, err
		}
		// A query that ends in the past starts from the last recorded boundary, and replays what straddles that.
		straddle, pos := history.Pos(w.seen-w.cleared), w.pos()
		if w.tangled == 0 && straddle <= window/2 || pos-p.From[0] >= max(window, 2*straddle) {
			if err := w.stop(p, window); err != nil {
				return false, err
			}
		}
	}
	if left := w.pos() - p.From[0]; (left > window/8 || left > 0 && p.From[0] == from) && w.seen-w.cleared <= source.MaxSequel/4 {
		if err := w.stop(p, window); err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(w.a.notes[p.From[0]+1-w.a.first:], func(n note) bool { return x.recordsOf(n.event)[p.Logs[1]] != none }), nil
}

func (w *walker) pos() history.Pos { return w.a.first + history.Pos(w.at+1) - 1 }

// shared returns side 1's index of a record of side 0, or none.
func (w *walker) shared(record int32, p *Pair) int32 {
	return w.recordsOf(w.a.notes[record].event)[p.Logs[1]]
}

// begin chains side 1's touches of each key.
func (w *walker) begin(x *reading, p *Pair) error {
	w.reading, w.a, w.b, w.tangled, w.start = x, &x.logs[p.Logs[0]], &x.logs[p.Logs[1]], 0, nil
	w.at, w.cleared, w.seen = int32(p.From[0]+1-w.a.first)-1, int32(p.From[1]+1-w.b.first), int32(p.Seen+1-w.b.first)
	if int(w.at) >= len(w.a.notes) || int(max(w.seen, w.cleared)) > len(w.b.notes) {
		return ErrNotCalm
	}
	w.mates, w.later, w.keys = resized(w.mates, len(w.b.notes)), resized(w.later, len(w.b.touches)), resized(w.keys, len(x.latest))
	for key := range w.keys {
		w.keys[key] = track{last: none, next: none, lastPrior: none, reach: none}
	}
	w.first, w.carried = w.cut, p.tangled
	for j := int32(len(w.b.notes)) - 1; j >= w.cleared; j-- {
		n := w.b.notes[j]
		if j < w.seen && p.Progress[0].Cut.Has(x.events[n.event].dot) {
			w.mates[j] = prior
		} else if w.mates[j] = x.recordsOf(n.event)[p.Logs[0]]; w.mates[j] <= w.at {
			w.mates[j] = beyond
		}
		for t := n.firstTouch; t < n.endTouch; t++ {
			key := &w.keys[w.b.touches[t].key]
			if w.later[t], key.next = key.next, t; w.mates[j] == prior {
				key.lastPrior = max(key.lastPrior, t)
			}
		}
	}
	return nil
}

// step takes side 0's next record.
func (w *walker) step(mate int32) error {
	w.at++
	for t, end := w.a.notes[w.at].firstTouch, w.a.notes[w.at].endTouch; t < end; t++ {
		mine := &w.a.touches[t]
		key := &w.keys[mine.key]
		if key.last == none {
			if err := w.compareStarts(t, key); err != nil {
				return err
			}
		} else if key.next == none {
			return ErrNotCalm
		}
		theirs := key.next
		key.last, key.next, key.reach = t, w.later[theirs], max(key.reach, w.mates[w.b.touches[theirs].record])
		for theirs < key.lastPrior && w.isPrior(key.next) {
			theirs, key.next = key.next, w.later[key.next]
		}
		tangled := key.reach > w.at || theirs < key.lastPrior
		if !tangled && mine.after != w.b.touches[theirs].after {
			return ErrNotCalm
		}
		if tangled && !key.tangled {
			w.tangled++
		} else if !tangled && key.tangled {
			w.tangled--
		}
		key.tangled = tangled
	}
	for w.seen = max(w.seen, mate+1); w.cleared < w.seen && w.mates[w.cleared] <= w.at; {
		w.cleared++
	}
	return nil
}

func (w *walker) isPrior(t int32) bool { return t != none && w.mates[w.b.touches[t].record] == prior }

// compareStarts compares the sides' values of a key before side 0's first touch.
func (w *walker) compareStarts(t int32, key *track) (err error) {
	for w.isPrior(key.next) {
		key.next = w.later[key.next]
	}
	before := w.a.touches[t].before
	switch {
	case key.next == none:
	case key.next > key.lastPrior:
		if before == w.b.touches[key.next].before {
			return nil
		}
	case before != history.StateHash{} && slices.Contains(w.carried, before):
		return nil
	default:
		if w.start == nil {
			if w.start, err = w.project(w.first); err != nil {
				return err
			}
		}
		if c := w.a.change(t); holds(w.start.Keys[c.Key], c.Before) {
			return nil
		}
	}
	return ErrNotCalm
}

func holds(p *replay.Projected, value []byte) bool {
	return p.Status == replay.Sure && string(p.Seen) == string(value)
}

// stop makes the cut the pair's boundary, if the sides are equal there.
func (w *walker) stop(p *Pair, window history.Pos) error {
	if p.tangled = nil; w.tangled > 0 {
		projection, err := w.project(w.cut)
		if err != nil {
			return err
		}
		for name, projected := range projection.Keys {
			key := &w.keys[w.keyNumbers[name]]
			if key.last != none && !holds(projected, w.a.change(key.last).After) {
				return ErrNotCalm
			}
			if key.tangled {
				p.tangled = append(p.tangled, w.a.touches[key.last].after)
			}
		}
	}
	at := examine.Boundary{From: [2]history.Pos{w.pos(), w.b.first + history.Pos(w.cleared) - 1}, Seen: w.b.first + history.Pos(w.seen) - 1}
	if at.From[0]/window > p.From[0]/window {
		p.Passed = append(p.Passed, at)
	}
	p.Boundary = at
	return nil
}

// project constructs side 1's values at a cut.
func (w *walker) project(c cut) (*replay.Projection, error) {
	projection := w.replayer.Project()
	for j := c.cleared; j < c.seen; j++ {
		e, err := w.entryOf(w.b, j)
		if err != nil {
			return nil, err
		}
		if w.mates[j] > c.at {
			projection.LeaveOut(e)
		} else if err := projection.Keep(e); err != nil {
			return nil, err
		}
		w.b.notes[j].reproduced = e.Reproduced.Load()
	}
	return projection, nil
}
