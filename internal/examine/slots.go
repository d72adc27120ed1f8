package examine

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/replay"
)

// touch is one record's use of one key.
type touch struct{ item, change int32 }

// slot is a run of one key's touches, between two points at which both sides
// had applied the same events to it.
type slot struct {
	key      int32
	from, to [2]int32 // in window.touches
	first    bool     // it is the key's first in the window
	open     bool     // a side's value at its end is constructed
	mixed    bool     // the sides applied its events in different orders

	startSeen, endSeen bool // whether both sides' values are known there
	start, end         Mask
	survives           Mask            // what the slot's events, rightly applied, leave of start
	values             [2]replay.Value // at its start
	ends               [2]replay.Value
	causes             []cause
	doubt              *doubt
	knot               *knot
}

func (s *slot) amiss() bool { return s.start != 0 || s.end != 0 || !s.endSeen || len(s.causes) > 0 }

// sortTouches groups each side's touches by key, with a counting sort.
func (w *window) sortTouches() {
	numbers := make(map[string]int32, len(w.items[0]))
	var keys [2][]int32
	for side, items := range w.items {
		keys[side] = make([]int32, 0, len(items)+len(items)/4)
		for i := range items {
			if items[i].role == check {
				continue
			}
			for c := range items[i].Changes {
				name := items[i].Changes[c].Key
				key, known := numbers[name]
				if !known {
					key = int32(len(w.keys))
					numbers[name], w.keys = key, append(w.keys, name)
				}
				keys[side] = append(keys[side], key)
			}
		}
	}
	for side, items := range w.items {
		next := make([]int32, len(w.keys)+2)
		for _, key := range keys[side] {
			next[key+2]++
		}
		for key := range w.keys {
			next[key+2] += next[key+1]
		}
		w.touches[side] = make([]touch, len(keys[side]))
		n := 0
		for i := range items {
			if items[i].role == check {
				continue
			}
			for c := range items[i].Changes {
				key := keys[side][n]
				w.touches[side][next[key+1]] = touch{int32(i), int32(c)}
				next[key+1]++
				n++
			}
		}
		w.firstTouch[side] = next
	}
	w.quiet = make([]sighting, 0, len(w.keys))
}

func (w *window) touched(side int, t int32) (*item, *history.Change) {
	it := &w.items[side][w.touches[side][t].item]
	return it, &it.Changes[w.touches[side][t].change]
}

func (w *window) valueBefore(side int, t int32) replay.Value {
	it, _ := w.touched(side, t)
	return replay.BeforeKey(it.Entry, int(w.touches[side][t].change))
}

// track is one side's touches of one key.
type track struct {
	begin, limit int32 // all of them
	next         int32
	must         int32 // no slot may end before this one: it follows the last from before the window
	stop         int32 // from this one on, recorded values are not those of the window's last cut
	end          int32 // follows the last that is inside that cut
	entry, exit  *replay.Projected
	value        replay.Value
	known        bool
}

func (w *window) newTrack(side int, key int32) track {
	t := track{begin: w.firstTouch[side][key], limit: w.firstTouch[side][key+1]}
	t.entry, t.exit = w.entry[side].Keys[w.keys[key]], w.exit[side].Keys[w.keys[key]]
	t.next, t.must, t.end, t.stop = t.begin, t.begin, t.begin, t.limit
	for i := t.begin; i < t.limit; i++ {
		it, _ := w.touched(side, i)
		if it.place == before {
			if t.must = i + 1; t.next == i && (t.entry == nil || it.Pos < t.entry.Since) {
				t.next++
			}
		}
		if it.place != after {
			t.end = i + 1
		}
		if t.exit != nil && it.Pos >= t.exit.Since {
			t.stop = min(t.stop, i)
		}
	}
	t.stop, t.known = min(t.stop, t.end), true
	switch {
	case t.must > t.next && t.entry != nil:
		t.value = t.entry.Value
	case t.next > t.begin: // rather than what the next touch finds, which may have drifted since
		_, c := w.touched(side, t.next-1)
		t.value = replay.Value{Seen: c.After}
	case t.next < t.limit:
		t.value = w.valueBefore(side, t.next)
	default:
		t.known = false
	}
	return t
}

// divide cuts one key's touches into slots, and compares the sides at their ends.
func (w *window) divide(key int32) error {
	tracks := [2]track{w.newTrack(0, key), w.newTrack(1, key)}
	for first := true; tracks[0].next < tracks[0].end || tracks[1].next < tracks[1].end; first = false {
		s := slot{key: key, first: first, survives: everything, from: [2]int32{tracks[0].next, tracks[1].next}}
		constructed := [2]bool{tracks[0].must > tracks[0].next, tracks[1].must > tracks[1].next}
		s.mixed = w.advance(&tracks, key) || constructed[0] || constructed[1]
		for side := range tracks {
			t := &tracks[side]
			if s.to[side], s.values[side] = t.next, t.value; t.next == s.from[side] {
				continue
			}
			if !constructed[side] {
				s.values[side] = w.valueBefore(side, s.from[side])
			}
			if _, c := w.touched(side, t.next-1); t.next > t.stop {
				t.value, s.open = t.exit.Value, true
			} else {
				t.value = replay.Value{Seen: c.After}
			}
		}
		s.ends = [2]replay.Value{tracks[0].value, tracks[1].value}
		for side := range tracks {
			if !tracks[side].known { // it never touches the key here, so take it as equal
				s.values[side], s.ends[side] = s.values[1-side], s.values[1-side]
			}
		}
		if known := tracks[0].known && tracks[1].known && !w.adrift; known {
			s.startSeen, s.start = sure(s.values[0], s.values[1]), differ(s.values[0], s.values[1])
			s.endSeen, s.end = sure(tracks[0].value, tracks[1].value), differ(tracks[0].value, tracks[1].value)
		}
		w.gatherCauses(&s)
		if err := w.findDrift(&s, &tracks); err != nil {
			return err
		}
		if w.worthKeeping(&s) {
			w.slots = append(w.slots, s)
		}
		if first && !s.amiss() {
			w.quiet = append(w.quiet, sighting{w: w, key: key, by: w.item(w.lastItem(&s)).Record})
		}
	}
	return nil
}

// worthKeeping reports whether a slot is amiss, follows one that is, or may be tied to one.
func (w *window) worthKeeping(s *slot) bool {
	if s.amiss() || w.followsAmiss(s, len(w.slots)) {
		return true
	}
	for side := range w.touches {
		for _, t := range w.touches[side][s.from[side]:s.to[side]] {
			if len(w.items[side][t.item].Changes) > 1 {
				return true
			}
		}
	}
	return false
}

// followsAmiss looks at the slot before the i-th.
func (w *window) followsAmiss(s *slot, i int) bool {
	return i > 0 && w.slots[i-1].key == s.key && w.slots[i-1].amiss()
}

func sure(a, b replay.Value) bool { return a.Status == replay.Sure && b.Status == replay.Sure }

// advance moves both tracks to the end of the next slot, and reports whether their orders differ in it.
func (w *window) advance(tracks *[2]track, key int32) (mixed bool) {
	var last, reach int32 // side 0's index of its own last event, and of the furthest that side 1 has applied
	for {
		extra := false
		for side := range tracks {
			if t := &tracks[side]; t.next < t.end && !w.paired(side, t.next, key) {
				t.next, extra = t.next+1, true
			}
		}
		if !extra {
			it, _ := w.touched(1, tracks[1].next)
			last, reach = w.touches[0][tracks[0].next].item, max(reach, it.mate)
			mixed = mixed || last != reach
			tracks[0].next++
			tracks[1].next++
		}
		// A side catches up with the window's first cut alone. In step, the other would pass a match.
		for side := range tracks {
			for t := &tracks[side]; t.next < t.must && !w.paired(side, t.next, key); {
				t.next++
			}
		}
		if tracks[0].next > tracks[0].stop || tracks[1].next > tracks[1].stop {
			tracks[0].next, tracks[1].next = tracks[0].end, tracks[1].end
			return true
		}
		if last == reach && tracks[0].next >= tracks[0].must && tracks[1].next >= tracks[1].must {
			return mixed
		}
	}
}

// paired reports whether the other side has the same touch in this window.
func (w *window) paired(side int, t, key int32) bool {
	it, _ := w.touched(side, t)
	return it.role == shared && it.place == inside && (!it.otherKeys || w.items[1-side][it.mate].Change(w.keys[key]) != nil)
}

func (w *window) gatherCauses(s *slot) {
	if w.notes == nil {
		return
	}
	suspected := false
	for side := range w.items {
		for i, t := range w.touches[side][s.from[side]:s.to[side]] {
			if !w.items[side][t.item].noted {
				continue
			}
			for _, c := range w.notes[ref{side, t.item}] {
				if c.key == w.keys[s.key] && (!c.suspect || !suspected && (s.end != 0 || !s.endSeen)) {
					c.side, c.next = side, s.from[side]+int32(i)+1
					s.causes, suspected = append(s.causes, c), suspected || c.suspect
				}
			}
		}
	}
}

// report turns the slots into steps for the ledger, in side 0's order.
func (w *window) report() {
	var pos history.Pos
	for i := range w.slots {
		s := &w.slots[i]
		by := w.lastItem(s)
		if s.to[0] > s.from[0] {
			pos = w.item(by).Pos
		} else if i == 0 || w.slots[i-1].key != s.key {
			pos = 0
		}
		if s.amiss() || w.followsAmiss(s, i) {
			w.steps = append(w.steps, step{slot: s, key: w.keys[s.key], pos: pos, w: w, by: w.lastInside(s)})
		}
	}
	slices.SortStableFunc(w.steps, func(x, y step) int { return int(x.pos) - int(y.pos) })
}

// lastInside is lastItem, less any from before the window, which would date a healing too early.
func (w *window) lastInside(s *slot) ref {
	for side := range w.touches {
		for _, t := range slices.Backward(w.touches[side][s.from[side]:s.to[side]]) {
			if w.items[side][t.item].place == inside {
				return ref{side, t.item}
			}
		}
	}
	return w.lastItem(s)
}

func (w *window) lastItem(s *slot) ref {
	side := 0
	if s.to[0] == s.from[0] {
		side = 1
	}
	return ref{side, w.touches[side][s.to[side]-1].item}
}
