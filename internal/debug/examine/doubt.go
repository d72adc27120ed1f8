package examine

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/timeline"
)

// doubt is a key that the sides held unequal when a window first touched it.
// Unless a known split did that, the cause lies back where it was last touched.
// Remembering that for every key would cost memory in every room, for a rare
// event, so it is looked up when needed.
type doubt struct {
	key    string
	mask   Mask
	values [2][]byte
	trails [2]trail

	finding *Finding
	second  bool // the key was damaged already
}

// raise files a doubt under a finding whose kind and place Resolve settles.
func (l *Ledger) raise(d *doubt) error {
	for side := range d.trails {
		t := &d.trails[side]
		var err error
		if t.drift, err = t.w.driftAt(side, t.touch); err != nil {
			return err
		}
		t.w, t.found, d.values[side] = nil, bytes.Clone(t.found), bytes.Clone(d.values[side])
	}
	f := *d.trails[0].drift
	f.Kind, d.finding, d.second = Unexplained, &f, l.owned(d.key) != 0
	if f.Rank.Compare(d.trails[1].drift.Rank) > 0 {
		f.Rank = d.trails[1].drift.Rank
	}
	l.Add(&f)
	l.wound(&f, d.key, cmp.Or(d.mask&^l.owned(d.key), d.mask))
	d.key, l.doubts = f.Keys[0], append(l.doubts, d)
	return nil
}

// Urgent reports whether a doubt may turn out to be part of another finding.
// The rest can wait until their own, Unexplained for now, are looked at: tracing
// a key that was never touched before reads the whole history again.
func (l *Ledger) Urgent() bool {
	return !l.doubtsStandAlone() && slices.ContainsFunc(l.doubts, func(d *doubt) bool { return !d.second })
}

func (l *Ledger) doubtsStandAlone() bool {
	lives := l.stretch.Lives
	return len(l.skewed) == 0 && lives[0].Start == timeline.Born && lives[1].Start == timeline.Born
}

// ResolveThrough is Resolve for the doubts that rank no later than a position, and
// that may last if only those are wanted. It reports whether there were any.
func (l *Ledger) ResolveThrough(through history.Pos, lasting bool) (bool, error) {
	wanted := func(d *doubt) bool {
		return d.finding.Rank.Pos <= through && (!lasting || !d.finding.Healed() || !l.doubtsStandAlone())
	}
	// Those on damaged keys nearly all come to nothing, so the next would be wanted in its turn, and scan again.
	seconds := slices.ContainsFunc(l.doubts, func(d *doubt) bool { return d.second && wanted(d) })
	var due, later []*doubt
	for _, d := range l.doubts {
		if wanted(d) || seconds && d.second {
			due = append(due, d)
		} else {
			later = append(later, d)
		}
	}
	l.doubts = due
	err := l.Resolve()
	l.doubts = later
	return len(due) > 0, err
}

// Resolve settles the doubts raised so far, with backward scans that serve them all at once.
func (l *Ledger) Resolve() error {
	if len(l.doubts) == 0 {
		return nil
	}
	// A side that found the key absent most likely never touched it, which is the
	// dearest thing to prove, and needless once the other side's trail has broken.
	for _, absent := range []bool{false, true} {
		var due [2][]*doubt
		for _, d := range l.doubts {
			for side, t := range d.trails {
				if len(t.found) == 0 == absent && d.trails[1-side].end != broken {
					due[side] = append(due[side], d)
				}
			}
		}
		if err := bothSides(func(side int) error { return l.trace(side, due[side]) }); err != nil {
			return err
		}
	}
	begin := wait.Once(func() (beginning, error) {
		place, opening, err := l.stretch.Begin()
		return beginning{place.Even, opening}, err
	})
	for _, d := range l.doubts {
		if err := l.clearRestore(d, begin); err != nil {
			return err
		}
		l.settleByCheck(d)
		if err := l.clearBothRestores(d, begin); err != nil {
			return err
		}
		f := d.finding
		switch {
		case d.trails[0].end == broken || d.trails[1].end == broken:
			if err := l.blameTrails(d); err != nil {
				return err
			}
		case d.second:
			l.dismiss(f) // the known damage changed where it couldn't be seen
		case d.trails[0].end == untouched || d.trails[1].end == untouched:
			if err := l.open(f.Clock); err != nil {
				return err
			}
			var share history.StateHash
			if l.opening.Residue() != share {
				share = share.Replace(d.key, d.values[0], d.values[1])
			}
			l.fold(f, l.opening, share)
		}
	}
	l.doubts = nil
	return nil
}

// blameTrails makes a doubt's finding the drift of a broken trail, and adds another if both are.
func (l *Ledger) blameTrails(d *doubt) error {
	f := d.finding
	var drifts []*Finding
	for _, t := range d.trails {
		if t.end != broken {
			continue
		}
		if err := t.relabel(l.stretch.Lives[t.side]); err != nil {
			return err
		}
		t.drift.Keys, t.drift.Damage, t.drift.HealedBy = slices.Clone(f.Keys), slices.Clone(f.Damage), f.HealedBy
		drifts = append(drifts, t.drift)
	}
	*f = *drifts[0]
	if len(drifts) > 1 {
		l.Add(drifts[1])
		l.ownAll(drifts[1])
		for _, drift := range []*Finding{f, drifts[1]} { // what is left may be the other's alone
			if open := drift.openDamage(d.key); open != nil && open.Mask&drift.changed() == 0 && len(l.keys[d.key].owners) > 1 {
				l.erase(drift, d.key, drift.ID)
			}
		}
		if err := l.merge(drifts[1]); err != nil {
			return err
		}
	}
	return l.merge(f)
}

// open makes sure that there is a finding for what the sides differed in from the start.
func (l *Ledger) open(clock Clock) error {
	if l.opening != nil {
		return nil
	}
	opening, err := l.stretch.newOpening()
	if err != nil {
		return err
	}
	start, _, _, err := l.stretch.Bounds()
	if err != nil {
		return err
	}
	first := l.stretch.Lives[0]
	reached, _, err := first.LastInside(start, first.Base)
	opening.Rank.Pos, opening.Clock, opening.Veiled = reached+1, clock, true // Begin couldn't tell, so there may be other keys
	l.Add(opening)
	return err
}
