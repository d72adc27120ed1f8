package pagecost_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/objects"
)

const (
	name, keys = "room", 12
	// A product checks a replica, and stores another's snapshot, once in checkEvery events.
	checkEvery = 1500
	coldKey    = "title" // which no event touches
	excess     = 1_000_000
)

var clients = []string{"ana", "ben", "cho", "dev", "eli", "fay"}

// habits are how a product records, as in package fleet.
type habits struct {
	beganEmpty  bool // or else capture began with a snapshot of the running room
	listsStates bool
	ownHashes   bool
	omitsFrom   bool
	keepsNames  bool // a replica that moves goes on in its log
}

// room is a product's, with three replicas.
type room struct {
	habits
	*memory.Source
	random    *rand.Rand
	generator *objects.Generator
	replicas  []*replica
	ends      map[string]history.Pos
	bus       []*event
	sent      map[string]uint64
	now       time.Time
	pace      uint64 // of its sweepers
}

type event struct {
	id      history.ID
	parents []history.ID
	edits   []objects.Edit
	payload []byte
	build   string
}

// holding is all that a replica holds, and so also a snapshot.
type holding struct {
	state  map[string][]byte
	hash   history.StateHash
	vector map[string]uint64
	heads  []history.ID
	next   int // on the bus
	from   history.Place
	secret uint64 // state that only the own hash covers
}

func (h holding) clone() holding {
	h.state, h.vector, h.heads = maps.Clone(h.state), maps.Clone(h.vector), slices.Clone(h.heads)
	return h
}

func (h *holding) set(key string, value []byte) {
	h.hash = h.hash.Replace(key, h.state[key], value)
	h.state[key] = value
}

type replica struct {
	holding
	*room
	name string
}

func newRoom(h habits, seed, checkpointEvery uint64) *room {
	random := rand.New(rand.NewPCG(seed, 1))
	r := &room{
		habits: h, Source: &memory.Source{Interval: checkpointEvery}, random: random, generator: objects.NewSmallGenerator(random, keys),
		ends: map[string]history.Pos{}, sent: map[string]uint64{}, now: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC),
	}
	first := holding{state: map[string][]byte{}, vector: map[string]uint64{}}
	for key := range keys {
		first.set(objects.Key(key), r.generator.Value(key))
	}
	first.set(coldKey, r.generator.Value(0))
	for _, client := range clients {
		if !h.beganEmpty {
			first.vector[client], r.sent[client] = 100, 100
		}
	}
	r.replicas = make([]*replica, 3)
	for seat := range r.replicas {
		r.place(seat, first)
	}
	return r
}

// place has a new server load a snapshot in some replica's stead.
func (r *room) place(seat int, snapshot holding) *replica {
	c := &replica{room: r, name: fmt.Sprint("pod-", len(r.ends))}
	if old := r.replicas[seat]; old != nil {
		r.SetTail(name, old.name, source.Closed)
		if r.keepsNames {
			c.name = old.name
		}
	}
	r.replicas[seat] = c
	c.load(snapshot)
	r.SetTail(name, c.name, source.Live)
	var members []string
	for _, member := range r.replicas {
		if member != nil {
			members = append(members, member.name)
		}
	}
	r.SetMembers(name, members...)
	return c
}

func (c *replica) load(snapshot holding) {
	c.holding = snapshot.clone()
	c.logState(history.Restore)
}

func (c *replica) snapshot() holding {
	snapshot := c.clone()
	if !c.omitsFrom {
		c.logState(history.Check)
		snapshot.from = history.Place{Replica: c.name, Pos: c.ends[c.name]}
	}
	return snapshot
}

func (c *replica) logState(kind history.Kind) {
	cut := history.NewCut(new(history.Origins))
	for _, client := range clients {
		cut.AddThrough(cut.Origins().Dot(history.ID{Origin: client, Seq: c.vector[client]}))
	}
	record := history.Record{Kind: kind, Extra: &history.Extra{Cut: cut.Bytes(), State: c.hash, Listed: c.listsStates}}
	if kind == history.Restore {
		record.Extra.From = c.from
	}
	for _, key := range slices.Sorted(maps.Keys(c.state)) {
		if c.listsStates {
			record.Changes = append(record.Changes, history.Change{Key: key, After: c.state[key]})
		}
	}
	c.log(record)
}

func (c *replica) log(record history.Record) {
	c.ends[c.name]++
	record.Pos, record.Time, record.Extra.OwnHash = c.ends[c.name], c.now.UnixNano(), c.ownHash()
	Check(c.Append(name, c.name, record))
}

func (c *replica) ownHash() string {
	if !c.ownHashes {
		return ""
	}
	return strconv.FormatUint(c.hash.Hi^c.hash.Lo^c.secret, 36)
}

// act has a client make an event on this replica, which may lack the last few of the others'.
func (c *replica) act(client string, edits ...objects.Edit) *event {
	c.catchUp(len(c.bus) - c.random.IntN(4))
	for c.vector[client] < c.sent[client] {
		c.catchUp(c.next + 1)
	}
	c.sent[client]++
	c.now = c.now.Add(20 * time.Millisecond)
	e := &event{history.ID{Origin: client, Seq: c.sent[client]}, slices.SortedFunc(slices.Values(c.heads), history.ID.Compare), edits, objects.Payload(edits...), objects.Stable}
	c.bus = append(c.bus, e)
	c.accept(e)
	c.apply(e)
	return e
}

func (c *replica) catchUp(end int) {
	for ; c.next < end; c.next++ {
		if e := c.bus[c.next]; c.vector[e.id.Origin] < e.id.Seq {
			c.accept(e)
			c.apply(e)
		}
	}
}

func (c *replica) accept(e *event) {
	c.vector[e.id.Origin] = e.id.Seq
	c.heads = append(slices.DeleteFunc(c.heads, func(id history.ID) bool { return slices.Contains(e.parents, id) }), e.id)
}

func (c *replica) apply(e *event) {
	record := history.Record{ID: e.id, Parents: e.parents, Payload: e.payload, Extra: &history.Extra{Build: e.build}}
	for _, edit := range e.edits {
		after := Must(edit.Apply(c.state[edit.Key], e.build))
		record.Changes = append(record.Changes, history.Change{Key: edit.Key, Before: c.state[edit.Key], After: after})
		c.set(edit.Key, after)
	}
	slices.SortFunc(record.Changes, func(x, y history.Change) int { return strings.Compare(x.Key, y.Key) })
	c.log(record)
}

func (r *room) any() *replica { return r.replicas[r.random.IntN(len(r.replicas))] }

// run has so many ordinary events made and delivered.
func (r *room) run(events int) {
	for range events {
		r.any().act(clients[r.random.IntN(len(clients))], r.generator.Edits()...)
		if len(r.bus)%checkEvery == 0 {
			r.any().snapshot()
			r.any().logState(history.Check)
		}
	}
	r.deliver()
}

func (r *room) deliver() {
	for _, c := range r.replicas {
		c.catchUp(len(r.bus))
	}
}

// move has a replica go on at another server, from its own snapshot.
func (r *room) move(seat int) { r.place(seat, r.replicas[seat].snapshot()) }

// resync has the second replica, which all faults befall, load the first's snapshot.
func (r *room) resync() { r.replicas[1].load(r.replicas[0].snapshot()) }

func spoil(h *holding, key string) {
	h.set(key, Must(objects.Edit{Op: objects.Add, N: excess}.Apply(h.state[key], objects.Stable)))
}

// misdeliver has the victim do something else with an event of its peer's than to apply it.
func misdeliver(do func(victim *replica, e *event)) func(*room, int) {
	return func(r *room, key int) {
		e := *r.replicas[0].act(clients[0], r.generator.Add(key))
		e.edits = slices.Clone(e.edits)
		r.replicas[1].accept(&e)
		do(r.replicas[1], &e)
	}
}

// A fault damages a key of the second replica, for good. The kind is that of its split.
type fault struct {
	name, kind string
	plant      func(r *room, key int)
}

// keyedFaults is how many of them some record puts a key to, whatever the habits. Those come first.
const keyedFaults = 9

var faults = []fault{
	{"misapplied", "misapplied", misdeliver(func(c *replica, e *event) { e.edits[0].N += excess; c.apply(e) })},
	{"disputed", "disputed", misdeliver(func(c *replica, e *event) { e.build = objects.Canary; c.apply(e) })},
	{"content", "content", misdeliver(func(c *replica, e *event) {
		e.edits[0].N += excess
		e.payload = objects.Payload(e.edits...)
		c.apply(e)
	})},
	{"duplicate", "duplicate", misdeliver(func(c *replica, e *event) { c.apply(e); c.apply(e) })},
	{"skipped", "skipped", misdeliver(func(*replica, *event) {})},
	{"order", "order", func(r *room, key int) {
		first, c, edits := r.replicas[0].act(clients[0], r.generator.Claim(key)), r.replicas[1], []objects.Edit{r.generator.Claim(key)}
		r.sent[clients[1]]++
		e := &event{history.ID{Origin: clients[1], Seq: r.sent[clients[1]]}, first.parents, edits, objects.Payload(edits...), objects.Stable}
		r.bus = append(r.bus, e)
		c.accept(e)
		c.apply(e)
	}},
	{"drift", "drift", func(r *room, key int) {
		spoil(&r.replicas[1].holding, objects.Key(key))
		r.run(2)
		r.replicas[0].act(clients[0], r.generator.Add(key))
	}},
	{"checked drift", "drift", func(r *room, key int) {
		spoil(&r.replicas[1].holding, objects.Key(key))
		r.replicas[1].logState(history.Check)
		r.replicas[0].act(clients[0], r.generator.Add(key))
	}},
	{"bad load", "drift", func(r *room, key int) {
		snapshot := r.replicas[1].snapshot()
		spoil(&snapshot, objects.Key(key))
		r.place(1, snapshot)
		r.run(2)
		r.replicas[0].act(clients[0], r.generator.Add(key))
	}},
	{"cold drift", "drift", func(r *room, _ int) {
		spoil(&r.replicas[1].holding, coldKey)
		r.replicas[1].logState(history.Check)
	}},
	{"cold bad load", "drift", func(r *room, _ int) {
		snapshot := r.replicas[1].snapshot()
		spoil(&snapshot, coldKey)
		r.place(1, snapshot)
	}},
	{"unrecorded drift", "drift", func(r *room, _ int) {
		if r.replicas[1].secret += r.random.Uint64(); !r.ownHashes { // then only a hash of the whole state shows it
			spoil(&r.replicas[1].holding, coldKey)
			r.replicas[1].snapshot()
		}
	}},
}
