package compare

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// mostKeys bounds the keys that a result names.
const mostKeys = 4

// difference is a record that the reducer doesn't give. It shares no memory with its log.
type difference struct {
	id    history.ID
	at    history.Place
	build string
	keys  []string
	// varies says that the reducer gives its event several outcomes from one input.
	varies bool
}

// differences has each origin's first event that differs. The later ones descend from that, so none can be the
// earliest, and they need no replay. The zero value is ready, and safe for concurrent use.
type differences struct {
	any      atomic.Bool
	mu       sync.RWMutex
	byOrigin map[string]*difference
}

func ownID(id history.ID) history.ID {
	return history.ID{Origin: strings.Clone(id.Origin), Seq: id.Seq}
}

// hasEarlier reports whether an event follows one of its origin that differs.
func (d *differences) hasEarlier(id history.ID) bool {
	if !d.any.Load() {
		return false
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	known := d.byOrigin[id.Origin]
	return known != nil && known.id.Seq < id.Seq
}

// add keeps, of one event's records, the first by replica and position. So the order of the calls makes no difference.
func (d *differences) add(e *timeline.Entry, keys []string) {
	found := &difference{id: ownID(e.ID), at: history.Place{Replica: e.Log.Replica, Pos: e.Pos}, build: strings.Clone(e.Build())}
	for _, key := range keys[:min(len(keys), mostKeys)] {
		found.keys = append(found.keys, strings.Clone(key))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byOrigin == nil {
		d.byOrigin = map[string]*difference{}
	}
	known := d.byOrigin[found.id.Origin]
	if known == nil || found.id.Seq < known.id.Seq || found.id == known.id && judge.ComparePlaces(found.at, known.at) < 0 {
		d.byOrigin[found.id.Origin] = found
	}
	d.any.Store(true)
}

// earliest returns one that has no other among its causal ancestors, or nil. It ranks as a verdict does: it begins
// with the first by replica and position, and moves to the first of those that came before it there, until none did.
func (d *differences) earliest(room *timeline.Room) (chosen *difference, _ error) {
	rest := slices.SortedFunc(maps.Values(d.byOrigin), func(x, y *difference) int { return judge.ComparePlaces(x.at, y.at) })
	bounds, err := scope.New(room, scope.Query{})
	for len(rest) > 0 && err == nil {
		var before *history.Cut
		if chosen, rest = rest[0], rest[1:]; len(rest) > 0 {
			before, err = reach(bounds, chosen.at)
		}
		rest = slices.DeleteFunc(rest, func(other *difference) bool { return err != nil || !before.Has(room.Origins.Dot(other.id)) })
	}
	return chosen, err
}

// reach returns a cut that has all the ancestors of a record's event.
func reach(bounds *scope.Range, at history.Place) (*history.Cut, error) {
	log, err := bounds.Room.Log(at.Replica)
	if err != nil {
		return nil, err
	}
	return bounds.Reach(log, at.Pos)
}
