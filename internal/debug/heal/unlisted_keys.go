package heal

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// unlistedKeys returns the keys that a sighting may have left different, though it doesn't list them.
func (h *Healer) unlistedKeys(s finding.Sighting) []string {
	switch finding.Kinds[s.Kind] {
	case report.Skipped:
		return h.keysPastASkip(s)
	case report.Misapplied, report.Disputed, report.Content:
		return h.keysPastACascade(s.Split)
	default:
		return nil
	}
}

// MayHaveMissedAKey reports whether a key that still differs may be the unlisted damage of a cascade, and so no later split's.
func (h *Healer) MayHaveMissedAKey(found *finding.Finding) bool {
	return slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool { return s.Kind != judge.Skip && len(h.unlistedKeys(s)) > 0 })
}

// keysPastASkip returns the keys that a skip may have left different, and doesn't list since nothing says what they held.
func (h *Healer) keysPastASkip(s finding.Sighting) []string {
	event, err := h.Retained(s.At[1-s.Side])
	if err != nil {
		return []string{finding.AnyKey} // nothing unread heals
	} else if event == nil {
		return nil
	}
	return h.unknownAt(s.At[s.Side], event, s.Keys)
}

// unknownAt returns the keys of a record, but for some, whose values before a place in another lineage no record gives.
func (h *Healer) unknownAt(at history.Place, event *timeline.Entry, except []string) (keys []string) {
	for _, c := range event.Changes {
		if slices.Contains(except, c.Key) {
			continue
		}
		if held, err := h.Extent.Recall(c.Key, at); err != nil || !held.Known {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// keysPastACascade returns the keys that a cascade which stopped short may have missed unseen: those that only the other
// record lists, if nothing says what they held, and damaged ones that neither lists, if the two sides held other values there.
func (h *Healer) keysPastACascade(s *judge.Split) (keys []string) {
	if s.At[0].Replica == "" || s.At[1].Replica == "" || s.SameKeys == s.At {
		return nil
	}
	x, failed := h.Retained(s.At[0])
	y, err := h.Retained(s.At[1])
	sameKey := func(ours, theirs history.Change) bool { return ours.Key == theirs.Key }
	if cmp.Or(failed, err) != nil {
		return []string{finding.AnyKey} // nothing unread heals
	} else if x == nil || y == nil || slices.EqualFunc(x.Changes, y.Changes, sameKey) {
		return nil
	}
	keys = append(h.unknownAt(s.At[0], y, s.Keys), h.unknownAt(s.At[1], x, s.Keys)...)
	keys = slices.DeleteFunc(keys, func(key string) bool { return x.Change(key) != nil && y.Change(key) != nil })
	for _, incident := range h.Incidents {
		if incident.Healed() || onlyHashesShow(incident) {
			continue
		}
		for _, key := range incident.Damage {
			if x.Change(key) == nil && y.Change(key) == nil && !h.heldAlike(key, s.At) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// heldAlike reports whether the records through two places say the same of a key, if only that they never give it.
func (h *Healer) heldAlike(key string, at [2]history.Place) bool {
	ours, failed := h.Extent.Recall(key, at[0])
	theirs, err := h.Extent.Recall(key, at[1])
	return failed == nil && err == nil && ours.Known == theirs.Known && ours.Hash == theirs.Hash
}
