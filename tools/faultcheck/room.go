package main

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/recorder"
)

// What is planted in a room. The first four are also the kinds of a culprit.
const (
	misapplied = "misapplied"
	duplicate  = "duplicate"
	order      = "order"
	skipped    = "skipped"
	healed     = "healed" // misapplied, and overwritten in the next round
	gap        = "gap"
	healthy    = "healthy"
)

// How a room is written.
const (
	live    = "live"    // in real time, through the recorder package
	cutOff  = "cut-off" // live, and the faulty replica's recorder loses the network just before the fault
	piped   = "piped"   // at once, through `splitpoint record`
	resumed = "resumed" // piped, killed half way, and sent again from the start
	silent  = "silent"  // piped, and killed once all is saved, so never closed
)

// truth is what the generator knows of a room.
type truth struct {
	Writer string `json:"writer"`
	// Automatic leaves the positions to the recorders, which then open the logs by riders.
	Automatic bool `json:"automatic,omitempty"`
	// Registered says that its recorders have a registry, so that their silence excuses nothing in other rooms.
	Registered bool `json:"registered,omitempty"`
	// Moves says that all logs close before the fault, and go on at a recorder that no node has heard. Only the registry tells of that.
	Moves bool `json:"moves,omitempty"`

	Culprit *culprit `json:"culprit,omitempty"`
	Gap     *missing `json:"gap,omitempty"`
	// Up to Clean, all replicas hold the same events and nothing is wrong.
	Clean uint64 `json:"clean"`
	// Once every replica has reached its position in Shows, the fault can't be missed.
	Shows map[string]uint64 `json:"shows,omitempty"`
}

// line is a history line, with the state hashes that cat and replay should print after it.
type line struct {
	Room    string   `json:"room"`
	Replica string   `json:"replica"`
	Pos     uint64   `json:"pos"`
	ID      string   `json:"id"`
	Parents []string `json:"parents"`
	Payload op       `json:"payload"`
	Before  state    `json:"before"`
	After   state    `json:"after"`
	Hash    string   `json:"hash"`
	Replay  string   `json:"replay"`
}

// digest stands for all that a line says, but its hashes.
func (l line) digest() uint64 {
	l.Hash, l.Replay, l.Parents = "", "", slices.Sorted(slices.Values(l.Parents))
	h := fnv.New64a()
	h.Write(encode(l))
	return h.Sum64()
}

type op struct {
	Op    string `json:"op"`
	Key   string `json:"key"`
	N     int    `json:"n,omitempty"`
	Value string `json:"value,omitempty"`
	TS    int    `json:"ts,omitempty"` // unique in a room, so ids never break a tie
}

// kv is a key's value under the stand-in reducer.
type kv struct {
	Count int    `json:"count,omitempty"`
	ID    string `json:"id,omitempty"`
	TS    int    `json:"ts,omitempty"`
	Value string `json:"value,omitempty"`
}

func (o op) apply(id string, before *kv) *kv {
	var v kv
	if before != nil {
		v = *before
	}
	if o.Op == "add" {
		v.Count += o.N
	} else if o.Op == "put" || o.TS > v.TS {
		v.ID, v.TS, v.Value = id, o.TS, o.Value
	}
	return &v
}

// room is a history in rounds. In each, every replica makes one event, and
// applies all of the round's in an order of its own.
type room struct {
	name     string
	spool    string // if it is piped
	replicas []string
	rounds   [][]line
	truth    truth
	faulty   string // the replica that the fault is planted on
	planted  int    // and the round
}

func generate(name, plant, writer string, rounds int, random *rand.Rand) *room {
	r := &room{name: name, replicas: []string{"a", "b", "c", "d", "e"}[:3+random.IntN(3)]}
	n := len(r.replicas)
	r.faulty, r.planted = r.replicas[random.IntN(n)], 2+random.IntN(rounds-5)
	r.truth = truth{Writer: writer, Clean: uint64(r.planted * n)}
	id := func(origin, round int) string { return fmt.Sprintf("%s:%d", r.replicas[origin], round+1) }
	// The fault hits an event that the faulty replica didn't make.
	victim := (slices.Index(r.replicas, r.faulty) + 1) % n
	rival := (victim + 1) % n

	logs := map[string]*replica{}
	for _, name := range r.replicas {
		logs[name] = &replica{actual: state{}, proper: state{}}
	}
	parents := []string{}
	for round := range rounds {
		ops, ids := make([]op, n), make([]string, n)
		for i := range ops {
			ids[i], ops[i] = id(i, round), randomOp(random, round*n+i+1)
		}
		register := func(kind string, i int) op {
			return op{Op: kind, Key: "planted", Value: ids[i], TS: round*n + i + 1}
		}
		switch {
		case round == r.planted && plant == order:
			ops[victim], ops[rival] = register("put", victim), register("put", rival)
		case plant == healed && (round == r.planted || round == r.planted+1):
			ops[victim] = register("set", victim)
		case round == r.planted:
			ops[victim] = op{Op: "add", Key: "planted", N: 1}
		case round == r.planted+1 && plant == skipped: // the logs have no opening restore, so only a value shows that the event didn't precede them
			ops = slices.Repeat([]op{{Op: "add", Key: "planted", N: 1}}, n)
		}
		var lines []line
		for _, name := range r.replicas {
			struck := round == r.planted && name == r.faulty
			sequence := random.Perm(n)
			if round == r.planted && plant == order {
				if slices.Sort(sequence); struck {
					slices.Reverse(sequence)
				}
			}
			if struck && plant == duplicate {
				sequence = append(sequence, victim)
			}
			for _, i := range sequence {
				l, done := line{Room: r.name, Replica: name, ID: ids[i], Parents: parents, Payload: ops[i]}, ops[i]
				if struck && i == victim && plant == skipped {
					continue
				}
				if struck && i == victim && (plant == misapplied || plant == healed) {
					done.N, done.Value = 2, "wrong"
				}
				captured := !struck || plant != gap
				if logs[name].apply(&l, done, captured); captured {
					lines = append(lines, l)
				}
			}
		}
		r.rounds, parents = append(r.rounds, lines), ids
		// A skip shows only with a descendant, and a gap with a later position.
		if late := plant == skipped || plant == gap; round == r.planted && !late || round == r.planted+1 && late {
			r.truth.Shows = map[string]uint64{}
			for name, log := range logs {
				r.truth.Shows[name] = log.pos
			}
		}
	}
	switch c := (culprit{ID: id(victim, r.planted), Kind: plant, Replica: r.faulty}); plant {
	case healthy:
		r.truth.Shows = nil
	case gap:
		r.truth.Gap = &missing{r.faulty, r.truth.Clean + 1, r.truth.Clean + uint64(n)}
	case order:
		r.truth.Culprit = &culprit{ID: c.ID, Kind: order, With: id(rival, r.planted)}
	case healed:
		c.Kind, c.Healed = misapplied, true
		fallthrough
	default:
		r.truth.Culprit = &c
	}
	return r
}

func randomOp(random *rand.Rand, ts int) op {
	key := fmt.Sprint("k", random.IntN(8))
	if random.IntN(2) == 0 {
		return op{Op: "add", Key: key, N: 1 + random.IntN(9)}
	}
	return op{Op: "set", Key: key, Value: fmt.Sprintf("%x", random.Uint32()), TS: ts}
}

type state map[string]*kv

func (s state) hash() history.StateHash {
	encoded := map[string][]byte{}
	for key, value := range s {
		encoded[key] = encode(value)
	}
	hash, err := recorder.HashState(maps.All(encoded))
	if err != nil {
		panic(err)
	}
	return hash
}

type replica struct {
	pos    uint64
	actual state
	proper state             // had it done what each payload says, as a replay does
	unseen history.StateHash // what its gap added to the hash, which no record tells
}

// apply does an operation, and fills in the line's position, values and hashes.
func (r *replica) apply(l *line, o op, captured bool) {
	if !captured {
		r.unseen = r.unseen.Sub(r.actual.hash())
	}
	l.Before = state{o.Key: r.actual[o.Key]}
	r.actual[o.Key], r.proper[o.Key] = o.apply(l.ID, r.actual[o.Key]), l.Payload.apply(l.ID, r.proper[o.Key])
	l.After = state{o.Key: r.actual[o.Key]}
	hash := r.actual.hash()
	if !captured {
		r.unseen = r.unseen.Add(hash)
	}
	r.pos++
	l.Pos, l.Hash, l.Replay = r.pos, hash.Sub(r.unseen).String(), r.proper.hash().String()
}

// encode is for this program's own types, which always can be.
func encode(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}
