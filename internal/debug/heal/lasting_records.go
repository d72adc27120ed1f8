package heal

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// The judge keeps a key in a split's damage until it has seen both sides equal there, so also where it can't tell.
// To say that a split lasts takes more: the lineages in use must show it by their own last records.

// recordsBearOut reports whether the lineages in use on a sighting's two sides leave some damaged key unequal.
// A difference with no key is left to the hashes.
func (h *Healer) recordsBearOut(s finding.Sighting) bool {
	if onlyHashesShow(s.Incident) {
		return true
	}
	sides := [2]*facts.End{h.HolderInUse(s.Incident, 0), h.HolderInUse(s.Incident, 1)}
	return slices.ContainsFunc(s.Incident.Damage, func(key string) bool { return h.keyStaysApart(s, key, sides) })
}

// keyStaysApart reports whether two sides' records leave a damaged key unequal. A side that is out of use is nil.
func (h *Healer) keyStaysApart(s finding.Sighting, key string, sides [2]*facts.End) bool {
	ownRecordShowsHarm := s.Kind == judge.Skip || s.Kind == judge.Duplicate
	var values [2]lineage.Value
	for side, e := range sides {
		if e == nil {
			continue
		}
		values[side] = h.ownValue(e, key)
		if !values[side].Known && facts.FromAnUnknownSnapshot(e) { // the judge took it to be what the other side found
			return ownRecordShowsHarm
		}
	}
	// Past a gap the judge sees no match, so the key may have been equal since, or one side may only be further on.
	unmatched := values[0].Known && values[1].Known && (sides[0].Life.Root().FollowsGap() || sides[1].Life.Root().FollowsGap())
	if unmatched && !slices.Contains(s.At[:], values[0].At) && !slices.Contains(s.At[:], values[1].At) {
		return false
	} else if !facts.KnownEqual(values[0], values[1]) {
		return true
	}
	return h.lacksWriter(sides[0], values[1]) || h.lacksWriter(sides[1], values[0]) // then they are equal at no match
}

// lacksWriter reports whether a lineage has yet to apply the event that left a value on another.
func (h *Healer) lacksWriter(e *facts.End, theirs lineage.Value) bool {
	writer, unread := h.Retained(theirs.At)
	cut, err := h.CutOf(e)
	if unread != nil || err != nil { // nothing unread is a witness
		return false
	}
	return writer != nil && writer.Kind == history.Event && !cut.Has(writer.Dot)
}

// staysUnlike reports whether a peer still differs from a split's wrong side: by the values that both give
// in one of its keys or, where only hashes show it, by that very split.
func (h *Healer) staysUnlike(found *finding.Finding, s finding.Sighting, wrong, peer *facts.End) bool {
	return slices.ContainsFunc(h.Differences(wrong, peer), func(i *judge.Incident) bool {
		if onlyHashesShow(i) {
			return slices.ContainsFunc(i.Splits, func(split *judge.Split) bool { return h.BySplit[split] == found })
		}
		return slices.ContainsFunc(i.Damage, func(key string) bool {
			return slices.Contains(s.Incident.Damage, key) && h.keyStaysApart(s, key, [2]*facts.End{wrong, peer})
		})
	})
}

// sideIsSure reports whether a split is held against a state that can't be the wrong one itself.
func (h *Healer) sideIsSure(found *finding.Finding) bool {
	if found.SideIsGuessed() || h.Blame.NamedByVote(found) {
		return false
	}
	return !h.MergeLiesWithin(found)
}
