package pass

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// window is what a sieve has made of some records: what they assume of a pass, and what they do to it. It shares no memory with them.
type window struct {
	// skipsApart is the most by which two lanes' counts of skipped events may differ. It is set before the sifting.
	skipsApart uint64

	lanes   []windowLane
	origins []uint32 // the pass's number for each of the sieve's
	// touched has the keys of all events but the past ones, and the events that wait. Those of calm groups are flagged.
	touched fingerprints
	damaged []windowDamage

	ownsThinned bool
	mismatches  []mismatch

	calm, unsure int64 // matched events that were taken out, and that were left
	tried        int64
}

// windowLane places records by their offsets, as siftedRow does.
type windowLane struct {
	records int
	applied judge.Events
	sum     uint64
	tops    []windowTop // by the sieve's origins, as far as the lane has named them
	repeats []siftedDot
	checks  []windowCheck
	owns    []windowOwn
	owned   bool

	carried       []int32 // the records that are taken to wait at the start
	carriedDigest uint64
	dropped       []int32      // those of them that were taken out
	steps         []judge.Step // of the window's records that were left, with N counted from its start
	waiting       []int32      // the records that wait at the end
	lastMatched   int32
	matches       bool
}

// windowTop is an origin's last number before and after. If they are equal, the lane need only have got as far.
type windowTop struct{ from, to uint64 }

// windowCheck is a check, and the hash that it implies for the state before the window.
type windowCheck struct {
	offset int32
	start  uint64
}

// windowOwn is an own hash, and what the window has added to the lane by then.
type windowOwn struct {
	applied   judge.Events
	hash, sum uint64
	offset    int32
	kind      history.Kind
}

// windowDamage is a key of a calm group on which lanes differ, with each lane's values and last record.
type windowDamage struct {
	key        string
	start, end [siftedLanes]uint64
	last       [siftedLanes]int32
}

// mismatch has what the window had added to the distance of two lanes' running hashes, wherever their own hashes differed.
type mismatch struct {
	lanes     [2]int
	distances []uint64
}

// reset keeps the space of all that a landing doesn't hand to the pass.
func (w *window) reset(lanes int) {
	*w = window{skipsApart: w.skipsApart, lanes: sized(w.lanes, lanes), origins: w.origins[:0], touched: w.touched, damaged: w.damaged[:0]}
	for i, l := range w.lanes {
		w.lanes[i] = windowLane{tops: l.tops[:0], owns: l.owns[:0], carried: l.carried[:0], dropped: l.dropped[:0], waiting: l.waiting[:0]}
	}
}

// fingerprints is a set of hashes, of which it keeps 30 bits and a flag. It may take one hash for another.
type fingerprints []uint32

const flagged, taken = 1, 2

func (f fingerprints) slot(hash uint64) *uint32 {
	for i := hash; ; i++ {
		if slot := &f[i&uint64(len(f)-1)]; *slot == 0 || *slot>>2 == uint32(hash>>34) {
			return slot
		}
	}
}

func (f fingerprints) add(hash uint64, flag uint32) {
	*f.slot(hash) |= uint32(hash>>34)<<2 | taken | flag
}

func (w *window) mayTouch(key string) bool { return *w.touched.slot(xxh3.HashString(key)) != 0 }

func (w *window) mayTakeOut(key string) bool {
	return *w.touched.slot(xxh3.HashString(key))&flagged != 0
}

func (w *window) mayAwait(dot history.Dot) bool { return *w.touched.slot(dotHash(dot)) != 0 }

func dotHash(dot history.Dot) uint64 { return mix(mix(9, uint64(dot.Origin)), dot.Seq) }

// sumUp puts in the window all that it lacks.
func (s *sieve) sumUp(w *window) {
	s.origins.Many(func(dot func(history.ID) history.Dot) {
		for _, origin := range s.named {
			w.origins = append(w.origins, dot(history.ID{Origin: origin.name}).Origin)
		}
	})
	w.touched = cleared(w.touched, len(s.keys)+len(s.queue)+1)
	for i := range s.events {
		e := &s.events[i]
		if e.past {
			continue
		}
		var flag uint32
		switch {
		case e.blocked:
			w.touched.add(dotHash(w.dot(e.dot)), 0)
		case s.leaves(e):
			w.unsure++
		case e.uses.to > e.uses.from:
			w.calm, flag = w.calm+1, flagged
		}
		for _, use := range s.usesIn(e.uses) {
			w.touched.add(s.keys[use.key].hash, flag)
		}
	}
	for i := range s.damaged {
		if d := &s.damaged[i]; !s.group(d.key).unsure {
			w.damaged = append(w.damaged, s.describe(d))
		}
	}
	for i := range s.rows {
		s.leaveSteps(w, i)
	}
}

func (w *window) dot(d siftedDot) history.Dot {
	return history.Dot{Origin: w.origins[d.origin], Seq: d.seq}
}

// leaves reports whether an event that isn't past is left to the pass.
func (s *sieve) leaves(e *siftedEvent) bool {
	group := s.groupOf(e)
	return e.blocked || group != nil && group.unsure
}

func (s *sieve) describe(d *damage) windowDamage {
	described := windowDamage{key: strings.Clone(s.keys[d.key].name), start: d.start, end: d.end}
	for i := range s.rows {
		strand := s.strand(d.key, i)
		event := s.bodies[s.uses[strand[len(strand)-1]].body].event
		described.last[i] = s.rows[i].cells[s.placesOf(event)[i]-1].offset
	}
	return described
}

func (s *sieve) leaveSteps(w *window, lane int) {
	row, l := &s.rows[lane], &w.lanes[lane]
	l.steps = make([]judge.Step, 0, len(l.waiting)+int(w.unsure))
	uses := make([]judge.Use, 0, cap(l.steps))
	for _, c := range row.cells {
		e := &s.events[c.event]
		if e.past {
			continue
		}
		left := e.blocked || w.unsure > 0 && s.leaves(e)
		if c.offset < 0 && !left {
			l.dropped = append(l.dropped, c.offset)
		}
		if c.offset < 0 || !left {
			continue
		}
		b, first := &s.bodies[c.body], len(uses)
		entry := s.clone(w, b, row.Rounding)
		for i, use := range s.usesIn(b.uses) {
			uses = append(uses, judge.Use{Key: entry.Changes[i].Key, Name: nameOf(entry.Changes[i].Key), Before: use.before, After: use.after})
		}
		l.steps = append(l.steps, judge.Step{Dot: entry.Dot, N: uint64(c.offset), Payload: xxh3.Hash(b.Payload), Uses: slices.Clip(uses[first:]), Entry: entry})
	}
}

// clone returns a copy of a body that outlasts the sieve's records.
func (s *sieve) clone(w *window, b *body, rounding canon.Rounding) *timeline.Entry {
	if b.clone == nil || b.clone.Rounding != rounding {
		b.clone = &timeline.Entry{Record: b.Clone(), Rounding: rounding, Dot: w.dot(s.events[b.event].dot)}
		for _, parent := range s.parents[b.parents.from:b.parents.to] {
			b.clone.ParentDots = append(b.clone.ParentDots, w.dot(parent))
		}
	}
	return b.clone
}
