package examine

import (
	"bytes"
	"hash/maphash"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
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
	keys := w.numberKeys()
	for side, items := range w.items {
		next := zeroed(&w.space.firstTouches[side], len(w.keys)+2)
		for _, key := range keys[side] {
			next[key+2]++
		}
		for key := range w.keys {
			next[key+2] += next[key+1]
		}
		w.touches[side] = zeroed(&w.space.sorted[side], len(keys[side]))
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
	w.quiet = emptied(&w.space.sightings, len(w.keys))
}

// numberKeys lists the window's keys, and returns the key of each of a side's touches.
func (w *window) numberKeys() (keys [2][]int32) {
	total := 0
	for _, items := range w.items {
		for i := range items {
			if items[i].role != check {
				total += len(items[i].Changes)
			}
		}
	}
	numbers, firstKey := w.space.byKey.reset(total), zeroed(&w.space.firstKey, len(w.items[0]))
	w.keys = emptied(&w.space.names, total/2)
	for side, items := range w.items {
		keys[side] = emptied(&w.space.keysOf[side], len(items))
		for i := range items {
			it := &items[i]
			if side == 0 {
				firstKey[i] = int32(len(keys[0]))
			} else if it.role == shared && it.place == inside && !it.otherKeys {
				keys[1] = append(keys[1], keys[0][firstKey[it.mate]:][:len(it.Changes)]...)
				continue
			}
			for c := 0; it.role != check && c < len(it.Changes); c++ {
				name := it.Changes[c].Key
				cell := numbers.cell(maphash.String(keySeed, name), func(key int32) bool { return w.keys[key] == name })
				if *cell == 0 {
					w.keys = append(w.keys, name)
					*cell = int32(len(w.keys))
				}
				keys[side] = append(keys[side], *cell-1)
			}
		}
	}
	return keys
}

var keySeed = maphash.MakeSeed()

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
		it := &w.items[side][w.touches[side][i].item]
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
	begin := [2]int32{w.firstTouch[0][key], w.firstTouch[1][key]}
	if n := w.firstTouch[0][key+1] - begin[0]; n == w.firstTouch[1][key+1]-begin[1] && w.inStep(key, begin, n) == n {
		w.quiet = append(w.quiet, sighting{key, ref{0, w.touches[0][begin[0]].item}})
		return nil
	}
	tracks := [2]track{w.newTrack(0, key), w.newTrack(1, key)}
	for first := true; tracks[0].next < tracks[0].end || tracks[1].next < tracks[1].end; first = false {
		if !first && w.passInStep(&tracks, key) {
			continue
		}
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
			w.quiet = append(w.quiet, sighting{key, w.lastItem(&s)})
		}
	}
	return nil
}

// inStep counts how many of a key's next touches are the same on both sides, and
// find what the last ones left. Each is a slot with nothing to say, as most are.
func (w *window) inStep(key int32, from [2]int32, most int32) (n int32) {
	for ; n < most && !w.adrift; n++ {
		if it := &w.items[0][w.touches[0][from[0]+n].item]; !it.confirmed || it.mate != w.touches[1][from[1]+n].item {
			return n
		}
		for side, t := range from {
			if t += n; t > w.firstTouch[side][key] && (side == 0 || n == 0) {
				_, left := w.touched(side, t-1)
				if _, found := w.touched(side, t); !bytes.Equal(left.After, found.Before) {
					return n
				}
			}
		}
	}
	return n
}

// passInStep moves the tracks past such slots, and reports whether there were any.
func (w *window) passInStep(tracks *[2]track, key int32) bool {
	a, b := &tracks[0], &tracks[1]
	if a.next < a.must || b.next < b.must || w.followsAmiss(key, len(w.slots)) {
		return false
	}
	n := w.inStep(key, [2]int32{a.next, b.next}, min(a.stop-a.next, b.stop-b.next))
	if n > 0 {
		_, c := w.touched(0, a.next+n-1)
		a.next, b.next, a.value, b.value = a.next+n, b.next+n, replay.Value{Seen: c.After}, replay.Value{Seen: c.After}
	}
	return n > 0
}

// worthKeeping reports whether a slot is amiss, follows one that is, or may be tied to one.
func (w *window) worthKeeping(s *slot) bool {
	if s.amiss() || w.followsAmiss(s.key, len(w.slots)) {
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
func (w *window) followsAmiss(key int32, i int) bool {
	return i > 0 && w.slots[i-1].key == key && w.slots[i-1].amiss()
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
	w.seenIn = w
	for i := range w.slots {
		s := &w.slots[i]
		by := w.lastItem(s)
		if s.to[0] > s.from[0] {
			pos = w.item(by).Pos
		} else if i == 0 || w.slots[i-1].key != s.key {
			pos = 0
		}
		if s.amiss() || w.followsAmiss(s.key, i) {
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
