package bench

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
)

// document is a product whose state is a function of kv's, so that a kv room's truth holds for it too.
//
//	k7          {"body":{…},"id":"u3:9","ts":412,"value":"draft"}
//	k7/shelf/2  true
type document struct {
	large   bool // each value has a body of 0.2 to 5 KB
	indexed bool // each odd key has an entry named after its ts, so a write deletes a key that only the state tells
}

func (d document) isKV() bool { return d == document{} }

// build tells the reducer which sort of document an event was applied to.
func (d document) build() string {
	switch {
	case d.large && d.indexed:
		return "large-indexed"
	case d.large:
		return "large"
	default:
		return "indexed"
	}
}

// Documents is the reducer of a big room with real-sized values, or with keys that depend on the state.
var Documents = reducer.Func("documents", func(event reducer.Event, state reducer.State) error {
	d := document{large: strings.Contains(event.Build, "large"), indexed: strings.Contains(event.Build, "indexed")}
	var kv sim.KV
	keys, _ := kv.Keys(event.Payload, nil)
	slices.Sort(keys)
	var changes []history.Change
	for _, key := range slices.Compact(keys) {
		value := withoutBody(state.Get(key))
		changes = append(changes, history.Change{Key: key, Before: value, After: value})
	}
	if err := kv.Apply(event, changes); err != nil {
		return err
	}
	for _, c := range d.changes(changes) {
		state.Set(c.Key, c.After)
	}
	return nil
})

// record returns a kv record as this product would have written it.
func (d document) record(plain *history.Record) *history.Record {
	if d.isKV() || plain.Kind != history.Event {
		return plain
	}
	r, extra := *plain, history.Extra{Build: d.build()}
	if plain.Extra != nil {
		extra.OwnHash = plain.Extra.OwnHash
	}
	r.Changes, r.Extra = d.changes(plain.Changes), &extra
	return &r
}

var entryValue = []byte("true")

func (d document) changes(plain []history.Change) (changes []history.Change) {
	for _, c := range plain {
		changes = append(changes, history.Change{Key: c.Key, Before: d.value(c.Key, c.Before), After: d.value(c.Key, c.After)})
		old, next := d.entry(c.Key, c.Before), d.entry(c.Key, c.After)
		if old != next && old != "" {
			changes = append(changes, history.Change{Key: old, Before: entryValue})
		}
		if old != next && next != "" {
			changes = append(changes, history.Change{Key: next, After: entryValue})
		}
	}
	slices.SortFunc(changes, func(a, b history.Change) int { return strings.Compare(a.Key, b.Key) })
	return changes
}

// keyHash is the hash of all that one kv key stands for.
func (d document) keyHash(key string, plain []byte) history.StateHash {
	hash := history.KeyHash(key, d.value(key, plain))
	if entry := d.entry(key, plain); entry != "" {
		hash = hash.Add(history.KeyHash(entry, entryValue))
	}
	return hash
}

// entry names the key under which a kv value is indexed, if it is.
func (d document) entry(key string, plain []byte) string {
	isOdd := strings.HasPrefix(key, "k") && (key[len(key)-1]-'0')%2 == 1
	if !d.indexed || !isOdd {
		return ""
	}
	ts, _ := between(plain, `"ts":`, ",")
	if len(ts) == 0 {
		return ""
	}
	return key + "/shelf/" + string(ts[len(ts)-1:])
}

const bodyOpening = `{"body":`

func (d document) value(key string, plain []byte) []byte {
	if !d.large || len(plain) == 0 {
		return plain
	}
	return slices.Concat([]byte(bodyOpening), bodyOf(key), []byte(","), plain[1:])
}

func withoutBody(value []byte) []byte {
	if !bytes.HasPrefix(value, []byte(bodyOpening)) {
		return value
	}
	_, members, _ := bytes.Cut(value, []byte("},"))
	return append([]byte("{"), members...)
}

type body struct {
	seed uint64
	text []byte
}

// recentBodies spares the busy keys' bodies from being generated for each record.
var recentBodies [1 << 14]atomic.Pointer[body]

// bodyOf returns a key's body, which is a function of its name.
func bodyOf(key string) []byte {
	seed := xxh3.HashString(key)
	slot := &recentBodies[seed%uint64(len(recentBodies))]
	b := slot.Load()
	if b == nil || b.seed != seed {
		b = &body{seed, objects.NewGenerator(rand.New(rand.NewPCG(seed, 0)), 1).Value(0)}
		slot.Store(b)
	}
	return b.text
}
