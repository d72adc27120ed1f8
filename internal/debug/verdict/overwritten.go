package verdict

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// overwriteReach is how many positions past a split its wounds are replayed.
const overwriteReach = 2048

// wound is some of a life's keys with and without a fault, as they stand before a position.
type wound struct {
	life   *timeline.Life
	from   history.Pos
	values map[string][2]replay.Value
}

// overwritten reports whether later events erase all of a lead's damage. The sides'
// values can't show that while another split keeps the same key unequal, or if they
// are never compared again. So then the key is replayed with and without the fault.
func (l *lead) overwritten() (bool, error) {
	t := l.thread
	hides := func(f *examine.Finding) bool {
		// Of a burst's many pairs that don't commute, only a later one that lasts takes over from the one picked.
		later := f.Compare(l.Finding) > 0 && !f.Healed()
		return f.Standing == examine.Firm && shareKey(f, l.Finding) && (later || l.Kind != examine.Order && f.Compare(l.Finding) != 0)
	}
	unseen := !l.mutual() && !slices.ContainsFunc(l.Damage, func(d examine.Damage) bool { return d.LeftAt > 0 })
	unseen = unseen || l.Kind == examine.Misapplied && l.At[1-l.Side] == 0 // the other side has it from a snapshot
	if l.Residue() != (history.StateHash{}) || !unseen && t.inHand(hides) == nil {
		return false, nil
	}
	end, err := t.End()
	if err != nil {
		return false, err
	}
	if l.Kind != examine.Skipped { // an event that the other side skipped overwrites on this one
		end = end.Filled()
	}
	return l.erasedBy(end)
}

// mutual reports whether a lead is of a kind that no one side is to blame for.
func (l *lead) mutual() bool { return l.Kind == examine.Order || l.Kind == examine.Content }

// overwrittenOn reports whether a thread's events leave nothing of some of a lead's damage, even if that was taken to heal sooner.
func (l *lead) overwrittenOn(t *thread, damage ...examine.Damage) (bool, error) {
	end, err := t.End()
	if err != nil {
		return false, err
	}
	open := *l.Finding
	open.Damage = slices.Clone(damage)
	for i := range open.Damage {
		open.Damage[i].Until = examine.Never
	}
	return (&lead{&open, l.thread}).erasedBy(end.Filled())
}

// erasedBy reports whether a cut's events are known to leave nothing of what a lead still damages.
func (l *lead) erasedBy(cut *history.Cut) (bool, error) {
	wounds, err := l.wounds()
	if len(wounds) == 2 && wounds[0].life.Replaced != wounds[1].life.Replaced {
		// Either side shows what the two outcomes come to, and one of them goes on for longer.
		wounds = slices.DeleteFunc(wounds, func(w wound) bool { return w.life.Replaced })
	}
	for _, w := range wounds {
		if gone, err := w.erasedBy(l.thread.Replayer, cut, w.from+overwriteReach); !gone {
			return false, err
		}
	}
	return len(wounds) > 0, err
}

// wounds returns what a lead still damages. It returns nothing unless it knows all of that.
func (l *lead) wounds() (wounds []wound, err error) {
	sides := []int{l.Side}
	if l.mutual() {
		sides = []int{0, 1}
	} else if l.Kind == examine.Skipped {
		sides = []int{1 - l.Side}
	}
	open := map[string]bool{}
	for _, d := range l.Damage {
		if d.Until == examine.Never {
			open[d.Key] = true
		}
	}
	known := map[string]bool{}
	for _, side := range sides {
		w, err := l.woundOn(side)
		if err != nil || w.values == nil {
			return nil, err
		}
		maps.DeleteFunc(w.values, func(key string, pair [2]replay.Value) bool { return !open[key] || equal(pair) })
		for key := range w.values {
			known[key] = true
		}
		wounds = append(wounds, w)
	}
	if len(open) == 0 || len(known) < len(open) && l.Kind != examine.Order {
		return nil, nil
	}
	return wounds, nil
}

// woundOn replays a lead on one side. The values are nil if that can't be done.
func (l *lead) woundOn(side int) (wound, error) {
	life, replayer := l.thread.Lives[side], l.thread.Replayer
	w := wound{life: life, from: max(l.At[side], l.WithAt[side]) + 1}
	if l.Kind == examine.Drift && l.ID.Seq == 0 {
		check, err := life.Log.At(l.At[side])
		if err != nil || !check.Extra.Listed {
			return w, err
		}
		w.values = map[string][2]replay.Value{}
		for _, expected := range l.Witness {
			w.values[expected.Key] = [2]replay.Value{{Seen: expected.Value}, {Seen: afterOf(check.Change(expected.Key))}}
		}
	} else if l.Kind == examine.Drift && len(l.Witness) == 2 {
		w.from, w.values = l.At[side], map[string][2]replay.Value{l.Witness[0].Key: {{Seen: l.Witness[0].Value}, {Seen: l.Witness[1].Value}}}
	}
	first := min(l.At[side], cmp.Or(l.WithAt[side], history.MaxPos))
	if l.ID.Seq == 0 || l.Kind == examine.Drift || l.Kind == examine.Unexplained || l.mutual() && first <= life.Base {
		return w, nil
	}
	e, err := life.Log.At(first)
	if err != nil || e.Whole() && l.Kind != examine.Order {
		return w, err
	}
	var outcomes []examine.Outcome
	switch l.Kind {
	case examine.Order:
		var second *timeline.Entry
		if second, err = life.Log.At(w.from - 1); err == nil {
			outcomes, err = examine.Diverge(replayer, examine.Found(second, e), []*timeline.Entry{e, second}, []*timeline.Entry{second, e})
		}
	case examine.Content:
		var twin *timeline.Entry
		if twin, err = l.thread.Lives[1-side].Log.At(l.At[1-side]); err == nil {
			outcomes, err = examine.Diverge(replayer, examine.Found(twin, e), []*timeline.Entry{e}, []*timeline.Entry{twin})
		}
	default:
		outcomes, err = l.withAndWithout(e)
	}
	w.values = map[string][2]replay.Value{}
	for _, o := range outcomes {
		w.values[o.Key] = o.Values
	}
	return w, err
}

// withAndWithout returns each key of a misapplied, repeated or skipped event, without the fault and with it.
func (l *lead) withAndWithout(e *timeline.Entry) (outcomes []examine.Outcome, err error) {
	if len(l.Witness) > 0 { // a skip that changes only the value at the range's end
		state := map[string]replay.Value{}
		for _, w := range l.Witness {
			state[w.Key] = replay.Value{Seen: w.Value}
		}
		return examine.Diverge(l.thread.Replayer, state, nil, []*timeline.Entry{e})
	}
	without := replay.Before(e)
	if l.Kind == examine.Misapplied {
		without, err = l.thread.Replayer.Apply(e, without)
	}
	for i := 0; err == nil && i < len(e.Changes); i++ {
		outcomes = append(outcomes, examine.Outcome{Key: e.Changes[i].Key, Values: [2]replay.Value{without[i], {Seen: e.Changes[i].After}}})
	}
	return outcomes, err
}

// erasedBy reports whether a cut's events, up to a position, make each key's two values equal. Repeats do nothing.
func (w wound) erasedBy(replayer *replay.Replayer, cut *history.Cut, through history.Pos) (bool, error) {
	before, err := w.life.Log.ProgressAt(w.from - 1)
	if err != nil {
		return false, err
	}
	applied := before.Cut.Clone()
	for e, err := range w.life.Log.Scan(w.from, min(w.life.End, through)) {
		if err == nil && e.Kind == history.Event && applied.Add(e.Dot) && cut.Has(e.Dot) && !e.Whole() {
			err = advance(replayer, e, w.values)
		}
		if err != nil || len(w.values) == 0 {
			return err == nil, err
		}
	}
	return len(w.values) == 0, nil
}

// advance applies an event to both values of each key, and drops the keys that it leaves equal.
func advance(replayer *replay.Replayer, e *timeline.Entry, values map[string][2]replay.Value) error {
	for i, c := range e.Changes {
		pair, wounded := values[c.Key]
		if !wounded {
			continue
		}
		for v := range pair {
			before := replay.Before(e)
			before[i] = pair[v]
			after, err := replayer.Apply(e, before)
			if err != nil {
				return err
			}
			pair[v] = after[i]
		}
		if values[c.Key] = pair; equal(pair) {
			delete(values, c.Key)
		}
	}
	return nil
}

func equal(pair [2]replay.Value) bool {
	return pair[0].Status == replay.Sure && pair[1].Status == replay.Sure && bytes.Equal(pair[0].Seen, pair[1].Seen)
}
