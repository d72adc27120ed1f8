package inspect

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/source"
)

// ErrLateStart is the refusal for a state that goes back to before its log.
var ErrLateStart = errors.New("capture began in a running room")

// ErrDisproved is the refusal for a state of which a check's hash has shown that the records don't give it.
var ErrDisproved = errors.New("some key has changed outside the reducer")

// ErrOtherKeys is the refusal for a cut at which an event may need keys that its record doesn't list.
var ErrOtherKeys = errors.New("an event may touch other keys there than it recorded")

// A gatherer asks for more records each time. The first few give a busy key, with no need for an index.
const firstStride, longestStride = 1 << 8, 1 << 16

// gatherer reads a log backwards, keeping the first value that it meets for
// each key. No snapshot is stored, but the state hash is a sum over the keys,
// so it can stop once those that it has add up to it, and no unread record may give another.
type gatherer struct {
	point    *Point
	life     *lineage.Life   // the point's, and then those that it goes on from
	wanted   map[string]bool // nil for all keys
	values   map[string][]byte
	sum      history.StateHash
	next     history.Pos // the newest position still to read
	stride   history.Pos
	unproven bool            // the running hash may lack keys from before the log, since no check has been met
	stated   *timeline.Entry // the last check or restore, if one has been met. Its hash has every key.
	account  func() *account
	unsplit  bool            // the reducer can't be split by key
	whole    *timeline.Entry // the last record that gives a hash, where the reducer can't be split by key
	complete bool            // a wanted key that is not in values is absent

	unhashed []byte           // the last whole state, if its record gives no hash, and no event follows it
	tears    []source.Missing // of the point's life, until a hash that follows them vouches for what lies before
	torn     bool             // the reading has come to one

	doubter   history.Place   // the last check whose hash isn't what the events before it add up to
	doubted   map[string]bool // the keys that only records before it give
	disproved bool            // any of those may be wrong, and so may a key's absence
}

func newGatherer(p *Point, keys []string) (_ *gatherer, err error) {
	if p.Stray != "" {
		return nil, fmt.Errorf("the state of replica %q at this cut is unknown, since it never held just these events, and %w: %s; try --at with another position", p.Replica, ErrOtherKeys, p.Stray)
	}
	if err := p.forest.ProbeStart(p.life.Root()); err != nil {
		return nil, err
	}
	g := &gatherer{point: p, life: p.life, values: map[string][]byte{}, doubted: map[string]bool{}, unproven: p.life.Attached, next: p.Pos, stride: firstStride}
	g.account = sync.OnceValue(func() *account { return accountFor(p) })
	for life := p.life; life != nil && !g.unsplit && err == nil; life = life.Source {
		if g.unsplit, err = life.Whole(); life.End > life.Base {
			break
		}
	}
	p.Whole = g.unsplit
	if g.tears = scope.Tears(p.life.Log.Log, p.life.Base, p.Pos); len(keys) > 0 && !g.unsplit { // a whole state has no keys to choose from
		g.wanted = map[string]bool{}
		for _, key := range keys {
			g.wanted[key] = true
		}
	}
	for key, value := range p.Keys {
		g.meet(key, value.Seen)
	}
	g.judge()
	if g.unsplit && g.done() && err == nil {
		err = g.takeFirstBefore()
	}
	return g, err
}

func (g *gatherer) meet(key string, value []byte) {
	if _, met := g.values[key]; !met && (g.wanted == nil || g.wanted[key]) {
		key = strings.Clone(key) // copies hold on to no page of the log
		g.values[key], g.sum = bytes.Clone(value), g.sum.Add(history.KeyHash(key, value))
		if g.doubter.Pos != 0 {
			g.doubted[key] = true
		}
	}
}

func (g *gatherer) unsure(key string) bool {
	projected := g.point.Keys[key]
	return projected != nil && projected.Status != replay.Sure
}

// get returns a key's value, and whether the records prove it.
func (g *gatherer) get(key string) ([]byte, bool) {
	value, met := g.values[key]
	return value, (met || g.complete) && !g.unsure(key) && (!g.disproved || met && !g.doubted[key])
}

func (g *gatherer) judge() {
	if g.unsplit {
		return // only a record of the product's own hash tells
	}
	if g.complete = g.complete || g.wanted != nil && len(g.values) == len(g.wanted); len(g.tears) > 0 {
		return
	}
	g.complete = g.complete || g.atAnEmptyStart() ||
		g.wanted == nil && g.point.Sure && !g.unproven && g.sum == g.point.Hash && g.metAllThatAppeared()
}

// metAllThatAppeared reports whether no unread event found a key that no record had left. If it left that as it was, the running hash lacks it.
func (g *gatherer) metAllThatAppeared() bool {
	if g.stated != nil || g.next < g.life.FirstRecord() {
		return true
	}
	a := g.account()
	return a != nil && !slices.ContainsFunc(a.drifted, func(key string) bool { _, met := g.values[key]; return !met })
}

// atAnEmptyStart reports whether all of a log that began with no key has been read. A restore may hold keys, though it holds no event.
func (g *gatherer) atAnEmptyStart() bool {
	if g.next > 0 || g.life.Blind() {
		return false
	}
	first, err := g.life.First()
	return err == nil && first.State == history.StateHash{}
}

func (g *gatherer) done() bool {
	return g.complete || g.disproved || g.torn || g.next < g.life.FirstRecord()
}

// nextPart returns the last unread records of the life that may matter. Its first record always does.
func (g *gatherer) nextPart() (history.Interval, error) {
	first := g.life.FirstRecord()
	if g.wanted == nil || g.unsplit || g.stride == firstStride {
		return history.Interval{From: first, To: g.next}, nil
	}
	var unmet []string
	for key := range g.wanted {
		if _, met := g.values[key]; !met {
			unmet = append(unmet, key)
		}
	}
	part, err := g.point.guide.Index(g.life.Log).LastBearingOn(unmet, first, g.next)
	return cmp.Or(part, history.Interval{From: first, To: first}), err
}

func (g *gatherer) step(progress func(done, total int64)) error {
	if g.done() {
		return nil
	}
	part, err := g.nextPart()
	if err != nil {
		return err
	}
	entries, err := g.life.Log.Suffix(part.To+1-min(g.stride, part.To+1-part.From), part.To)
	if err != nil {
		return err
	}
	doubter, err := g.lastDoubter(entries)
	if err != nil {
		return err
	}
	for _, e := range slices.Backward(entries) {
		if g.torn = len(g.tears) > 0 && e.Pos < g.tears[len(g.tears)-1].From; g.torn {
			g.judge()
			return nil
		} else if e.Whole() && len(e.Changes) == 0 && e.Extra.Snapshot != nil && g.life == g.point.life {
			return g.takeUnhashed(e)
		}
		if g.unsplit && !e.Whole() && e.Kind != history.Event {
			continue
		} else if e == doubter {
			g.doubter = g.life.Place(e.Pos)
		}
		for _, c := range e.Changes {
			g.meet(c.Key, c.After)
		}
		g.unproven = g.unproven && e.Kind != history.Check
		if e.Kind != history.Event {
			g.stated, g.tears = cmp.Or(g.stated, e), nil
		}
		if e.Whole() && len(e.Changes) > 0 {
			g.whole = e
		}
		if g.complete = g.whole != nil || e.Kind != history.Event && e.Extra.Listed && !e.Whole(); g.complete {
			break
		}
	}
	g.next, g.stride = entries[0].Pos-1, min(4*g.stride, longestStride)
	g.judge()
	if progress != nil && g.life == g.point.life {
		progress(int64(g.point.Pos-g.next), int64(g.point.Pos+1-g.life.FirstRecord()))
	}
	if g.unsplit && !g.complete && g.done() {
		return g.takeFirstBefore()
	}
	if !g.complete && g.next < g.life.FirstRecord() && g.life.Start == timeline.Restored {
		err = g.follow(entries[0])
	}
	if g.done() && err == nil {
		err = g.settleDoubt()
	}
	return err
}

// takeUnhashed takes a check or a restore that gives a whole state with no hash.
func (g *gatherer) takeUnhashed(e *timeline.Entry) error {
	if err := g.takeFirstBefore(); err != nil || g.complete {
		return err
	}
	g.unhashed, g.complete, g.point.Sure = bytes.Clone(e.Extra.Snapshot), true, false
	return nil
}

// takeFirstBefore finds a whole state of which no record so far gave the hash. The next event does.
func (g *gatherer) takeFirstBefore() error {
	for e, err := range g.life.Log.Scan(g.point.Pos+1, g.life.End) {
		if err == nil && e.Kind == history.Event && e.Whole() {
			g.meet(history.WholeKey, e.Changes[0].Before)
			g.whole, g.complete = e, true
		}
		if err != nil || e.Kind == history.Event {
			return err
		}
	}
	return nil
}

// follow goes on at a restore's source, if that held the same state, or before the check that ended a gap.
func (g *gatherer) follow(start *timeline.Entry) error {
	if start.Kind == history.Check {
		if earlier := g.point.forest.At(g.life.Place(start.Pos - 1)); earlier != nil {
			g.life = earlier
		}
		return nil
	}
	if g.life.Source == nil {
		return nil
	}
	held, err := g.life.Source.Log.ProgressAt(g.life.From.Pos)
	if err == nil && held.State == start.Extra.State {
		g.life, g.next = g.life.Source, g.life.From.Pos
		g.unproven = g.life.Attached
		g.judge()
	}
	return err
}

// expandWhole puts the state itself in place of the hash that the log records for it.
func (g *gatherer) expandWhole() error {
	if g.unhashed != nil {
		g.values[history.WholeKey] = g.unhashed
		return nil
	}
	var value replay.Value
	var err error
	if projected := g.point.Keys[history.WholeKey]; projected != nil && g.whole != nil {
		value = projected.Value
	} else if g.whole == nil {
		return nil
	} else if g.whole.Pos > g.point.Pos && g.life == g.point.life {
		value = replay.BeforeKey(g.whole, 0)
	} else if value, err = g.point.replayer.AfterKey(g.whole, 0); err != nil {
		return err
	}
	state, known, err := g.point.replayer.State(value)
	if err == nil && !known && !g.unsure(history.WholeKey) {
		return g.whyNoWhole()
	}
	if err == nil && len(state) > 0 {
		state, err = canon.Value(state)
	}
	g.values[history.WholeKey] = state
	return err
}

// whyNoWhole says why a whole state can't be worked out.
func (g *gatherer) whyNoWhole() error {
	basis, err := replay.Basis(g.whole)
	if err != nil {
		return err
	}
	oldest := basis[len(basis)-1]
	first, err := g.point.forest.Entry(history.Place{Replica: oldest.Replica, Pos: oldest.From})
	if err != nil {
		return err
	} else if !first.Whole() || first.Extra.Snapshot == nil {
		return fmt.Errorf("the whole state is unknown, since no saved record on the way to position %d has a snapshot", g.whole.Pos)
	}
	return fmt.Errorf("the whole state is unknown, since the reducer doesn't reproduce the log from a snapshot up to position %d", g.whole.Pos)
}

// shortfall says why some keys are unknown, if any are.
func (g *gatherer) shortfall() error {
	life := g.point.life
	for _, key := range slices.Sorted(maps.Keys(g.point.Keys)) {
		if g.unsure(key) && (g.wanted == nil || g.wanted[key]) {
			why := "the reducer doesn't reproduce"
			if g.unsplit {
				why = "no replay from a kept snapshot reproduces"
			}
			return fmt.Errorf("the key %q can't be brought to this cut, since %s replica %q there; try --at with one of its own positions", key, why, life.Log.Replica)
		}
	}
	if g.complete && !g.disproved {
		return nil
	} else if g.disproved {
		return fmt.Errorf("%w, as the hash at position %d of replica %q shows, so the keys that no event has touched since are unknown", ErrDisproved, g.doubter.Pos, g.doubter.Replica)
	}
	if n := len(g.tears); n > 0 {
		return fmt.Errorf("the keys that no event has touched since the log was sealed are unknown, until a check: %w", Lacking(g.tears[n-1:]))
	}
	if life = g.life; life.Attached {
		return fmt.Errorf("%w on replica %q, so the keys that no event has touched since are unknown", ErrLateStart, life.Log.Replica)
	}
	if err := lostSource(g.point.forest, life); err != nil {
		return fmt.Errorf("the keys that no event has touched since replica %q was restored at position %d are unknown: %w", life.Log.Replica, life.Base, err)
	}
	if life.Start == timeline.Restored && life.Base > 1 && len(life.Log.Lacks(life.Base-1, life.Base-1)) > 0 && life.Source == nil {
		return fmt.Errorf("the keys that no event has touched since position %d are unknown: %w", life.Base, Lacking(life.Log.Lacks(life.Base-1, life.Base-1)))
	}
	if life.Start == timeline.Restored {
		return fmt.Errorf("replica %q was restored at position %d from %w", life.Log.Replica, life.Base, errUncaptured)
	}
	return fmt.Errorf("the keys that no event has touched since position %d are unknown: %w", life.Base, Lacking(life.Log.Lacks(life.Base, life.Base)))
}

var errUncaptured = errors.New("a snapshot that wasn't captured, so the keys that no event has touched since are unknown")
