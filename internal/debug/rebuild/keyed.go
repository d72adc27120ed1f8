package rebuild

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// newKeyRounds bounds the replays of one event, each of which finds more keys that it creates.
const newKeyRounds = 8

// keyed is a state of which every key is known. An absent one has no entry.
type keyed struct {
	replayer *replay.Replayer
	values   map[string][]byte // copies, so that they hold on to no page of the log
	// foreseen has replays from records' own values, which were made in a batch.
	foreseen map[*timeline.Entry][]replay.Value
}

// startKeyed finds the state at a path's start: from the records before it, or else from those after.
func startKeyed(p *path, r *replay.Replayer) (*keyed, error) {
	k := &keyed{replayer: r, values: map[string][]byte{}, foreseen: map[*timeline.Entry][]replay.Value{}}
	held, err := inspect.StateAt(p.forest, p.start, r)
	if inspect.IsRefusal(err) {
		held, err = k.inferStart(p, held)
	}
	for _, v := range held {
		k.set(v.Key, v.Value)
	}
	return k, err
}

// inferStart adds to the keys that are known. Each other held what the first record to give it found, or else what it holds at the end.
func (k *keyed) inferStart(p *path, known []inspect.Value) ([]inspect.Value, error) {
	met := map[string]bool{}
	for _, v := range known {
		met[v.Key] = true
	}
	meet := func(key string, value []byte) {
		if !met[key] {
			key = strings.Clone(key)
			met[key], known = true, append(known, inspect.Value{Key: key, Value: bytes.Clone(value)})
		}
	}
	for e, err := range p.records() {
		if err != nil {
			return nil, err
		}
		for _, c := range e.Changes {
			if e.Kind == history.Event {
				meet(c.Key, c.Before)
			} else {
				meet(c.Key, c.After)
			}
		}
		if e.Kind != history.Event && e.Extra.Listed {
			return known, nil
		}
	}
	last, err := inspect.StateAt(p.forest, p.end, k.replayer)
	for _, v := range last {
		meet(v.Key, v.Value)
	}
	return known, err
}

func (k *keyed) set(key string, value []byte) {
	if len(value) == 0 {
		delete(k.values, key)
	} else {
		k.values[strings.Clone(key)] = bytes.Clone(value)
	}
}

// foresee replays, all at once, the events that are likely to find what their records did: their keys are undamaged so far.
func (k *keyed) foresee(events []*timeline.Entry) (failure error) {
	var likely []*timeline.Entry
	damaged := map[string]bool{}
	for _, e := range events {
		sound := true
		for _, c := range e.Changes {
			if _, met := damaged[c.Key]; !met {
				damaged[c.Key] = !bytes.Equal(k.values[c.Key], c.Before)
			}
			sound = sound && !damaged[c.Key]
		}
		if sound {
			likely = append(likely, e)
		}
	}
	clear(k.foreseen)
	k.replayer.Together(len(likely), func(r *replay.Replayer, _, task int) {
		if failure == nil {
			after, err := r.Apply(likely[task], replay.Before(likely[task]))
			k.foreseen[likely[task]], failure = after, cmp.Or(failure, err)
		}
	})
	return failure
}

func (k *keyed) apply(e *timeline.Entry) (asRecorded bool, err error) {
	if e.Whole() {
		return false, fmt.Errorf("%w: the log goes from keys to a whole state", ErrUnknown)
	}
	e, after, err := k.outcomeOf(e)
	if err != nil {
		return false, err
	}
	asRecorded = k.matches(e, after)
	for i, c := range e.Changes {
		if !bytes.Equal(k.values[c.Key], after[i].Seen) {
			k.set(c.Key, after[i].Seen)
		}
	}
	return asRecorded, nil
}

// outcomeOf returns the record with the keys that its event needs in this state, and their values after it.
func (k *keyed) outcomeOf(e *timeline.Entry) (_ *timeline.Entry, after []replay.Value, err error) {
	foundAsRecorded := !slices.ContainsFunc(e.Changes, func(c history.Change) bool { return !bytes.Equal(k.values[c.Key], c.Before) })
	listsAll := e.Change(reducer.AllKeys) != nil
	after, isForeseen := k.foreseen[e]
	if isForeseen = isForeseen && foundAsRecorded; !isForeseen && listsAll {
		return k.replayOnAllKeys(e, nil)
	} else if !isForeseen {
		after, err = k.replay(e)
	}
	if err = cmp.Or(err, requireSure(after)); err != nil {
		return nil, nil, err
	}
	said := caveatsOf(after)
	// A record lists all the keys that its own run of the event needed. Any other run may need more, unless the reducer says not.
	isOwnRun := foundAsRecorded && !said.Partial && !said.Reached && !said.Unwatched && k.matches(e, after)
	hadAllKeys := listsAll && !said.Partial && replay.Widen(e, k.values, true) == e
	if isOwnRun || hadAllKeys || said.Confined {
		return e, after, nil
	}
	return k.replayOnAllKeys(e, after)
}

// matches reports whether an outcome is the recorded one. A key that the record doesn't list must be as it was.
func (k *keyed) matches(e *timeline.Entry, after []replay.Value) bool {
	return slices.EqualFunc(after, e.Changes, func(v replay.Value, c history.Change) bool {
		if e.Original == nil {
			return bytes.Equal(v.Seen, c.After)
		} else if listed := e.Original.Change(c.Key); listed != nil {
			return bytes.Equal(v.Seen, listed.After)
		}
		return bytes.Equal(v.Seen, k.values[c.Key])
	})
}

func (k *keyed) replay(e *timeline.Entry) ([]replay.Value, error) {
	return k.replayer.Apply(e, k.before(e))
}

func (k *keyed) before(e *timeline.Entry) []replay.Value {
	before := make([]replay.Value, len(e.Changes))
	for i, c := range e.Changes {
		before[i].Seen = k.values[c.Key]
	}
	return before
}

// replayOnAllKeys returns the record with every key of the state and those that the event creates, and its outcome. It is given
// the outcome on the record's keys, or nil if those were all keys already. The event may change
// another key than its own only if the reducer has said that it may reach for one, since some reducers write whatever they are given.
func (k *keyed) replayOnAllKeys(e *timeline.Entry, onFew []replay.Value) (*timeline.Entry, []replay.Value, error) {
	said := replay.Value{Unwatched: true}
	if onFew != nil {
		said = caveatsOf(onFew)
	}
	wide, mayWriteOthers := replay.Widen(e, k.values, said.Unwatched), said.Partial || said.Reached || said.Unwatched
	if wide != e && onFew != nil && !said.Partial {
		k.foretell(wide, e, onFew)
	}
	wide, after, err := k.replayWithNewKeys(wide)
	if err != nil {
		return nil, nil, err
	}
	for i, c := range wide.Changes {
		if !mayWriteOthers && e.Change(c.Key) == nil && !bytes.Equal(after[i].Seen, k.values[c.Key]) {
			return nil, nil, fmt.Errorf(`%w: the reducer changes the key %q only if it is given that; have it answer "confined" where it needs no other keys`, ErrUnknown, c.Key)
		}
	}
	return wide, after, nil
}

// foretell gives a widened record the outcome on its few keys, which has been tried in other orders of fields.
// A replay that confirms it then isn't tried in those again, on the whole state.
func (k *keyed) foretell(wide, e *timeline.Entry, onFew []replay.Value) {
	for i, c := range e.Changes {
		key := wide.Change(c.Key)
		key.Before, key.After = k.values[c.Key], onFew[i].Seen
	}
}

// replayWithNewKeys adds the keys that an event asks for to a record that has all the state's. So they are absent.
func (k *keyed) replayWithNewKeys(wide *timeline.Entry) (*timeline.Entry, []replay.Value, error) {
	for range newKeyRounds {
		after, err := k.replay(wide)
		if err = cmp.Or(err, requireSure(after)); err != nil {
			return nil, nil, err
		}
		if said := caveatsOf(after); said.Unwatched && wide.Change(reducer.AllKeys) == nil { // as it may say only now, on a path that more keys have opened
			wide = replay.Widen(wide, k.values, true)
			continue
		} else if !said.Partial {
			return wide, after, nil
		}
		others, err := k.replayer.OtherKeys(wide, k.before(wide))
		if err != nil {
			return nil, nil, err
		} else if len(others) == 0 {
			break
		}
		wide = replay.Widen(wide, k.values, false, others...)
	}
	return nil, nil, fmt.Errorf("%w: the reducer needs a new key, which neither the record nor its answer names", ErrUnknown)
}

// caveatsOf returns a value that says how far a replay's answer holds, as all its values do alike.
func caveatsOf(after []replay.Value) replay.Value {
	if len(after) == 0 {
		return replay.Value{}
	}
	return after[0]
}

func requireSure(after []replay.Value) error {
	for _, v := range after {
		switch v.Status {
		case replay.Rejected:
			return fmt.Errorf("%w: the reducer rejects it", ErrUnknown)
		case replay.Unsure:
			return fmt.Errorf("%w: the reducer throws, or its outcome goes by the order of fields", ErrUnknown)
		}
	}
	return nil
}

func (k *keyed) fill(restore *history.Record) error {
	restore.Extra.Listed = true
	for _, key := range slices.Sorted(maps.Keys(k.values)) {
		restore.Changes = append(restore.Changes, history.Change{Key: key, After: k.values[key]})
	}
	return nil
}
