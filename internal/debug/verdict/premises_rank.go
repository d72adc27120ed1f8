package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// doubtMaskedRepeats returns the refusal to call a split the earliest, if one of its ancestors was applied again in the range.
// The judge passes over such a repeat if its keys already differed where the records begin.
func (f *findings) doubtMaskedRepeats(first *finding) (*refusal, error) {
	masked := f.maskedRepeats()
	if len(masked) == 0 {
		return nil, nil
	}
	before, err := f.ancestry(first)
	if err != nil {
		return nil, err
	}
	places := map[history.ID][]history.Place{}
	for _, repeat := range f.repeats {
		places[repeat.ID] = append(places[repeat.ID], repeat.Shown())
	}
	for _, repeat := range masked {
		dot, at := f.origins.Dot(repeat.ID), repeat.Shown()
		if !before.Has(dot) || repeat.ID == first.ID {
			continue
		}
		if older, err := f.beforeRange(at); err != nil {
			return nil, err
		} else if older {
			continue
		}
		if sound, err := f.withoutRepeat(dot, places[repeat.ID]); err != nil {
			return nil, err
		} else if sound == nil {
			continue
		}
		r := earlier("replica %q applied event %s again at position %d, which may be an earlier split, on a key that isn't known to be equal where the range begins", at.Replica, repeat.ID, at.Pos)
		_ = f.blameRetention(r) // it returns r
		return r, nil
	}
	return nil, nil
}

// maskedRepeats lists the compared lineages' repeats that are no finding, and changed a key whose difference may be older than the records.
func (f *findings) maskedRepeats() (masked []*judge.Split) {
	if len(f.repeats) == 0 || !slices.ContainsFunc(f.incidents, olderThanRecords) {
		return nil
	}
	judged := map[history.Place]bool{}
	for _, found := range f.all {
		if found.Kind == judge.Duplicate {
			judged[found.Shown()] = true
		}
	}
	differed := func(key string) bool { return slices.ContainsFunc(f.damagers(key), olderThanRecords) }
	for _, repeat := range f.repeats {
		if judged[repeat.Shown()] || f.extent.expired(repeat.Shown()) {
			continue
		}
		compared := slices.ContainsFunc(f.extent.ends, func(e *end) bool { return e.life.Through(e.pos, repeat.Shown()) })
		if compared && slices.ContainsFunc(repeat.Keys, differed) {
			masked = append(masked, repeat)
		}
	}
	return masked
}
