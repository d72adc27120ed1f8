package bench

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/typing"
	"example.com/splitpoint/reducer"
)

// The payloads besides the generator's own. Traces are in the format of github.com/josephg/editing-traces.
//
//   - `--payloads json`: the fleet's values and edits, 12 keys to a room.
//   - `--payloads small-json`: the same edits, of 32 values of about 70 bytes.
//   - `--payloads keystrokes --trace FILE`: a gzipped concurrent trace from editing-traces, with a paragraph
//     to a key. Each replica types it from another place, with letters swapped.

// The kinds of payload that a load can have.
const (
	generatorPayloads = "generator"
	jsonPayloads      = "json"
	smallJSONPayloads = "small-json"
	keystrokePayloads = "keystrokes"
)

// Values says how large a room's JSON objects are, and how many it has.
type Values struct {
	Small bool
	Keys  int
}

// The values of `--payloads json`, as in the fleet, and of `--payloads small-json`.
var (
	LargeValues = Values{Keys: 12}
	SmallValues = Values{Small: true, Keys: 32}
)

// NewGenerator makes one room's.
func (v Values) NewGenerator(random *rand.Rand) *objects.Generator {
	if v.Small {
		return objects.NewSmallGenerator(random, v.Keys)
	}
	return objects.NewGenerator(random, v.Keys)
}

// loadRoom is a healthy room that never ends, as sim.Lean is.
type loadRoom interface {
	Replicas() []string
	Generate(emit func(replica int, r *history.Record) (enough bool))
}

// roomMaker gives the same room for the same config.
type roomMaker func(sim.Config) (loadRoom, error)

// Reducer names the one that replays the traffic, unless that is the program's own.
func (t *Traffic) Reducer() string {
	switch t.Payloads {
	case jsonPayloads, smallJSONPayloads:
		return objects.Reducer.Name()
	case keystrokePayloads:
		return typing.Reducer.Name()
	}
	return ""
}

func (t *Traffic) roomMaker() (roomMaker, error) {
	if (t.Payloads == keystrokePayloads) != (t.Trace != "") {
		return nil, errors.New("--payloads keystrokes and --trace go together")
	}
	switch cmp.Or(t.Payloads, generatorPayloads) {
	case generatorPayloads:
		return func(c sim.Config) (loadRoom, error) { return sim.NewLean(c) }, nil
	case jsonPayloads:
		return func(c sim.Config) (loadRoom, error) { return newProductRoom(c, newObjectProduct(c, LargeValues)) }, nil
	case smallJSONPayloads:
		return func(c sim.Config) (loadRoom, error) { return newProductRoom(c, newObjectProduct(c, SmallValues)) }, nil
	case keystrokePayloads:
		trace, err := readTrace(t.Trace)
		if err != nil {
			return nil, fmt.Errorf("the trace %s: %w", t.Trace, err)
		}
		return func(c sim.Config) (loadRoom, error) { return newProductRoom(c, newTypingProduct(c, trace)) }, nil
	}
	return nil, fmt.Errorf("there are no payloads %q: want %s, %s, %s or %s", t.Payloads, generatorPayloads, jsonPayloads, smallJSONPayloads, keystrokePayloads)
}

func readTrace(path string) (typing.Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	return typing.ReadTrace(text)
}

// loadProduct gives a room its contents. Its concurrent events commute.
type loadProduct interface {
	// start is the hash of the state that every replica begins with.
	start() history.StateHash
	// draw makes an event that is born at a replica, and the function that applies it to any.
	draw(home int) (payload []byte, apply func(replica int) []history.Change)
}

// productRoom has the generator decide who applies which event when, and a product what the events are.
type productRoom struct {
	*sim.Lean
	product  loadProduct
	restore  *history.Record // begins each log; nil once it has
	underWay map[history.ID]*productEvent
}

type productEvent struct {
	payload []byte
	apply   func(replica int) []history.Change
	applied int // by so many replicas
}

func newProductRoom(config sim.Config, product loadProduct) (loadRoom, error) {
	config.Keys, config.Sizes = 1, sim.Small // the cheapest, since they are thrown away
	lean, err := sim.NewLean(config)
	start := &history.Extra{Cut: history.NewCut(new(history.Origins)).Bytes(), State: product.start()}
	restore := &history.Record{Kind: history.Restore, Pos: 1, Time: config.Start.UnixNano(), Extra: start}
	return &productRoom{Lean: lean, product: product, restore: restore, underWay: map[history.ID]*productEvent{}}, err
}

func (p *productRoom) Generate(emit func(replica int, r *history.Record) (enough bool)) {
	if p.restore != nil {
		for replica := range p.Replicas() {
			emit(replica, p.restore)
		}
		p.restore = nil
	}
	var record history.Record
	p.Lean.Generate(func(replica int, r *history.Record) bool {
		event := p.underWay[r.ID]
		if event == nil {
			event = new(productEvent)
			event.payload, event.apply = p.product.draw(replica)
			p.underWay[r.ID] = event
		}
		event.applied++
		if event.applied == len(p.Replicas()) {
			delete(p.underWay, r.ID)
		}
		record = *r
		record.Pos, record.Payload, record.Changes = r.Pos+1, event.payload, event.apply(replica)
		return emit(replica, &record)
	})
}

// objectProduct has the values and edits of the fleet.
type objectProduct struct {
	generator *objects.Generator
	hash      history.StateHash
	states    []reducer.Map // of each replica
}

func newObjectProduct(config sim.Config, values Values) *objectProduct {
	p := &objectProduct{generator: values.NewGenerator(rand.New(rand.NewPCG(config.Seed, 0)))}
	for range config.Replicas {
		p.states = append(p.states, reducer.Map{})
	}
	for i := range values.Keys {
		key, value := objects.Key(i), p.generator.Value(i)
		p.hash = p.hash.Add(history.KeyHash(key, value))
		for _, state := range p.states {
			state[key] = value
		}
	}
	return p
}

func (p *objectProduct) start() history.StateHash { return p.hash }

func (p *objectProduct) draw(int) ([]byte, func(int) []history.Change) {
	edits := p.generator.Edits()
	slices.SortFunc(edits, func(a, b objects.Edit) int { return cmp.Compare(a.Key, b.Key) })
	changes := make([]history.Change, len(edits))
	return objects.Payload(edits...), func(replica int) []history.Change {
		for i, edit := range edits {
			// Replicas that agree share their values' memory.
			if before := p.states[replica][edit.Key]; !bytes.Equal(before, changes[i].Before) {
				after, _ := edit.Apply(before, objects.Stable) // a generator's edits fit its values
				changes[i] = history.Change{Key: edit.Key, Before: before, After: after}
			}
			p.states[replica][edit.Key] = changes[i].After
		}
		return changes
	}
}

// typingProduct has a typist at each replica.
type typingProduct []*typing.Typist

func newTypingProduct(config sim.Config, trace typing.Trace) (p typingProduct) {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	for replica := range config.Replicas {
		p = append(p, typing.NewTypist(fmt.Sprint("text", replica), trace, random))
	}
	return p
}

func (typingProduct) start() history.StateHash { return history.StateHash{} }

func (p typingProduct) draw(home int) ([]byte, func(int) []history.Change) {
	payload, change := p[home].Next()
	changes := []history.Change{change}
	return payload, func(int) []history.Change { return changes }
}
