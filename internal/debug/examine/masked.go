package examine

import (
	"bytes"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// apart is how a slot's ends differ, even where one side has no touch of the key in the window.
func (s *slot) apart() Mask { return differ(s.ends[0], s.ends[1]) }

// findMaskedSkips blames a skipped event that left a key unchanged where it was
// applied only because of a write from outside the range.
func (w *window) findMaskedSkips(s *slot) error {
	for side := 0; side < 2 && w.Final; side++ {
		for _, t := range w.touches[side][s.from[side]:s.to[side]] {
			it := &w.items[side][t.item]
			if c := it.Changes[t.change]; it.role != lone || it.place != inside || it.Whole() || !bytes.Equal(c.Before, c.After) {
				continue
			}
			before := replay.Before(it.Entry)
			before[t.change] = s.ends[1-side]
			after, err := w.Replayer.Apply(it.Entry, before)
			if err != nil {
				return err
			}
			mask := differ(before[t.change], after[t.change]) & s.apart()
			if mask == 0 {
				continue
			}
			f := w.known(Skipped, it.ID)
			if f == nil {
				if f, err = w.found(Skipped, ref{side, t.item}); err != nil {
					return err
				}
				for i, value := range before {
					f.Witness = append(f.Witness, Witness{Key: it.Changes[i].Key, Value: bytes.Clone(value.Seen)})
				}
				f.Side, w.Findings = 1-side, append(w.Findings, f)
			}
			s.blame(f, w.keys[s.key], mask)
		}
	}
	return nil
}

// findMaskedContent does the same for an event with two payloads.
func (w *window) findMaskedContent(s *slot) error {
	for side := 0; side < 2 && w.Final; side++ {
		for _, t := range w.touches[side][s.from[side]:s.to[side]] {
			it, r := &w.items[side][t.item], ref{0, t.item}
			if it.role != shared || it.place != inside || it.Whole() {
				continue
			}
			if side == 1 {
				r.index = it.mate
			}
			if err := w.unmaskContent(s, r); err != nil {
				return err
			}
		}
	}
	return nil
}

// unmaskContent applies the two payloads of one of side 0's events to the values that the slot begins and ends with.
func (w *window) unmaskContent(s *slot, r ref) error {
	key, it := w.keys[s.key], w.item(r)
	entries := []*timeline.Entry{it.Entry, w.items[1][it.mate].Entry}
	f := w.known(Content, it.ID)
	if bytes.Equal(entries[0].Payload, entries[1].Payload) || slices.ContainsFunc(s.causes, func(c cause) bool { return c.Finding == f }) {
		return nil
	}
	state := Found(entries...)
	var mask Mask
	for _, value := range []replay.Value{s.ends[0], s.ends[1], s.values[0]} {
		state[key] = value
		outcomes, err := Diverge(w.Replayer, state, entries[:1], entries[1:])
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(outcomes, func(o Outcome) bool { return o.Key == key }); i >= 0 {
			mask = differ(outcomes[i].Values[0], outcomes[i].Values[1]) & s.apart()
			break
		}
	}
	if mask == 0 {
		return nil
	}
	if f == nil {
		var err error
		if f, err = w.found(Content, r); err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(state)) {
			f.Witness = append(f.Witness, Witness{Key: name, Value: bytes.Clone(state[name].Seen)})
		}
		f.Standing, w.Findings = Faint, append(w.Findings, f)
	}
	s.blame(f, key, mask)
	return nil
}

// known returns the window's finding of one kind about an event, or nil.
func (w *window) known(kind Kind, id history.ID) *Finding {
	if i := slices.IndexFunc(w.Findings, func(f *Finding) bool { return f.Kind == kind && f.ID == id }); i >= 0 {
		return w.Findings[i]
	}
	return nil
}

// blame adds the slot's key to what a finding damaged.
func (s *slot) blame(f *Finding, key string, mask Mask) {
	f.Keys = slices.Compact(slices.Sorted(slices.Values(append(f.Keys, key))))
	s.causes = append(s.causes, cause{Finding: f, key: key, mask: mask})
}
