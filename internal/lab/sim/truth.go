package sim

import (
	"slices"
	"strconv"
	"time"

	"example.com/splitpoint/history"
)

// Truth is what really happened in a room. Lists of positions are in the order
// of Replicas, with 0 where a replica never applied the event. It follows damage
// on the replica where it arose, but not onto another that resyncs from there.
type Truth struct {
	Room       string        `json:"room"`
	Replicas   []string      `json:"replicas"`
	Events     uint64        `json:"events"`
	Ends       []history.Pos `json:"ends"`        // each log's last position
	StateBytes int64         `json:"state_bytes"` // the first replica's keys and values, at the end
	Splits     []*Split      `json:"splits"`      // each firing of a fault on a replica, in order of birth
	// Points are places for a query's bounds: up to a thousand on each log of a
	// room with faults, and each fault's first event on every replica.
	Points []Point `json:"points"`
	// Landmarks are the positions that the config asks for, on each log.
	Landmarks []Point `json:"landmarks,omitempty"`

	origins    []string
	pointEvery history.Pos
	harms      harms
}

// Split is one firing of a fault on one replica, in the terms of the report.
type Split struct {
	Fault     int           `json:"fault"` // its index in Config.Faults
	Event     uint64        `json:"event"`
	Kind      Kind          `json:"kind"`
	ID        *history.ID   `json:"id"`                // nil for a drift
	Replica   string        `json:"replica,omitempty"` // the one at fault, even for Content; none for Order
	Sharers   []int         `json:"sharers,omitempty"` // all the replicas with this fault, which are wrong alike
	Keys      []string      `json:"keys"`              // those that went wrong
	Positions []history.Pos `json:"positions"`         // a duplicate's repeat, and the record that exposed a drift
	// Effect says that the state went wrong and the records show it. A fault
	// without one is no split.
	Effect bool `json:"effect"`
	// Clock is the event with its ancestors; for a drift, the event that exposed it.
	Clock Clock `json:"clock"`
	// Miscounts says, for each of Keys, by how much its count went wrong. No write
	// erases that, but other faults may cancel it. Healed is about the other keys.
	Miscounts []int64  `json:"miscounts,omitempty"`
	Healed    *Healing `json:"healed,omitempty"`

	With          *history.ID     `json:"with,omitempty"`
	WithPositions []history.Pos   `json:"with_positions,omitempty"`
	WithClock     Clock           `json:"with_clock,omitzero"`
	Between       *[2]history.Pos `json:"between,omitempty"`
	Original      history.Pos     `json:"original,omitempty"`
	RepeatCut     Clock           `json:"repeat_cut,omitzero"` // what a duplicate's replica held by then

	wounds int
	rank   uint32 // of the key that it hit, unless the fault names one
}

// Healing is the event that erased the last of a split's damage.
type Healing struct {
	Clock Clock       `json:"clock"`
	Pos   history.Pos `json:"pos,omitempty"` // on the split's replica
}

// Point is a replica's position, with its time and its cut.
type Point struct {
	Replica string      `json:"replica"`
	Pos     history.Pos `json:"pos"`
	Time    time.Time   `json:"time"` // whole milliseconds, so its neighbours may share it
	Cut     Clock       `json:"cut"`
	Before  Clock       `json:"before"` // the cut without this record's event
}

// Range is a query: some replicas, or all if none, between optional bounds.
type Range struct {
	Replicas     []string
	Since, Until *Point
}

// Expected is what a query should find.
type Expected struct {
	Earliest []*Split // any one of these is the right culprit; none means no split in the range
	Lasting  []*Split // the splits in the range that have not healed by its end
	// FirstLasting holds the right answers for a report's lasting split: the earliest of
	// Lasting or, with none, of the splits from before the range that have not healed.
	FirstLasting []*Split
	Earlier      bool // the replicas already differed at Since
	// Unsure says that the verdict depends on where the replicas matched on a key that other events write.
	Unsure bool
}

// Expect works out the verdict on a range, for a room whose replicas all reach its end.
func (t *Truth) Expect(r Range) (want Expected) {
	start, end := moment{}, moment{cut: Clock{maxEvents, maxEvents, maxEvents, maxEvents, maxEvents}}
	if r.Since != nil {
		start = moment{r.Since.Before, r.Since.Replica, r.Since.Pos - 1}
	}
	if r.Until != nil {
		end = moment{r.Until.Cut, r.Until.Replica, r.Until.Pos}
	}
	if len(r.Replicas) == 0 {
		r.Replicas = t.Replicas
	}
	t.harms.update(t.Splits)
	var current, older []*Split
	for _, s := range t.Splits {
		switch {
		case !t.divides(s, r.Replicas) || !end.follows(s):
		case start.follows(s):
			older = append(older, s)
		default:
			current = append(current, s)
		}
	}
	atEnd := func(splits []*Split, least fate) []*Split {
		return slices.DeleteFunc(slices.Clone(splits), func(s *Split) bool { return t.fate(s, end, r.Replicas) < least })
	}
	want.Earlier = slices.ContainsFunc(older, func(s *Split) bool { return t.fate(s, start, r.Replicas) == lasting })
	if len(current) == 0 {
		// Only on a key of its own is the event that erases a split sure to be a match.
		want.Unsure = !want.Earlier && slices.ContainsFunc(older, func(s *Split) bool { return t.fate(s, start, r.Replicas) != healed || s.onDrawnKey() })
		return want
	}
	want.Earliest, want.Lasting = earliest(current), atEnd(current, undecided)
	if want.FirstLasting = earliest(want.Lasting); len(want.FirstLasting) == 0 {
		want.FirstLasting = earliest(atEnd(older, undecided))
	}
	want.Unsure = len(atEnd(want.FirstLasting, lasting)) < len(want.FirstLasting)
	return want
}

// earliest returns the splits that follow no other.
func earliest(splits []*Split) (first []*Split) {
	for _, s := range splits {
		if !slices.ContainsFunc(first, s.follows) {
			first = append(slices.DeleteFunc(first, func(other *Split) bool { return other.follows(s) }), s)
		}
	}
	return first
}

// onDrawnKey reports whether the split hit a key that ordinary events write.
func (s *Split) onDrawnKey() bool {
	return slices.ContainsFunc(s.Keys, func(key string) bool { _, drawn := rankOf(key); return drawn })
}

// HealedAt reports whether the split's damage is overwritten at a cut.
func (s *Split) HealedAt(cut Clock) bool { return s.Healed != nil && cut.Covers(s.Healed.Clock) }

// moment is one end of a range: a cut, and the replica's position that it stands for, if any.
type moment struct {
	cut     Clock
	replica string
	pos     history.Pos
}

// follows reports whether a split has happened by the moment.
func (m moment) follows(s *Split) bool {
	if s.Kind == Duplicate && s.Replica == m.replica {
		return s.Positions[ReplicaNumber(m.replica)] <= m.pos
	}
	return m.cut.Covers(s.Clock) && m.cut.Covers(s.WithClock) && m.cut.Covers(s.RepeatCut)
}

// follows reports whether other's culprit is an ancestor of s's, whichever event of an order split stands for it.
func (s *Split) follows(other *Split) bool {
	after := func(event Clock) bool {
		if event == other.Clock {
			return other.Kind == Drift && s.Kind != Drift
		}
		return event.Covers(other.Clock) || other.Kind == Order && event != other.WithClock && event.Covers(other.WithClock)
	}
	return after(s.Clock) && (s.Kind != Order || after(s.WithClock))
}

// divides reports whether a split sets some of the named replicas apart from others.
func (t *Truth) divides(s *Split, replicas []string) bool {
	var sides [2]bool
	for r, name := range t.Replicas {
		switch {
		case len(replicas) > 0 && !slices.Contains(replicas, name):
		case s.Kind != Order:
			sides[0] = sides[0] || name == s.Replica
			sides[1] = sides[1] || !slices.Contains(s.Sharers, r)
		case s.Positions[r] > 0 && s.WithPositions[r] > 0:
			sides[0] = sides[0] || s.Positions[r] < s.WithPositions[r]
			sides[1] = sides[1] || s.Positions[r] > s.WithPositions[r]
		}
	}
	return s.Effect && sides[0] && sides[1]
}

func newTruth(c *Config) *Truth {
	t := &Truth{Room: c.Room, Replicas: replicaNames[:c.Replicas:c.Replicas], pointEvery: history.Pos(c.Events/1000 + 1)}
	if len(c.Faults) == 0 {
		t.pointEvery = history.MaxPos
	}
	t.origins = t.Replicas
	for client := range c.Origins {
		t.origins = append(t.origins, "u"+strconv.Itoa(client))
	}
	return t
}

func (t *Truth) origin(index uint32) string { return t.origins[index] }

func (t *Truth) add(index int, f *Fault, event uint64, replica string) *Split {
	s := &Split{Effect: f.Kind == Order, Fault: index, Event: event, Kind: f.Kind, Replica: replica, Sharers: f.Replicas, Positions: make([]history.Pos, len(t.Replicas))}
	t.Splits = append(t.Splits, s)
	return s
}

// point notes where the record that a replica has just been given stands.
func (n *network) point(s *step) { n.truth.Points = append(n.truth.Points, n.pointOf(s)) }

func (n *network) pointOf(s *step) Point {
	p := Point{
		Replica: replicaNames[s.replica], Pos: s.pos, Cut: s.cut, Before: s.cut,
		Time: n.config.Start.Add(s.time.Truncate(time.Millisecond)),
	}
	if s.action == apply {
		p.Before[s.event.home]--
	}
	for _, skipped := range n.peers[s.replica].skipped {
		if p.Before[skipped.home] = skipped.clock[skipped.home] - 1; !s.event.clock.Covers(skipped.clock) {
			p.Cut[skipped.home] = p.Before[skipped.home]
		}
	}
	return p
}
