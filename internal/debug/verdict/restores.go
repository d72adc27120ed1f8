package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// compared lists the threads on which a life's values can be compared with another's.
func (in *inquiry) compared(life *timeline.Life) []*thread {
	return slices.DeleteFunc(slices.Clone(in.threads), func(t *thread) bool {
		return t.empty || t.from.Adrift || !slices.Contains(t.Lives[:], life)
	})
}

// examineRestores adds the findings that no thread can make by itself: on a restore at a cut
// that no other replica held, and on what lies behind a difference that a thread begins with.
func (in *inquiry) examineRestores() error {
	for _, l := range in.extent.logs {
		for _, life := range l.lives {
			if life.Start != timeline.Restored || life.Previous == nil {
				continue
			}
			if lone, err := in.lone(life); err != nil {
				return err
			} else if lone {
				if err := in.examineAlone(life); err != nil {
					return err
				}
			}
		}
	}
	for _, t := range in.threads {
		if t.empty || t.from.Adrift || t.from.Even || t.start != nil || t.Lives[0].Start != timeline.Restored && t.Lives[1].Start != timeline.Restored {
			continue
		}
		if err := t.explainOpening(); err != nil {
			return err
		}
	}
	return nil
}

// explainOpening looks for the cause of a difference that a thread begins with, if no finding is one.
// A last thread that couldn't be compared at its start is compared at its end instead.
func (t *thread) explainOpening() error {
	cut, _, _, err := t.Bounds()
	if err != nil {
		return err
	}
	openings, err := t.find(filter{page: anyPage, finding: func(t *thread, f *examine.Finding) bool { return isOpening(t, f) && !slices.Contains(t.own, f) }}, 0)
	atEnd := len(openings) == 0
	if atEnd && err == nil {
		var opening *examine.Finding
		if opening, cut, err = t.unaccounted(); opening != nil {
			openings, t.own = append(openings, opening), append(t.own, opening)
		}
	}
	if len(openings) == 0 || err != nil {
		return err
	}
	opening := &lead{openings[0], t}
	if !atEnd {
		if err := t.Reblame(opening.Finding); err != nil {
			return err
		}
	}
	if judged, err := t.in.judgedElsewhere(opening); judged || err != nil {
		return cmp.Or(err, t.explainAtSource(opening, cut))
	}
	keys, err := opening.ownKeys()
	if err != nil {
		return err
	} else if len(opening.Keys) == 0 {
		keys = []string{""}
	}
	var unexplained []string
	for _, key := range keys {
		if explained, err := t.explainKey(opening, key, cut); err != nil {
			return err
		} else if !explained {
			unexplained = append(unexplained, key)
		}
		if len(unexplained) > 0 && opening.Standing == examine.Firm {
			return nil // the restore is to blame whatever the rest shows
		}
	}
	if len(unexplained) == 0 || len(opening.Keys) == 0 && (opening.Healed() || atEnd) {
		return nil
	}
	firm := *opening.Finding // no order is to blame after all
	if firm.Standing, t.own = examine.Firm, append(t.own, &firm); len(firm.Keys) == 0 {
		return nil
	}
	firm.Keys = unexplained
	return t.blameSnapshot(&firm, cut)
}

// blameSnapshot moves an opening off a side whose own sound records gave the key
// its value, if the other side has that value only from another replica's snapshot.
func (t *thread) blameSnapshot(f *examine.Finding, cut *history.Cut) error {
	other := t.Lives[1-f.Side]
	past, err := t.Replayer.RolledBackInto(other)
	if other.Start != timeline.Restored || past != nil || err != nil {
		return err
	}
	if faithful, err := t.Replayer.Faithful(t.Lives[f.Side]); !faithful {
		return err
	}
	here, err := t.WroteBefore(f.Side, f.Keys[0], cut)
	there, thereErr := t.WroteBefore(1-f.Side, f.Keys[0], cut)
	if here && !there {
		f.Side, f.Witness = 1-f.Side, nil
	}
	return cmp.Or(err, thereErr)
}

// explainAtSource puts an opening to the life that its snapshot came from, and the
// other side. Their thread may have passed over a faint split, which the snapshot has kept.
func (t *thread) explainAtSource(opening *lead, cut *history.Cut) error {
	first, err := opening.life().First()
	other := t.Lives[1-opening.Side]
	for _, at := range t.in.compared(other) {
		if err != nil || at == t || len(opening.Keys) == 0 {
			continue
		}
		var same bool
		if same, err = t.in.replayer.Had(at.opposite(other), first); same {
			known := len(at.own)
			if _, err = at.explainKey(opening, opening.Keys[0], cut); len(at.own) > known {
				for i := range at.own[known].Damage {
					at.own[known].Damage[i].Until = 0 // or that thread would have found it
				}
			}
			return err
		}
	}
	return err
}

// explainKey reports whether some finding accounts for one of an opening's keys, and adds one if the logs show it.
func (t *thread) explainKey(opening *lead, key string, cut *history.Cut) (bool, error) {
	if known, err := t.in.causeKnown(key, cut); known || err != nil {
		return known, err
	}
	for f, err := range t.Behind(opening.Finding, key, cut) {
		if err != nil {
			return false, err
		}
		if cause, err := (&lead{f, t}).accountsFor(opening, key, cut); cause || err != nil {
			if !slices.ContainsFunc(t.own, func(other *examine.Finding) bool { return other.Compare(f) == 0 }) {
				t.own = append(t.own, f)
			}
			return cause, err
		}
	}
	return false, nil
}

// causeKnown reports whether some split on a key comes before a cut.
func (in *inquiry) causeKnown(key string, cut *history.Cut) (bool, error) {
	return in.anyFinding(func(t *thread, f *examine.Finding) bool {
		cause := f.Standing == examine.Firm && f.Kind != examine.Opening && f.Kind != examine.Unexplained
		return cause && slices.Contains(f.Keys, key) && (&lead{f, t}).precedes(cut)
	})
}

func (t *thread) unaccounted() (*examine.Finding, *history.Cut, error) {
	if !t.last() {
		return nil, nil, nil
	}
	lasting, err := t.find(filter{
		page: func(t *thread, p marks.Page) bool { return p.Healed >= t.upTo },
		finding: func(_ *thread, f *examine.Finding) bool {
			return (f.Standing == examine.Firm || f.Standing == examine.Faint) && !f.Healed()
		},
	}, 0)
	if len(lasting) > 0 || err != nil {
		return nil, nil, err
	}
	return t.Unaccounted()
}

// judgedElsewhere reports whether another thread has had its say on what lies behind
// an opening, since it compared the other side up to the restore's own cut.
func (in *inquiry) judgedElsewhere(opening *lead) (bool, error) {
	if opening.Standing != examine.Firm {
		return false, nil
	}
	start, _, _, err := opening.thread.Bounds()
	if err != nil {
		return false, err
	}
	other := opening.thread.Lives[1-opening.Side]
	for _, t := range in.compared(other) {
		// A replica that joined it later may have begun with a copy of its fault.
		if t.opposite(other).Start == timeline.Restored && other.Start != timeline.Restored {
			continue
		}
		if covers, err := t.covers(start); covers || err != nil {
			return covers, err
		}
	}
	return false, nil
}

// covers reports whether a thread begins equal before a cut, and goes on through it.
func (t *thread) covers(cut *history.Cut) (bool, error) {
	start, _, _, err := t.Bounds()
	if err != nil || start.Contains(cut) || !cut.Contains(start) {
		return false, err
	}
	if end, err := t.End(); err != nil || !end.Filled().Contains(cut) {
		return false, err
	}
	first, _, err := t.Begin()
	return first.Even, err
}

// accountsFor reports whether a lead's damage is still there at an opening's cut, and if so lets it heal when that does.
func (l *lead) accountsFor(opening *lead, key string, cut *history.Cut) (bool, error) {
	if len(l.Keys) == 0 {
		if opening.Healed() {
			l.Skew = history.StateHash{}
		}
		return true, nil
	}
	l.Damage = []examine.Damage{{Key: key, Until: examine.Never}}
	if l.Kind != examine.Order {
		wounds, err := l.wounds()
		if len(wounds) == 0 {
			return false, err
		}
		w := wounds[0]
		if gone, err := w.erasedBy(l.thread.Replayer, cut, w.from+overwriteReach); gone || err != nil {
			return false, err
		}
		// A snapshot that no life is known to have had may hold the same drift, and more.
		change := history.StateHash{}.Replace(key, w.values[key][0].Seen, w.values[key][1].Seen)
		exact := func(d examine.Damage) bool { return sameChange(d.Share, change) }
		if l.Kind == examine.Drift && l.life() != opening.life() && !slices.ContainsFunc(opening.Damage, exact) {
			if faithful, err := l.thread.Replayer.Faithful(opening.life()); !faithful {
				return false, err
			}
		}
	}
	l.Damage = slices.DeleteFunc(slices.Clone(opening.Damage), func(d examine.Damage) bool { return !slices.Contains(l.Keys, d.Key) })
	for i := range l.Damage {
		l.Damage[i].Share = history.StateHash{}
	}
	return true, nil
}
