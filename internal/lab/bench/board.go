package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer"
)

// board is a room of the kanban product.
type board struct {
	name     string
	random   *rand.Rand
	ownHash  bool // it pages with the product's own hash, which it records, and not with ours
	glitches float64
	now      func() time.Time

	bus     []*busEvent // every event, in an order that respects causality
	copies  []*boardCopy
	stored  holding         // the snapshot in the product's database
	hurt    map[string]bool // cards that have had their glitch: one each, so that a difference has one cause
	guilty  map[blame]bool
	ends    map[string]history.Pos
	pagedAt int
}

type busEvent struct {
	recorder.Event
	edit
	past map[string]uint64 // its origin's version vector before it
}

// holding is all that a replica holds, with the truth about it, and so also a snapshot.
type holding struct {
	state  reducer.Map
	vector map[string]uint64
	heads  []history.ID
	next   int // on the bus
	from   recorder.Provenance

	ideal   reducer.Map      // what the same events give with no fault
	damage  map[string]fault // why each key that isn't ideal came to differ
	lineage []segment
}

type fault struct {
	event   *busEvent
	replica string
	skipped bool
	heldIn  map[string][]time.Duration // the hours in which each replica recorded while it held the fault and a descendant
}

// blame is a replica that has got an event wrong.
type blame struct {
	id      history.ID
	replica string
}

// segment is the part of a log on which a state rests.
type segment struct {
	server *server
	log    *recorder.Log
	end    history.Pos
}

func (h holding) clone() holding {
	h.state, h.vector, h.ideal, h.damage = cloned(h.state), cloned(h.vector), cloned(h.ideal), cloned(h.damage)
	h.heads, h.lineage = slices.Clone(h.heads), slices.Clone(h.lineage)
	return h
}

func cloned[M ~map[string]V, V any](m M) M {
	clone := make(M, len(m))
	maps.Copy(clone, m)
	return clone
}

// boardCopy is a replica of a board. Failures of the recorder are kept by its server.
type boardCopy struct {
	holding
	*board
	server *server
	log    *recorder.Log
	origin string
}

// load starts a replica on a server, from a snapshot.
func (b *board) load(s *server, snapshot holding) *boardCopy {
	log, err := s.recorder.Log(b.name, s.name)
	if err != nil {
		panic(err) // the names are sound, and the recorder is open
	}
	c := &boardCopy{board: b, server: s, log: log, origin: fmt.Sprintf("%s.%d", s.name, b.ends[s.name])}
	c.restore(snapshot)
	return c
}

func (c *boardCopy) restore(snapshot holding) {
	c.holding = snapshot.clone()
	c.lineage = append(c.lineage, segment{server: c.server, log: c.log})
	state := c.describe()
	state.Provenance = snapshot.from
	c.recorded(c.log.Restore(state))
}

func (c *boardCopy) snapshot() holding {
	from, err := c.log.Snapshot(c.describe())
	c.from = from
	c.recorded(err)
	return c.clone()
}

func (c *boardCopy) unload() holding {
	snapshot := c.snapshot()
	c.server.failed = errors.Join(c.server.failed, c.log.Close())
	return snapshot
}

func (c *boardCopy) recorded(err error) {
	for _, f := range c.damage {
		hours := f.heldIn[c.server.name]
		if hour := time.Until(c.now()).Round(time.Hour); f.skipped && !slices.Contains(hours, hour) && c.holdsDescendant(f.event.ID) {
			hours = append(hours, hour)
		}
		f.heldIn[c.server.name] = hours
	}
	c.ends[c.server.name]++
	c.lineage[len(c.lineage)-1].end = c.ends[c.server.name]
	c.server.failed = errors.Join(c.server.failed, err)
}

func (c *boardCopy) holdsDescendant(id history.ID) bool {
	return slices.ContainsFunc(c.bus, func(e *busEvent) bool { return e.past[id.Origin] >= id.Seq && c.vector[e.ID.Origin] >= e.ID.Seq })
}

func (c *boardCopy) describe() *recorder.State {
	hash, err := recorder.HashState(maps.All(c.state))
	c.server.failed = errors.Join(c.server.failed, err)
	return &recorder.State{Hash: hash, OwnHash: c.productHash(), Time: c.now()}
}

func (c *boardCopy) productHash() string {
	if !c.ownHash {
		return ""
	}
	var sum uint64
	for key, value := range c.state {
		sum += xxh3.HashSeed(value, xxh3.HashString(key))
	}
	return strconv.FormatUint(sum, 36)
}

// act makes an edit of a user's, of what this replica shows.
func (c *boardCopy) act() {
	var lists, cards []string
	for _, key := range slices.Sorted(maps.Keys(c.state)) {
		if strings.HasPrefix(key, "list/") {
			lists = append(lists, key)
		} else if strings.HasPrefix(key, "card/") {
			cards = append(cards, key)
		}
	}
	pick := func(keys []string) string { return keys[c.random.IntN(len(keys))] }
	serial := fmt.Sprintf("%06d", len(c.bus))
	var e edit
	switch dice := c.random.IntN(100); {
	case len(lists) < 3:
		e = edit{Op: "add", Key: "list/" + serial, Title: serial}
	case len(cards) < 6 || dice < 12:
		e = edit{Op: "add", Key: "card/" + serial, Parent: pick(lists), Title: serial}
	case dice < 13:
		e = edit{Op: "delete", Key: pick(lists)}
	case dice < 21:
		e = edit{Op: "delete", Key: pick(cards)}
	case dice < 45:
		e = edit{Op: "add", Key: "comment/" + serial, Parent: pick(cards), Title: serial}
	case dice < 65:
		e = edit{Op: "rename", Key: pick(cards), Title: serial}
	default:
		e = edit{Op: "vote", Key: pick(cards)}
	}
	payload, _ := json.Marshal(e)
	id := history.ID{Origin: c.origin, Seq: c.vector[c.origin] + 1}
	event := &busEvent{recorder.Event{ID: id, Parents: slices.Clone(c.heads), Payload: payload}, e, maps.Clone(c.vector)}
	c.bus = append(c.bus, event)
	c.receive(event)
}

func (c *boardCopy) catchUp(end int) {
	for ; c.next < end; c.next++ {
		if event := c.bus[c.next]; c.vector[event.ID.Origin] < event.ID.Seq {
			c.receive(event)
		}
	}
}

// receive applies an event, and now and then drops it, repeats it or gets it wrong.
func (c *boardCopy) receive(event *busEvent) {
	c.vector[event.ID.Origin] = event.ID.Seq
	c.heads = append(slices.DeleteFunc(c.heads, func(id history.ID) bool { return slices.Contains(event.Parents, id) }), event.ID)
	replayed, apply, times := reducer.Event{ID: event.ID, Payload: event.Payload}, kanban(c.server.build), 1
	if (event.Op == "vote" || event.Op == "rename") && !c.hurt[event.Key] && event.ID.Origin != c.origin && c.random.Float64() < c.glitches {
		if c.hurt[event.Key] = true; event.Op == "vote" {
			times = c.random.IntN(3)
		}
		if times == 1 {
			apply = mangling(apply, event.Key)
		}
	}
	touched, _ := reducer.Track(c.ideal, replayed, kanban(goodBuild))
	for range times {
		record := event.Event
		record.Time = c.now()
		record.Changes, _ = reducer.Track(c.state, replayed, apply) // these payloads are never rejected
		record.Build, record.OwnHash, touched = c.server.build, c.productHash(), append(touched, record.Changes...)
		c.recorded(c.log.Append(&record))
	}
	for _, change := range touched {
		if _, known := c.damage[change.Key]; bytes.Equal(c.state[change.Key], c.ideal[change.Key]) {
			delete(c.damage, change.Key)
		} else if !known {
			c.damage[change.Key] = fault{event, c.server.name, times == 0, map[string][]time.Duration{}}
			c.guilty[blame{event.ID, c.server.name}] = true
		}
	}
}

// mangling also spoils a card's title, which its next renaming heals.
func mangling(apply func(reducer.Event, reducer.State) error, key string) func(reducer.Event, reducer.State) error {
	return func(event reducer.Event, state reducer.State) error {
		err := apply(event, state)
		if it := getItem(state, key); it != nil {
			it.Title += "?"
			it.put(state, key)
		}
		return err
	}
}
