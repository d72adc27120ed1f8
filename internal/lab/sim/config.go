// Package sim generates the histories of replicated kv rooms, plants faults in
// them, and writes down the truth apart from the records.
//
// A room has two halves. The network decides who applies which event when, and
// knows nothing of values. The replicas turn its steps into records, and share
// no state, so that each can run on its own goroutine. A payload is a function
// of the seed and the event's number, so memory holds only the replicas' states
// and the events in flight. The same Config always gives the same records.
package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/splitpoint/history"
)

// MaxReplicas is the most replicas that a room can have.
const MaxReplicas = 5

// Config describes a room. Zero fields take the defaults given. Replicas are
// numbered from 0 and named "a", "b" and so on. Events are numbered from 1, in
// the order of their birth.
type Config struct {
	Room     string // "room"
	Seed     uint64
	Replicas int    // 3
	Events   uint64 // as many as a room can hold: 2^32-1
	Origins  int    // clients, each attached to one replica; if none, the replicas are the origins

	Start time.Time       // the first simulated moment; 2026-01-01
	Rate  float64         // events a simulated second; 4
	Delay time.Duration   // between replicas, give or take a half; 40 ms
	Lag   []time.Duration // further delay of all that each replica receives
	// Ragged ends the logs at the last event's birth, with replicas still behind.
	Ragged bool

	Keys    int     // "k0" is the hottest, and every fifth is a counter; 1,000
	Skew    float64 // the keys' Zipf exponent; 1.1
	Sizes   Sizes   // Small
	Batches float64 // the share of events that are batches
	Puts    float64 // the share of register writes that are puts: a merge bug that Truth doesn't follow
	Repeats float64 // the share of deliveries that come again and change nothing

	CheckEvery uint64 // each replica checks its whole state after so many events; never
	CheckFirst bool   // and after its first, which shows that its log began empty
	Listed     bool   // restores and checks list the state, besides its hash
	OwnHash    bool   // each event carries the product's own hash of the real state
	// KeyHash, if set, is a key's term in the state hash, for a caller that records kv's values in another form.
	KeyHash func(key string, value []byte) history.StateHash

	Partitions []Partition
	Lives      []Life
	Faults     []Fault

	Landmarks []history.Pos // the positions for Truth.Landmarks, ascending
}

// Sizes bounds the payload of a register write, in bytes. One always has a few
// letters of text, and so may exceed Min.
type Sizes struct {
	Min, Max int
	Tail     float64 // the share that are larger than Max, up to 1 MB
}

// The two workloads that the benchmarks use.
var (
	Small = Sizes{Min: 40, Max: 60} // about 48 bytes on average, counters included
	Mixed = Sizes{Min: 20, Max: 200, Tail: 1e-5}
)

// Partition cuts some replicas off from the others. Both sides go on writing.
type Partition struct {
	Event uint64 // it starts with this event's birth
	Lasts time.Duration
	Side  []int
}

// LifeKind is something that happens to a replica.
type LifeKind string

// The turns in a replica's life. All but Leave write a Restore record.
const (
	Restart  LifeKind = "restart"  // from a snapshot of its own present state
	Rollback LifeKind = "rollback" // to its own state before event Back
	Join     LifeKind = "join"     // from Peer's state; until then it has no log
	Resync   LifeKind = "resync"   // from Peer's state
	Leave    LifeKind = "leave"    // its log ends here
)

// Life is one turn in a replica's life, just before an event's birth.
type Life struct {
	Kind    LifeKind
	Event   uint64
	Replica int
	Peer    int
	Back    uint64
	// Checked has a Restart log a check where its snapshot is taken, and name that place in its restore.
	Checked bool
}

// Kind is a kind of fault, in the words of the report.
type Kind string

// The kinds of fault.
const (
	Misapplied Kind = "misapplied"
	Order      Kind = "order" // Event and the next become concurrent puts to one key
	Content    Kind = "content"
	Duplicate  Kind = "duplicate"
	Skipped    Kind = "skipped"
	Drift      Kind = "drift" // just before Event's birth, and before any Life there
)

// Kinds lists every kind of fault.
var Kinds = []Kind{Misapplied, Order, Content, Duplicate, Skipped, Drift}

// Fault is one bug. Left to itself it hits whatever the event happens to be, and
// may have no effect or soon heal. With a Key of its own it always splits the
// room, and lasts unless Heal is set.
type Fault struct {
	Kind     Kind
	Event    uint64
	Replicas []int // those that have the bug; unused by Order

	// Key makes the event write this key; for Drift it is the key that changes.
	// Truth is exact for an Order fault only if no other event writes its key,
	// which is so by default.
	Key string
	// Add makes the event an add, and a Drift a change of count. No later write
	// erases such damage. A Duplicate has an effect only on an add.
	Add    bool
	Amount int64 // by how much a count goes wrong; 1
	Ignore bool  // Misapplied: the replica leaves the state as it was

	Heal uint64 // so many events later, or once it has spread, a set overwrites Key
	// Settle has an ordinary event touch the damaged key, so many events later or once the
	// fault has spread. That shows a drift, and heals whatever ordinary events ever would.
	Settle uint64
	Late   int // Duplicate: the repeat comes after so many other deliveries

	Every, Times uint64 // the bug fires again every so many events, Times in all
}

// Zipf returns n configs like base, named "room-0" and up, whose rates and
// numbers of events follow a Zipf law and add up to base's. Only room-0, the
// busiest, keeps the faults, lives and partitions.
func Zipf(base Config, n int, skew float64) []Config {
	base = base.withDefaults()
	total := 0.0
	for i := range n {
		total += math.Pow(float64(i+1), -skew)
	}
	configs := make([]Config, n)
	for i := range configs {
		c, share := base, math.Pow(float64(i+1), -skew)/total
		c.Room, c.Seed, c.Rate = fmt.Sprintf("%s-%d", base.Room, i), mix(base.Seed, uint64(i)), base.Rate*share
		if base.Events < maxEvents {
			c.Events = max(1, uint64(math.Round(float64(base.Events)*share)))
		}
		if i > 0 {
			c.Faults, c.Lives, c.Partitions = nil, nil, nil
		}
		configs[i] = c
	}
	return configs
}

const maxEvents = math.MaxUint32

func (c Config) withDefaults() Config {
	c.Room, c.Replicas, c.Events = cmp.Or(c.Room, "room"), cmp.Or(c.Replicas, 3), cmp.Or(c.Events, maxEvents)
	c.Rate, c.Delay = cmp.Or(c.Rate, 4), cmp.Or(c.Delay, 40*time.Millisecond)
	c.Keys, c.Skew, c.Sizes = cmp.Or(c.Keys, 1000), cmp.Or(c.Skew, 1.1), cmp.Or(c.Sizes, Small)
	if c.OwnHash && c.KeyHash == nil {
		c.KeyHash = history.KeyHash
	}
	if c.Start.IsZero() {
		c.Start = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return c
}

func (c *Config) validate() error {
	switch {
	case c.Replicas < 1 || c.Replicas > MaxReplicas:
		return fmt.Errorf("a room has 1 to %d replicas, not %d", MaxReplicas, c.Replicas)
	case c.Events > maxEvents || c.Keys > math.MaxInt32 || c.Origins > 10_000_000:
		return fmt.Errorf("a room has at most %d events, %d keys and ten million origins", maxEvents, math.MaxInt32)
	case !(c.Rate > 0) || !(c.Skew > 0) || c.Delay < 0 || c.Keys < 0 || c.Origins < 0 || c.Sizes.Max < c.Sizes.Min:
		return errors.New("the rate, skew, delay, keys, origins and sizes must be positive")
	}
	var problems []error
	check := func(what any, event uint64, replicas ...int) {
		if event < 1 || event > c.Events {
			problems = append(problems, fmt.Errorf("%s: there is no event %d among %d", what, event, c.Events))
		}
		if slices.ContainsFunc(replicas, func(r int) bool { return r < 0 || r >= c.Replicas }) {
			problems = append(problems, fmt.Errorf("%s at event %d: no such replica among %d", what, event, c.Replicas))
		}
	}
	for _, p := range c.Partitions {
		check("partition", p.Event, p.Side...)
	}
	for _, l := range c.Lives {
		check(l.Kind, l.Event, l.Replica, l.Peer)
		if l.Kind == Rollback && (l.Back < 1 || l.Back > l.Event) {
			problems = append(problems, fmt.Errorf("a rollback at event %d can't go back to event %d", l.Event, l.Back))
		}
	}
	for _, f := range c.Faults {
		check(f.Kind, f.Event, f.Replicas...)
		switch {
		case !slices.Contains(Kinds, f.Kind):
			problems = append(problems, fmt.Errorf("%q is not a kind of fault: want one of %v", f.Kind, Kinds))
		case f.Kind != Order && len(f.Replicas) == 0:
			problems = append(problems, fmt.Errorf("%s at event %d names no replica", f.Kind, f.Event))
		case f.Kind == Order && (f.Event == c.Events || c.Replicas < 2):
			problems = append(problems, errors.New("an order fault needs two replicas and two events"))
		}
	}
	return errors.Join(problems...)
}

// replicaSet has a bit for each replica.
type replicaSet uint8

func setOf(replicas ...int) (set replicaSet) {
	for _, r := range replicas {
		set |= 1 << r
	}
	return set
}

func (s replicaSet) has(replica int) bool { return s&(1<<replica) != 0 }

var replicaNames = []string{"a", "b", "c", "d", "e"}

// ReplicaNumber returns the number of the replica with a name, or -1.
func ReplicaNumber(name string) int { return slices.Index(replicaNames, name) }
