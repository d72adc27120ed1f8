package sim

import (
	"maps"
	"slices"
)

// fate is whether a split has healed. That takes a match at which its keys are equal, whole.
// The end of a range is one, but Truth doesn't know where the others lie.
type fate uint8

// The fates, each worse than the last.
const (
	healed    fate = iota // equal at the end
	undecided             // equal only for a while, or only to a replica that is wrong alike
	lasting               // never equal again
)

// harm is what one split did to one key: a miscount, or with none a wrong register.
type harm struct {
	split *Split
	by    int64
}

// harms holds, in order, those of each key on which one split's fate may depend on another's.
type harms struct {
	splits int // how many it is made from
	byKey  map[string][]harm
}

// update leaves out a counter whose errors all lean one way, as the million of one bug do.
func (h *harms) update(splits []*Split) {
	if h.splits == len(splits) {
		return
	}
	h.splits, h.byKey = len(splits), map[string][]harm{}
	for _, s := range splits {
		for i, by := range s.Miscounts {
			h.byKey[s.Keys[i]] = append(h.byKey[s.Keys[i]], harm{s, by})
		}
	}
	maps.DeleteFunc(h.byKey, func(_ string, all []harm) bool {
		return len(all) == 1 || !slices.ContainsFunc(all, func(x harm) bool { return x.split.Replica != all[0].split.Replica || x.by*all[0].by <= 0 })
	})
}

// fate says whether a split has healed between some replicas by a moment.
func (t *Truth) fate(s *Split, m moment, replicas []string) (worst fate) {
	if len(s.Miscounts) == 0 && !s.HealedAt(m.cut) {
		return lasting
	}
	for i, by := range s.Miscounts {
		all, best := t.harms.byKey[s.Keys[i]], lasting
		if all == nil && !(harm{s, by}).open(m) {
			continue
		}
		for _, other := range replicas {
			if all != nil && t.divides(s, []string{s.Replica, other}) {
				best = min(best, t.fateBeside(other, harm{s, by}, all, m, len(replicas) == 2))
			}
		}
		worst = max(worst, best)
	}
	return worst
}

// open reports whether no write has erased the harm by a moment. None erases a miscount.
func (h harm) open(m moment) bool { return h.by != 0 || !h.split.HealedAt(m.cut) }

// fateBeside compares a harmed key with another replica's, which may be the only other.
func (t *Truth) fateBeside(other string, own harm, all []harm, m moment, only bool) fate {
	replica, off := own.split.Replica, map[string]int64{}
	begun, counted, overwritten := false, false, true // counted: the counts have been equal since
	for _, h := range all {
		if m.follows(h.split) && t.divides(h.split, []string{replica, other}) {
			off[h.split.Replica] += h.by
			begun = begun || h == own
			counted = counted || begun && off[replica] == off[other]
			overwritten = overwritten && (h.by != 0 || !h.open(m))
		}
	}
	switch {
	case !counted || own.by == 0 && own.open(m):
		return lasting
	case overwritten && off[replica] == off[other] && (only || off[replica] == 0):
		return healed
	}
	return undecided
}
