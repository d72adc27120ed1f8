package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/judge"
)

// A drift may be on a key that few records give. What the hashes say then bears on its healing.

// healingOfItsKeys follows a drift that only a check's hash showed into the keys that later records put to it.
// No record says what such a key held before, so its difference passes for an older one. With no such key it has healed.
func (f *findings) healingOfItsKeys(found *finding) Healing {
	healing := Healed
	if found.Kind != judge.Drift || len(found.Keys) > 0 {
		return healing
	}
	for _, keyed := range f.all {
		if keyed.Kind == judge.Earlier && len(keyed.Keys) > 0 && keyed.blamed == found.blamed && !f.healed(keyed) {
			if f.seenToLast(keyed) && !slices.ContainsFunc(f.inUse, func(e *end) bool { return e.life.Root().Blind() }) {
				return Unhealed
			}
			healing = HealingUnknown
		}
	}
	return healing
}

// sourceMayShare reports whether a snapshot drifts only from a guessed source, which may have had that change too with no record
// to show it yet. The signs of that are a drift outside any restore, and own hashes that end equal on all lineages in use.
func (f *findings) sourceMayShare(found *finding) bool {
	if f.guessBehind(found) == nil {
		return false
	}
	if slices.ContainsFunc(f.all, func(other *finding) bool { return other != found && other.Kind == judge.Drift && other.load == nil }) {
		return true
	}
	ends := slices.DeleteFunc(slices.Clone(f.inUse), func(e *end) bool { return unwritten(e.place()) })
	return len(ends) > 1 && !slices.ContainsFunc(ends[1:], func(e *end) bool { return !f.endWithOneOwnHash(e, ends[0]) })
}

func (f *findings) endWithOneOwnHash(x, y *end) bool {
	ours, failed := f.retained(x.place())
	theirs, err := f.retained(y.place())
	if cmp.Or(failed, err) != nil || ours == nil || theirs == nil {
		return false
	}
	return ours.Extra != nil && theirs.Extra != nil && ours.Extra.OwnHash != "" && ours.Extra.OwnHash == theirs.Extra.OwnHash
}
