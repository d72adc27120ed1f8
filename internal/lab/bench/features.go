package bench

import (
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/internal/lab/sim"
)

// The features of a big room:
//
//   - `batches`: one event in ten has two to four operations.
//   - `repeats`: one delivery in 5,000 comes again, and changes nothing.
//   - `checks`: each replica logs its state's hash every 420,000 events, or 20 times in a short room.
//   - `own-hashes`: each event has an `own_hash`, and pages give those.
//   - `moves`: each replica moves seven times, under its name: a snapshot and a close, then a restore on a
//     new recorder.
//   - `state-keys`: half the keys have an index entry named after their value, which a write deletes and
//     makes anew.
//   - `big-values`: each value has a body of 0.2 to 5 KB, which events leave as it is.

// AllFeatures stands for every one of Features.
const AllFeatures = "all"

// The features that need the reducer Documents.
const (
	bigValues = "big-values"
	stateKeys = "state-keys"
)

// features give a plain room of any shape what a real product's has.
var features = map[string]func(*plan){
	"batches":    func(p *plan) { p.Batches = 0.1 },
	"repeats":    func(p *plan) { p.Repeats = 1.0 / 5000 },
	"checks":     func(p *plan) { p.CheckEvery = min(600*weekRate, p.events/20) },
	"own-hashes": func(p *plan) { p.OwnHash = true },
	"moves":      (*plan).moves,
	stateKeys:    (*plan).keepDriftsOffTheIndex,
	bigValues:    func(*plan) {}, // only the records change
}

// Features lists what a room can be given.
func Features() []string { return slices.Sorted(maps.Keys(features)) }

func (b BigRoom) has(feature string) bool {
	return slices.Contains(b.With, feature) || slices.Contains(b.With, AllFeatures)
}

func (b BigRoom) product() document {
	return document{large: b.has(bigValues), indexed: b.has(stateKeys)}
}

// Reducer names the room's reducer, unless that is kv.
func (b BigRoom) Reducer() string {
	if b.product().isKV() {
		return ""
	}
	return Documents.Name()
}

func (b BigRoom) addFeatures(p *plan) error {
	for _, name := range b.With {
		if features[name] == nil && name != AllFeatures {
			return fmt.Errorf("%q is not a feature: want %s, or some of %v", name, AllFeatures, Features())
		}
	}
	for _, name := range Features() {
		if b.has(name) {
			features[name](p)
		}
	}
	if product := b.product(); !product.isKV() {
		p.KeyHash = product.keyHash
	}
	return nil
}

// moves sends each replica to another server seven times, as a week of daily deploys does.
func (p *plan) moves() {
	count := 7 * p.Replicas
	for i := range count {
		p.Lives = append(p.Lives, sim.Life{Kind: sim.Restart, Checked: true, Event: p.depth(i, count), Replica: i % p.Replicas})
	}
}

// keepDriftsOffTheIndex gives drifts keys without an entry. One would be left stale, which the truth doesn't follow.
func (p *plan) keepDriftsOffTheIndex() {
	for i := range p.Faults {
		if f := &p.Faults[i]; f.Kind == sim.Drift && f.Key == "" {
			f.Key = fmt.Sprint("k", 10*p.random.IntN(100))
		}
	}
}
