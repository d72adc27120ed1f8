package fleet

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/objects"
)

// clients are the origins of every room's events.
var clients = [...]string{"ana", "ben", "cho", "dev", "eli", "fay"}

// vector has each client's last event.
type vector [len(clients)]uint64

func (v vector) has(id history.ID) bool {
	client := slices.Index(clients[:], id.Origin)
	return client >= 0 && v[client] >= id.Seq
}

// bus has a room's events, in an order that respects causality. Its places count from the room's first load.
type bus struct {
	events    []*event
	forgotten int // events before those, which no replica or snapshot needs
	delivered int // up to here every running replica has had them
	sent      vector
}

func (b *bus) end() int { return b.forgotten + len(b.events) }

func (b *bus) at(place int) *event { return b.events[place-b.forgotten] }

func (b *bus) markDelivered() {
	for ; b.delivered < b.end(); b.delivered++ {
		b.at(b.delivered).last = effect{} // it would keep old values in memory
	}
}

func (b *bus) forget(before int) {
	b.events, b.forgotten = slices.Delete(b.events, 0, before-b.forgotten), before
}

// event is a client's edits, each of another key.
type event struct {
	fault   *fault // if it is one of a fault's, which it may outlast
	id      history.ID
	client  int
	parents []history.ID
	edits   []objects.Edit
	payload []byte
	build   string
	last    effect // on the last replica that applied it
}

// effect is what an event does to a state, and adds to its hash.
type effect struct {
	changes []history.Change
	hash    history.StateHash
}

// effectOn works an effect out once for the replicas that hold the same values, which then share the new ones' memory.
func (e *event) effectOn(state map[string][]byte) (effect, error) {
	differs := func(c history.Change) bool { return !bytes.Equal(c.Before, state[c.Key]) }
	if e.last.changes != nil && !slices.ContainsFunc(e.last.changes, differs) {
		return e.last, nil
	}
	var did effect
	for _, edit := range e.edits {
		before := state[edit.Key]
		after, err := edit.Apply(before, e.build)
		if err != nil {
			return effect{}, err
		}
		did.changes = append(did.changes, history.Change{Key: edit.Key, Before: before, After: after})
		did.hash = did.hash.Replace(edit.Key, before, after)
	}
	e.last = did
	return did, nil
}

// variant returns a copy of the event, for a fault to change.
func (e *event) variant() *event {
	other := *e
	other.edits, other.last = slices.Clone(e.edits), effect{}
	return &other
}

func (e *event) harmlessToRepeat() bool {
	return !slices.ContainsFunc(e.edits, func(edit objects.Edit) bool { return edit.Op != objects.Write })
}
