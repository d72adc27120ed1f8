// Package script plays small rooms from text, for the debugger's transcript tests.
//
// Each line is a replica and its steps, and each step but "secretly" is one record:
//
//	a: p:1 x+1, p:2 y=5 after q:1, check
//	b: p:1 x+1 as x+2, secretly y=9, restore a:2
//
//	p:1 x+1        applies the event p:1, whose payload is x+1
//	secretly x+1   changes the state, and records nothing
//	check          logs the state
//	checksum       logs only the state's hash
//	restore a:3    takes what a held at position 3, and says whence
//	copy a:3       the same, without saying
//
// These may follow a step:
//
//	as OP          does OP instead, or spoils the snapshot by it
//	after ID       names a parent
//	build NAME     names the reducer's build
//	own HASH       gives the product's own hash
//	lost           leaves a gap in place of the record
//	uncaptured     comes before the log begins, and takes no position
//
// A mistake in a script panics.
package script

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

const roomName = "r"

// Room is replicas that follow scripts, and what was captured of them.
type Room struct {
	Origins *history.Origins // of all its forests

	source *memory.Source
	now    map[string]*moment // by replica
	past   map[string]moment  // by REPLICA:POS
}

// moment is a replica after some record.
type moment struct {
	pos   int
	state reducer.Map
	cut   map[string]int
}

func (m moment) clone() moment { return moment{m.pos, maps.Clone(m.state), maps.Clone(m.cut)} }

type object = map[string]any

// NewRoom returns a room that has played a script.
func NewRoom(script string) *Room {
	r := &Room{Origins: new(history.Origins), source: &memory.Source{Interval: 16}, now: map[string]*moment{}, past: map[string]moment{}}
	r.Play(script)
	return r
}

// Play has the replicas go on.
func (r *Room) Play(script string) {
	for line := range strings.Lines(strings.TrimSpace(script)) {
		replica, steps, _ := strings.Cut(strings.TrimSpace(line), ": ")
		for text := range strings.SplitSeq(steps, ", ") {
			r.take(replica, parseStep(text))
		}
	}
}

// Source returns what was captured, in which the room is named "r".
func (r *Room) Source() *memory.Source { return r.source }

// Forest returns the room's lives as they are now. Each is compared at its end.
func (r *Room) Forest(ctx context.Context) *lineage.Forest {
	return r.ForestWithCache(ctx, timeline.DefaultCacheBytes)
}

// ForestWithCache is Forest with a cache of some size. That can't be set later, since to grow a forest starts reads.
func (r *Room) ForestWithCache(ctx context.Context, bytes int) *lineage.Forest {
	room := expect.Must(timeline.Open(ctx, r.source, roomName))
	room.Origins, room.CacheBytes = r.Origins, bytes
	forest := expect.Must(lineage.Grow(room, nil, 1))
	for _, life := range forest.Lives {
		life.Need(life.End)
		life.Compared = true
	}
	return forest
}

type step struct {
	verb, subject         string // an event's are its id and its payload
	as, after, build, own string
	lost, uncaptured      bool
}

func parseStep(text string) (s step) {
	words := strings.Fields(text)
	next := func() (word string) {
		word, words = words[0], words[1:]
		return word
	}
	s.verb = next()
	if s.verb != "check" && s.verb != "checksum" {
		s.subject = next()
	}
	values := map[string]*string{"as": &s.as, "after": &s.after, "build": &s.build, "own": &s.own}
	for len(words) > 0 {
		switch word := next(); {
		case word == "lost":
			s.lost = true
		case word == "uncaptured":
			s.uncaptured = true
		case values[word] != nil:
			*values[word] = next()
		default:
			panic(fmt.Sprintf("unknown word %q in the step %q", word, text))
		}
	}
	return s
}

func (r *Room) take(replica string, s step) {
	m := cmp.Or(r.now[replica], &moment{state: reducer.Map{}, cut: map[string]int{}})
	r.now[replica] = m
	var line object
	switch s.verb {
	case "secretly":
		m.apply(s.subject, s.build)
		return
	case "check":
		line = object{"check": m.snapshot()}
	case "checksum":
		line = object{"check": object{"hash": m.hash()}}
	case "restore", "copy":
		line = object{"restore": m.restore(r.past[s.subject].clone(), s)}
	default:
		line = m.event(s)
	}
	if s.uncaptured {
		return
	}
	m.pos++
	r.past[fmt.Sprint(replica, ":", m.pos)] = m.clone()
	if s.lost {
		return
	}
	maps.Copy(line, object{"room": roomName, "replica": replica, "pos": m.pos})
	if s.own != "" {
		line["own_hash"] = s.own
	}
	parsed := expect.Must(new(lines.Parser).Parse(expect.Must(json.Marshal(line))))
	expect.Check(r.source.Append(roomName, replica, parsed.Record))
}

func (m *moment) apply(op, build string) []history.Change {
	return expect.Must(reducer.Track(m.state, reducer.Event{Payload: []byte(op), Build: build}, calculate))
}

func (m *moment) event(s step) object {
	before, after := object{}, object{}
	for _, c := range m.apply(cmp.Or(s.as, s.subject), s.build) {
		before[c.Key], after[c.Key] = json.RawMessage(c.Before), json.RawMessage(c.After)
	}
	origin, seq := nameAndNumber(s.verb)
	m.cut[origin] = max(m.cut[origin], seq)
	return object{"id": s.verb, "parents": strings.Fields(s.after), "payload": s.subject, "before": before, "after": after, "reducer": cmp.Or(s.build, "v1")}
}

func (m *moment) restore(from moment, s step) object {
	m.state, m.cut = from.state, from.cut
	if s.as != "" {
		m.apply(s.as, s.build)
	}
	restore := m.snapshot()
	if s.verb == "restore" {
		replica, pos := nameAndNumber(s.subject)
		restore["from"] = object{"replica": replica, "pos": pos}
	}
	return restore
}

func (m *moment) snapshot() object {
	state := object{}
	for key, value := range m.state {
		state[key] = json.RawMessage(value)
	}
	return object{"cut": m.cut, "state": state}
}

func (m *moment) hash() (sum history.StateHash) {
	for key, value := range m.state {
		sum = sum.Add(history.KeyHash(key, value))
	}
	return sum
}

func nameAndNumber(text string) (string, int) {
	name, number, _ := strings.Cut(text, ":")
	return name, expect.Must(strconv.Atoi(number))
}
