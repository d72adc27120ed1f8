package examine

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

const maxAlikeNotes = 4

// examineEvents looks at each event by itself.
func (w *window) examineEvents() error {
	for side := range w.items {
		for i := range w.items[side] {
			it, r := &w.items[side][i], ref{side, int32(i)}
			var err error
			switch {
			case it.role == check:
				// It changes no value, so it needn't wait for the window that it lies inside.
				if it.Kind == history.Check && (side == 0 || it.Pos > w.From.Seen) && (w.Limit == nil || it.Pos <= w.Stop[side]) {
					err = w.examineCheck(r)
				}
			case it.role == prior && w.opensAtSnapshot():
				err = w.suspectPrior(r)
			case it.place != inside:
			case it.role == shared && side == 0:
				w.Events++
				err = w.compareRecords(r, ref{1, it.mate})
			case it.role != shared && it.Changed():
				err = w.blameExtra(r)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *window) compareRecords(refs ...ref) error {
	a, b := w.item(refs[0]), w.item(refs[1])
	sameKeys, sameBefore, sameAfter := compareChanges(a.Changes, b.Changes)
	a.otherKeys, b.otherKeys = !sameKeys, !sameKeys
	if !sameKeys || !bytes.Equal(a.Payload, b.Payload) {
		if blamed, err := w.compareContent(refs[0], refs[1]); blamed || err != nil {
			return err
		}
	} else if sameBefore && sameAfter && !w.Exhaustive {
		a.confirmed = len(a.Changes) == 1
		return nil
	}

	var verdicts [2]replay.Verdict
	for side, r := range refs {
		var err error
		if verdicts[side], err = w.Replayer.Verify(w.item(r).Entry); err != nil {
			return err
		}
	}
	if verdicts == [2]replay.Verdict{replay.Wrong, replay.Wrong} && len(w.Alike) < maxAlikeNotes && (sameAfter || !sameBefore) {
		w.Alike = append(w.Alike, a.ID)
	}
	if sameKeys && sameBefore && sameAfter {
		return nil
	}
	for side, r := range refs {
		if verdicts[side] != replay.Wrong {
			continue
		}
		// Both wrong from different values may be one bug, which splits nothing.
		if err := w.blameMisapplied(r, verdicts[1-side] != replay.Right && (!sameKeys || !sameBefore)); err != nil {
			return err
		}
	}
	return nil
}

// suspectPrior replays an event that the other side has only in a snapshot. If
// it is wrong, it has kept the sides from being compared where the stretch begins.
func (w *window) suspectPrior(r ref) error {
	if verdict, err := w.Replayer.Verify(w.item(r).Entry); verdict != replay.Wrong {
		return err
	}
	return w.blameMisapplied(r, true)
}

func (w *window) blameMisapplied(r ref, suspect bool) error {
	f, err := w.found(Misapplied, r)
	if err != nil {
		return err
	}
	_, expected, err := w.Replayer.Check(w.item(r).Entry)
	if err != nil {
		return err
	}
	var damage []cause
	for i, c := range w.item(r).Changes {
		if c := newCause(c.Key, expected[i], replay.Value{Seen: c.After}); c.mask != 0 {
			damage = append(damage, c)
		}
	}
	w.note(f, r, suspect, damage)
	return nil
}

func compareChanges(a, b []history.Change) (sameKeys, sameBefore, sameAfter bool) {
	if len(a) != len(b) {
		return false, false, false
	}
	sameBefore, sameAfter = true, true
	for i := range a {
		if a[i].Key != b[i].Key {
			return false, false, false
		}
		sameBefore = sameBefore && bytes.Equal(a[i].Before, b[i].Before)
		sameAfter = sameAfter && bytes.Equal(a[i].After, b[i].After)
	}
	return true, sameBefore, sameAfter
}

// differ is Difference for replayed values. Nothing can be said of unsure ones.
func differ(a, b replay.Value) Mask {
	switch {
	case a.Status == replay.Unsure || b.Status == replay.Unsure:
		return 0
	case a.Status != b.Status:
		return everything
	}
	return Difference(a.Seen, b.Seen)
}

// compareContent blames an event that has two payloads, if their effects differ.
func (w *window) compareContent(a, b ref) (blamed bool, err error) {
	entries := [2]*timeline.Entry{w.item(a).Entry, w.item(b).Entry}
	if !entries[0].Changed() && !entries[1].Changed() {
		return false, nil
	}
	outcomes, err := Contrast(w.Replayer, entries)
	if len(outcomes) == 0 {
		return false, err
	}
	f, err := w.found(Content, a)
	if err != nil {
		return false, err
	}
	var damage [2][]cause
	for _, o := range outcomes {
		side := o.side
		if entries[side].Change(o.Key) == nil {
			side = 1 - side
		}
		damage[side] = append(damage[side], newCause(o.Key, o.Values[0], o.Values[1]))
	}
	w.note(f, a, false, damage[0])
	w.note(f, b, false, damage[1])
	return true, nil
}

// Outcome is one key on which two replays from the same state differ.
type Outcome struct {
	Key    string
	Before replay.Value
	Values [2]replay.Value

	side int // Contrast: whose state Before is
}

// Contrast applies an event's two payloads to the state that each side applied it
// to, and returns the keys on which they differ from either.
func Contrast(replayer *replay.Replayer, entries [2]*timeline.Entry) ([]Outcome, error) {
	var all []Outcome
	for side := range 2 {
		outcomes, err := Diverge(replayer, Found(entries[1-side], entries[side]), entries[:1], entries[1:])
		if err != nil {
			return nil, err
		}
		for _, o := range outcomes {
			if o.side = side; !slices.ContainsFunc(all, func(seen Outcome) bool { return seen.Key == o.Key }) {
				all = append(all, o)
			}
		}
	}
	return all, nil
}

// Found returns the values that some records found. Of a key that several touch, the last one's counts.
func Found(entries ...*timeline.Entry) map[string]replay.Value {
	state := map[string]replay.Value{}
	for _, e := range entries {
		for i, c := range e.Changes {
			state[c.Key] = replay.BeforeKey(e, i)
		}
	}
	return state
}

// Diverge replays two lists of events from one state, and returns the keys on which they end unequal.
func Diverge(replayer *replay.Replayer, state map[string]replay.Value, lists ...[]*timeline.Entry) ([]Outcome, error) {
	all := make([]Outcome, 0, len(state))
	index := map[string]int{}
	for key, value := range state {
		index[key], all = len(all), append(all, Outcome{Key: key, Before: value, Values: [2]replay.Value{value, value}})
	}
	for side, list := range lists {
		for _, e := range list {
			values := make([]replay.Value, len(e.Changes))
			for i, c := range e.Changes {
				values[i] = all[index[c.Key]].Values[side]
			}
			values, err := replayer.Apply(e, values)
			if err != nil {
				return nil, err
			}
			for i, c := range e.Changes {
				all[index[c.Key]].Values[side] = values[i]
			}
		}
	}
	all = slices.DeleteFunc(all, func(o Outcome) bool { return differ(o.Values[0], o.Values[1]) == 0 })
	slices.SortFunc(all, func(x, y Outcome) int { return bytes.Compare([]byte(x.Key), []byte(y.Key)) })
	return all, nil
}

// blameExtra blames an application that changed one side and has no match on the other.
func (w *window) blameExtra(r ref) error {
	it, kind := w.item(r), Skipped
	if it.role == repeat {
		kind = Duplicate
	}
	f, err := w.found(kind, r)
	if err != nil {
		return err
	}
	if kind == Skipped {
		f.Side = 1 - r.side
	} else if f.Since, _, err = w.Lives[r.side].Locate(it.ID, it.Pos, false); err != nil {
		return err
	}
	var damage []cause
	for _, c := range it.Changes {
		if c := newCause(c.Key, replay.Value{Seen: c.Before}, replay.Value{Seen: c.After}); c.mask != 0 {
			damage = append(damage, c)
		}
	}
	w.note(f, r, false, damage)
	return nil
}

// examineCheck compares a replica's word on its whole state with its own log.
func (w *window) examineCheck(r ref) error {
	it, life := w.item(r), w.Lives[r.side]
	progress, err := life.Log.ProgressAt(it.Pos - 1)
	if err != nil || progress.Blind || progress.State == it.Extra.State {
		return err
	}
	expected, err := w.Replayer.StateThrough(life, it.Pos-1)
	if err != nil || progress.State.Add(expected.Drift) == it.Extra.State {
		return err // events have found all that drifted since the last check
	}
	f, err := w.found(Drift, r)
	if f.Skew = it.Extra.State.Sub(expected.Held()); err != nil || f.Skew == (history.StateHash{}) {
		return err
	}
	if it.Extra.Listed {
		actual := replay.AtCut{State: map[string][]byte{}, Complete: true}
		for _, c := range it.Changes {
			actual.State[c.Key] = c.After
		}
		f.nameKeys([2]replay.AtCut{expected, actual}, 0, f.Clock)
	}
	for i := range f.Damage {
		// A later touch in this window finds the drift too, and its slot says whether it heals.
		touches := func(later item) bool {
			return later.role != check && later.place != after && later.Change(f.Damage[i].Key) != nil
		}
		if slices.ContainsFunc(w.items[r.side][r.index:], touches) {
			f.Damage[i].Until = f.Clock
		}
	}
	f.Since = life.Base
	for e, err := range life.Log.Backward(life.Base+1, it.Pos-1) {
		if err != nil {
			return err
		}
		if e.Kind != history.Event || len(f.Keys) > 0 && e.Change(f.Keys[0]) != nil {
			f.Since = e.Pos
			break
		}
	}
	w.Findings = append(w.Findings, f)
	return nil
}
