package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// A thread ends at a restore, but damage needn't. A rollback may keep it, and
// another replica may copy it. It is then part of what a later thread begins with.

// lasts reports whether a lead's damage is there at the end of the range: in its own
// thread, or in one that has none of the same split's findings to speak for it.
func (l *lead) lasts(twins []*lead) (bool, error) {
	t := l.thread
	gone, err := l.gone()
	if err != nil || !gone && t.last() {
		return err == nil, err
	}
	unrefuted := !gone
	for _, later := range t.in.threads {
		samePair := later.logs == t.logs && later.turns[0] >= t.turns[0] && later.turns[1] >= t.turns[1]
		if later == t || later.empty || later.from.Adrift || later.start != nil || !later.last() && (!samePair || !unrefuted) {
			continue
		}
		carried := false
		if !slices.ContainsFunc(twins, func(twin *lead) bool { return twin.thread == later && !twin.Veiled }) {
			if carried, err = l.carriedInto(later); err != nil {
				return false, err
			}
		}
		if carried && later.last() {
			return true, nil
		}
		unrefuted = unrefuted && (carried || !samePair)
	}
	return unrefuted, nil
}

// carriedInto reports whether another thread begins with some of a lead's damage, and ends with it too.
func (l *lead) carriedInto(later *thread) (bool, error) {
	if later.Lives[0].Start != timeline.Restored && later.Lives[1].Start != timeline.Restored {
		return false, nil
	}
	start, _, _, err := later.Bounds()
	if err != nil || !l.precedes(start) {
		return false, err
	}
	end, err := later.End()
	if err != nil {
		return false, err
	}
	if l.HealedBy.Seq > 0 && !outlives(l.Finding, end) {
		// It is gone from its replica too, unless it healed because the other one had copied it.
		if taken, err := l.takenOver(); !taken {
			return false, err
		}
	}
	if shows, err := later.showsChangeBy(l); shows || err != nil {
		return shows, err
	}
	for _, d := range l.Damage {
		shows, err := later.beganUnequalIn(d)
		if shows && err == nil {
			shows, err = l.overwrittenOn(later, d)
			shows = !shows
		}
		if shows || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// precedes reports whether a state at a cut can hold a lead's damage. A drift can have come any time since the key's last use.
func (l *lead) precedes(cut *history.Cut) bool {
	reached := func(id history.ID) bool { return id.Seq > 0 && cut.Reaches(cut.Origins().Dot(id)) }
	if l.Kind == examine.Drift && l.Since > l.life().Base {
		e, err := l.life().Log.At(l.Since)
		return err != nil || e.Kind != history.Event || reached(e.ID) || l.After.Seq == 0 && reached(l.ID)
	}
	return l.Kind == examine.Drift || l.Kind == examine.Opening || reached(l.ID) || reached(l.With)
}

// unhealedOpenings returns the first of a thread's unhealed findings on how it began that passes a test.
func (t *thread) unhealedOpenings(test func(*examine.Finding) bool) ([]*examine.Finding, error) {
	return t.find(filter{
		page: func(t *thread, p marks.Page) bool { return p.Healed >= t.upTo },
		finding: func(_ *thread, f *examine.Finding) bool {
			return (f.Kind == examine.Opening || f.Kind == examine.Unexplained || slices.Contains(t.own, f)) && !f.Healed() && test(f)
		},
	}, 0)
}

// showsChangeBy reports whether a thread's lasting difference is a lead's very change, or may be one that no key is known for.
func (t *thread) showsChangeBy(l *lead) (bool, error) {
	found, err := t.unhealedOpenings(func(f *examine.Finding) bool {
		opening := &lead{f, t}
		echo := f.Kind == examine.Opening && opening.echoes(l)
		copied := echo && l.Kind == examine.Drift && t.logs[1-f.Side] == l.thread.logs[l.Side]
		named := func(d examine.Damage) bool {
			return d.Until == examine.Never && sameChange(d.Share, l.Residue())
		}
		unnamed := l.Residue() != history.StateHash{} && (f.Residue() != history.StateHash{} || slices.ContainsFunc(f.Damage, named))
		return !copied && (echo || unnamed)
	})
	if len(found) == 0 {
		return false, err
	}
	end, err := t.ProbeEnd(nil) // such a change is in the running hash for as long as it lasts
	return !end.Sure || end.Differs(), err
}

// beganUnequalIn reports whether a thread may have begun unequal in some damage's fields, and has stayed so.
func (t *thread) beganUnequalIn(d examine.Damage) (bool, error) {
	names := func(other examine.Damage) bool { return other.Key == d.Key }
	found, err := t.unhealedOpenings(func(f *examine.Finding) bool {
		return slices.ContainsFunc(f.Damage, func(other examine.Damage) bool {
			return names(other) && other.Until == examine.Never && other.Mask&d.Ever != 0
		})
	})
	if err != nil {
		return false, err
	} else if len(found) > 0 {
		copied, err := (&lead{found[0], t}).caughtUp()
		return !copied, err
	}
	openings, err := t.openings()
	if err != nil || len(openings) > 0 && slices.ContainsFunc(openings[0].Damage, names) {
		return false, err
	}
	if len(openings) == 0 {
		if first, _, err := t.Begin(); first.Even || err != nil {
			return false, err
		}
	} else if openings[0].Complete() {
		return false, nil
	} else if !openings[0].Veiled {
		// Had its first use found the key unequal, the opening would name it.
		used, err := t.find(filter{page: anyPage, finding: func(_ *thread, f *examine.Finding) bool { return slices.ContainsFunc(f.Damage, names) }}, 0)
		if len(used) > 0 || err != nil {
			return false, err
		}
	}
	if equal, err := t.BeganEqualIn(d); equal || err != nil {
		return false, err
	}
	// The key couldn't be compared where the thread begins, or is among those that only a hash tells of.
	if end, err := t.ProbeEnd(nil); !end.Differs() || err != nil {
		return false, err
	}
	equal, err := t.EndEqualIn([]examine.Damage{d})
	return !equal, err
}
