package replay

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Stray is why a constructed state isn't known to follow from the keys that its events list. It is empty if it does.
type Stray string

// The reasons.
const (
	NeedsOtherKeys Stray = "the reducer shows that it does"
	StateUnknown   Stray = `the reducer doesn't answer "confined":true, and the whole state isn't known`
	TooWide        Stray = `the reducer doesn't answer "confined":true, and would have to be sent over 256 MiB to show it`
)

// mostSent is the limit that TooWide names, in bytes of keys and values.
const mostSent = 256 << 20

// Recall returns the whole state that a replica held just before a record, or nil if that isn't known.
type Recall func(*timeline.Entry) (map[string][]byte, error)

// lookout finds the events that need keys at a cut which their records don't list. A reducer may vouch that an
// event needed no other. One that doesn't could read or delete another unseen, so it is given more, and must do the same.
type lookout struct {
	*Projection
	recall   Recall
	recorded map[string][]byte // the replica's own state, from the first event that needed it on
	sent     int
	stray    Stray
}

// take follows a record in the replica's own state.
func (l *lookout) take(e *timeline.Entry) {
	if l == nil || l.recorded == nil {
		return
	}
	if e.Kind != history.Event && e.Extra.Listed {
		clear(l.recorded)
	}
	for _, c := range e.Changes {
		l.recorded[strings.Clone(c.Key)] = bytes.Clone(c.After)
	}
}

// check tries an event of the cut, given what it leaves there, or nil if it finds its recorded values.
func (l *lookout) check(e *timeline.Entry, after []Value) (err error) {
	switch {
	case l.stray != "" || e.Whole():
	case after == nil:
		l.stray, err = l.checkRecorded(e)
	default:
		l.stray, err = l.checkReplayed(e, after)
	}
	return err
}

// checkRecorded is for an event that finds its recorded values. It can go another way
// only by searching the state, as a cascade may, and finding a key that the cut has changed.
func (l *lookout) checkRecorded(e *timeline.Entry) (Stray, error) {
	if len(l.Keys) == 0 {
		return "", nil
	}
	verdict, after, err := l.replayer.Check(e)
	if verdict != Right || len(after) > 0 && after[0].Confined {
		return "", err
	}
	changed := map[string][]byte{}
	for name, key := range l.Keys {
		if key.Status == Sure && len(key.Seen) > 0 && !bytes.Equal(key.Seen, key.recorded) {
			changed[name] = key.Seen
		}
	}
	if len(changed) == 0 {
		return "", nil
	}
	return l.replayBeside(changed, e, after)
}

// checkReplayed is for an event that finds other values. Those may lead it to any key.
func (l *lookout) checkReplayed(e *timeline.Entry, after []Value) (_ Stray, err error) {
	if after[0].Status != Sure || after[0].Confined {
		return "", nil
	}
	if after[0].Partial {
		return NeedsOtherKeys, nil
	}
	if l.recorded == nil {
		l.recorded, err = l.recall(e)
		if l.recorded == nil || err != nil {
			return StateUnknown, err
		}
	}
	state := maps.Clone(l.recorded)
	for name, key := range l.Keys {
		if key.Status != Sure {
			return StateUnknown, nil
		}
		state[name] = key.Seen
	}
	return l.replayBeside(state, e, after)
}

// replayBeside replays an event once more, beside some other keys, which it must leave alone. It adds the event's keys to those.
func (l *lookout) replayBeside(state map[string][]byte, e *timeline.Entry, after []Value) (Stray, error) {
	written := map[string][]byte{}
	for i, c := range e.Changes {
		state[c.Key], written[c.Key] = c.Before, after[i].Seen
		if key := l.Keys[c.Key]; key != nil {
			state[c.Key] = key.Seen
		}
	}
	keys := make([]history.Change, 0, len(state))
	for _, key := range slices.Sorted(maps.Keys(state)) {
		keys = append(keys, history.Change{Key: key, Before: state[key], After: state[key]})
		l.sent += len(key) + len(state[key])
	}
	if l.sent > mostSent {
		return TooWide, nil
	}
	var said reach
	understood, err := l.replayer.call(e, keys, &said)
	if !understood || said.beyond {
		return NeedsOtherKeys, err
	}
	for _, c := range keys {
		want, own := written[c.Key]
		if !own {
			want = c.Before
		}
		if bytes.Equal(c.After, want) {
			continue
		}
		got, err := canonical(e.ID, formOf(e), c.After)
		if err != nil {
			return "", err
		}
		if !bytes.Equal(asStored(e, e.Changes, got, want), want) {
			return NeedsOtherKeys, nil
		}
	}
	return "", nil
}
