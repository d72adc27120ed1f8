package bench

import (
	"bufio"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
)

// hardRoom is a room that is large in one dimension.
type hardRoom struct {
	name, what string // what takes the size
	size       int
	write      func(s *script, size int)
}

var hardRooms = []hardRoom{
	{"moves", "%d past replicas, 3 live, with from", 2000, func(s *script, n int) { s.moves(n, true) }},
	{"moves-by-hash", "the same %d, by hash alone", 2000, func(s *script, n int) { s.moves(n, false) }},
	{"resyncs", "2 replicas resync %d times each", 1000, func(s *script, n int) {
		pair := s.join(2)
		for i := range 2 * n {
			s.busy(pair, 10, i == n)
			s.restore(pair[i%2], pair[1-i%2], true)
		}
	}},
	{"crowd", "%d replicas of one event", 1500, func(s *script, n int) { s.deliver(s.join(max(n, 2)), true, s.event("u", "k0")) }},
	{"wide", "20 events of %d keys", 30_000, func(s *script, n int) {
		replicas, keys := s.join(3), make([]string, n)
		for i := range keys {
			keys[i] = fmt.Sprintf("k%09d", i)
		}
		for i := range 20 {
			s.deliver(replicas, i == 10, s.event("u", keys...))
		}
	}},
	{"origins", "%d origins", 200_000, func(s *script, n int) {
		replicas := s.join(3)
		for i := range n {
			s.deliver(replicas, i == n/2, s.event("client-"+strconv.Itoa(i), s.key()))
		}
	}},
	{"lost", "%d events after one that a replica never gets", 1_000_000, func(s *script, n int) {
		replicas, lost := s.join(3), s.event("lost", "k0")
		s.deliver(replicas[:2], false, lost)
		s.last, s.want.Behind = nil, []report.Behind{{Replica: replicas[2].name, First: lost.id, Events: 1}}
		s.long(replicas, n)
	}},
	{"skipped", "%d descendants of one that a replica skips", 1_000_000, func(s *script, n int) {
		replicas, skipped, faulty := s.join(3), s.event("skipped", "k0"), s.faulty
		s.faulty = false
		if s.deliver(replicas[:2], false, skipped); faulty {
			s.blame(report.Skipped, skipped, replicas[2])
		} else {
			s.deliver(replicas[2:], false, skipped)
		}
		s.long(replicas, n)
	}},
	{"long", "%d events", 2_000_000, func(s *script, n int) { s.long(s.join(3), n) }},
	{"holes", "%d events whose numbers have holes", 500_000, func(s *script, n int) {
		s.stride = 2
		replicas := s.join(3)
		s.long(replicas, n)
		for _, r := range replicas { // no log holds an origin's first event, so only hashes show that they began alike
			s.write(r, history.Record{Kind: history.Check, Extra: &history.Extra{State: r.hash}})
		}
	}},
	{"gaps", "%d gaps in one log", 10_000, func(s *script, n int) {
		replicas := s.join(3)
		replicas[0].lossy = true
		s.long(replicas, 2*n+1)
		s.want.Report = report.Report{Outcome: report.Refused, Reason: source.Gap}
	}},
}

// HardRooms names the rooms of Limits.
func HardRooms() (names []string) {
	for _, room := range hardRooms {
		names = append(names, room.name)
	}
	return names
}

// script writes the history lines of a room of counters, and knows the verdict on them.
type script struct {
	out    *bufio.Writer
	faulty bool
	want   expectation

	events, replicas int
	stride           uint64 // between an origin's numbers
	tops             map[string]uint64
	last             []history.ID // the next event's parents
}

// expectation is the verdict on a script's room.
type expectation struct {
	report.Report
	// AnyBehind is set where the logs don't say which of three equal replicas a newcomer replaced.
	AnyBehind bool
}

const scriptRoom = "room"

type counters struct {
	name   string
	pos    history.Pos
	counts map[string]int
	hash   history.StateHash
	lossy  bool // every second record is not captured
}

// addition is an event that adds one to some counters.
type addition struct {
	id      history.ID
	parents []history.ID
	keys    []string
	payload []byte
}

func (s *script) join(n int) (replicas []*counters) {
	for range n {
		replicas, s.replicas = append(replicas, &counters{name: fmt.Sprintf("r%d", s.replicas), counts: map[string]int{}}), s.replicas+1
	}
	return replicas
}

func (s *script) key() string { return "k" + strconv.Itoa(s.events%53) }

func (s *script) event(origin string, keys ...string) addition {
	s.tops[origin], s.events = s.tops[origin]+s.stride, s.events+1
	ops := make([]string, len(keys))
	for i, key := range keys {
		ops[i] = `{"key":"` + key + `","n":1,"op":"add"}`
	}
	e := addition{history.ID{Origin: origin, Seq: s.tops[origin]}, s.last, keys, []byte(ops[0])}
	if s.last = []history.ID{e.id}; len(keys) > 1 {
		e.payload = []byte(`{"op":"batch","ops":[` + strings.Join(ops, ",") + `]}`)
	}
	return e
}

// deliver has each replica apply some concurrent events, in an order of its own.
// In a faulty room, the second replica gets the first event wrong if this is the place for it.
func (s *script) deliver(replicas []*counters, place bool, events ...addition) {
	for i, r := range replicas {
		for j := range events {
			at := (i + j) % len(events)
			e, wrong := events[at], place && s.faulty && i == 1 && at == 0
			record := history.Record{ID: e.id, Parents: e.parents, Payload: e.payload}
			for k, key := range e.keys {
				before := r.value(key)
				if r.counts[key]++; wrong && k == len(e.keys)/2 {
					r.counts[key]++
					s.blame(report.Misapplied, e, r)
				}
				record.Changes = append(record.Changes, history.Change{Key: key, Before: before, After: r.value(key)})
			}
			s.write(r, record)
		}
	}
}

func (s *script) blame(kind report.Kind, e addition, r *counters) {
	s.want.Outcome, s.want.Culprit = report.Split, &report.Culprit{Kind: kind, ID: &e.id, Replica: r.name}
}

func (r *counters) value(key string) []byte {
	if r.counts[key] == 0 {
		return nil
	}
	return append(strconv.AppendInt([]byte(`{"count":`), int64(r.counts[key]), 10), '}')
}

func (s *script) write(r *counters, record history.Record) {
	r.pos++
	record.Pos, record.Stamped, r.hash = r.pos, true, r.hash.After(&record)
	if !r.lossy || r.pos%2 == 1 {
		_, _ = s.out.Write(lines.Append(s.out.AvailableBuffer(), scriptRoom, r.name, &record, nil)) // Flush reports it
	}
}

// busy delivers n events from as many clients, two of each key.
func (s *script) busy(replicas []*counters, n int, place bool) {
	events, parents, key := make([]addition, n), s.last, ""
	var all []history.ID
	for i := range events {
		if s.last = parents; i%2 == 0 {
			key = s.key()
		}
		events[i] = s.event("u"+strconv.Itoa(i), key)
		all = append(all, events[i].id)
	}
	s.last = all
	s.deliver(replicas, place, events...)
}

func (s *script) long(replicas []*counters, n int) {
	for done := 0; done < n; done += 3 {
		s.busy(replicas, min(3, n-done), done/3 == n/6)
	}
}

// restore gives a replica the snapshot of one that holds every event so far.
func (s *script) restore(r, from *counters, named bool) {
	var origins history.Origins
	cut := history.NewCut(&origins)
	for origin, top := range s.tops {
		cut.AddThrough(origins.Dot(history.ID{Origin: origin, Seq: top}))
	}
	extra := history.Extra{Cut: cut.Bytes(), State: from.hash}
	if named {
		s.write(from, history.Record{Kind: history.Check, Extra: &history.Extra{Cut: extra.Cut, State: from.hash}})
		extra.From = history.Place{Replica: from.name, Pos: from.pos}
	}
	r.counts = maps.Clone(from.counts)
	s.write(r, history.Record{Kind: history.Restore, Extra: &extra})
}

// moves replaces the oldest of three replicas n times, each from its last state.
func (s *script) moves(n int, named bool) {
	live := s.join(3)
	s.want.AnyBehind = !named
	for i := range n {
		s.busy(live, 10, i == n/2)
		next := s.join(1)
		s.restore(next[0], live[0], named)
		live = slices.Concat(live[1:], next)
	}
	s.busy(live, 10, false)
}
