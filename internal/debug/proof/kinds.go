package proof

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

func (k *Checker) misapplied() ([]Value, error) {
	e := k.at[1]
	if err := is(k.ID, e); err != nil {
		return nil, err
	}
	from := k.Start(e)
	expected, err := from.After(k.replayer, e)
	if err != nil {
		return nil, err
	}
	values, err := k.contrast(from, expected, recorded(from, e), "the reducer gives what the replica recorded")
	for i := range values {
		values[i].Assumed = !k.Confirmed && e.Change(values[i].Key) == nil
	}
	return values, err
}

func (k *Checker) disputed() ([]Value, error) {
	if err := is(k.ID, k.at[:]...); err != nil {
		return nil, err
	}
	from := k.Start(k.at[1])
	for _, c := range k.at[0].Changes {
		if _, listed := from[c.Key]; !listed {
			from[c.Key] = replay.Value{Seen: c.Before}
		}
	}
	for _, e := range k.at {
		otherInputs := slices.ContainsFunc(e.Changes, func(c history.Change) bool { return !bytes.Equal(c.Before, from[c.Key].Seen) })
		if otherInputs && !k.Varies {
			return k.content() // two builds, which the replicas happened to give other inputs
		}
	}
	return k.contrast(from, recorded(from, k.at[0]), recorded(from, k.at[1]), "the replicas recorded the same outcome")
}

func (k *Checker) content() ([]Value, error) {
	if err := is(k.ID, k.at[:]...); err != nil {
		return nil, err
	}
	if bytes.Equal(k.at[0].Payload, k.at[1].Payload) && k.at[0].Build() == k.at[1].Build() {
		return nil, Unproved("the two records have one payload")
	}
	var values []Value
	var err error
	for _, e := range k.at {
		from, outcomes, failed := k.bothRecords(e)
		if failed != nil {
			return nil, failed
		}
		for side, e := range k.at {
			if k.Recorded || !slices.ContainsFunc(slices.Collect(maps.Values(outcomes[side])), func(v replay.Value) bool { return v.Status == replay.Sure }) {
				outcomes[side] = recorded(from, e)
			}
		}
		if values, err = k.contrast(from, outcomes[0], outcomes[1], "the two records have the same effect"); len(values) > 0 {
			break
		}
	}
	return values, err
}

// bothRecords replays each side's record from what one of them found.
func (k *Checker) bothRecords(e *timeline.Entry) (from State, ends [2]State, err error) {
	if err := is(k.ID, k.at[:]...); err != nil {
		return nil, ends, err
	}
	from = k.Start(k.at[0])
	maps.Copy(from, k.Start(k.at[1]))
	maps.Copy(from, k.Start(e))
	if ends[0], err = from.After(k.replayer, k.at[0]); err == nil {
		ends[1], err = from.After(k.replayer, k.at[1])
	}
	return from, ends, err
}

func (k *Checker) order() ([]Value, error) {
	from, ends, err := k.bothOrders()
	if err != nil {
		return nil, err
	}
	return k.contrast(from, ends[0], ends[1], "the two events commute")
}

// Commute reports whether an order split's two events surely leave one state in either order.
func (k *Checker) Commute() (bool, error) {
	_, ends, err := k.bothOrders()
	if errors.Is(err, ErrUnproved) {
		return false, nil
	}
	alike := func(x, y replay.Value) bool {
		return x.Status == replay.Sure && y.Status == replay.Sure && bytes.Equal(x.Seen, y.Seen)
	}
	return err == nil && maps.EqualFunc(ends[0], ends[1], alike), err
}

// bothOrders replays the two events in each side's order.
func (k *Checker) bothOrders() (from State, ends [2]State, err error) {
	for _, pair := range []*[2]*timeline.Entry{&k.at, &k.with} {
		for side, e := range pair {
			if k.Restored && e != nil && e.Kind == history.Restore {
				pair[side] = pair[1-side]
			}
		}
	}
	if err := cmp.Or(is(k.ID, k.at[:]...), is(k.With, k.with[:]...)); err != nil {
		return nil, ends, err
	}
	// A lineage's records may lie in several logs, and only those of one can be compared by position.
	var first [2]int // is the event first: 1 yes, -1 no, 0 unknown
	for side := range first {
		if k.At[side].Replica == k.WithAt[side].Replica {
			first[side] = cmp.Compare(k.WithAt[side].Pos, k.At[side].Pos)
		}
	}
	if first[0] != 0 && first[0] == first[1] {
		return nil, ends, Unproved("the replicas applied the two events in the same order")
	}
	events := []*timeline.Entry{k.at[k.Replayed&1], k.with[k.Replayed&1]}
	if first[0] < 0 || first[1] > 0 {
		slices.Reverse(events)
	}
	from = k.Start(k.with[0])
	maps.Copy(from, k.Start(k.at[0]))
	if ends[0], err = from.After(k.replayer, events...); err == nil {
		ends[1], err = from.After(k.replayer, events[1], events[0])
	}
	return from, ends, err
}

func (k *Checker) duplicate() ([]Value, error) {
	original, err := ReadIfKept(k.room, k.Original)
	if err == nil {
		err = is(k.ID, cmp.Or(original, k.at[1]), k.at[1])
	}
	if err != nil {
		return nil, err
	}
	if k.Original.Replica == k.At[1].Replica && k.Original.Pos >= k.At[1].Pos {
		return nil, Unproved("the event was not applied before")
	}
	from := k.Start(k.at[1])
	return k.contrast(from, from, recorded(from, k.at[1]), "the repeat changed nothing")
}

func (k *Checker) skipped() ([]Value, error) {
	e := k.at[0]
	if err := is(k.ID, e); err != nil {
		return nil, err
	}
	if k.at[1] != nil && k.at[1].Kind == history.Event && k.at[1].ID == k.ID {
		return nil, Unproved("the replica applied the event")
	}
	from, ownInputs := k.Start(e), true
	for _, c := range e.Changes {
		ownInputs = ownInputs && bytes.Equal(c.Before, from[c.Key].Seen)
	}
	expected := recorded(from, e)
	if !ownInputs {
		var err error
		if expected, err = from.After(k.replayer, e); err != nil {
			return nil, err
		}
	}
	return k.contrast(from, expected, from, "the event changes nothing")
}

func (k *Checker) drift() (values []Value, err error) {
	e := k.at[1]
	if k.Own {
		bare := func(e *timeline.Entry) bool { return e == nil || e.Extra == nil }
		if bare(e) || bare(k.at[0]) || e.Extra.OwnHash == k.at[0].Extra.OwnHash {
			return nil, Unproved("the replicas' own hashes are the same")
		}
		return nil, nil
	}
	for i, w := range k.From {
		if i < len(k.Left) {
			previous, err := ReadIfKept(k.room, k.Left[i])
			if err != nil {
				return nil, err
			}
			if previous != nil && k.Unstated {
				w.Value = valueLeft(previous, w.Key)
			}
			if previous != nil && !bytes.Equal(w.Value, valueLeft(previous, w.Key)) {
				return nil, Unproved("the earlier record left another value")
			}
		}
		// A check that gives only a hash shows that something changed, and a later event what.
		if e != nil && e.Kind != history.Event && !e.Extra.Listed && !e.Whole() {
			continue
		}
		var found []byte
		if e != nil {
			found = ValueFound(e, w.Key)
		}
		if bytes.Equal(found, w.Value) {
			return nil, Unproved("the key held its value")
		}
		values = append(values, Value{Key: w.Key, Before: raw(w.Value), Expected: raw(w.Value), Actual: raw(found)})
	}
	if len(k.From) == 0 && e != nil && e.Kind == history.Event {
		return nil, Unproved("no key changed")
	}
	return values, nil
}

// ValueFound returns what a record finds in a key, or nil. A check or a restore finds what it lists.
func ValueFound(e *timeline.Entry, key string) []byte {
	if c := e.Change(key); c != nil && e.Kind == history.Event {
		return c.Before
	}
	return valueLeft(e, key)
}

func valueLeft(e *timeline.Entry, key string) []byte {
	if c := e.Change(key); c != nil {
		return c.After
	}
	return nil
}
