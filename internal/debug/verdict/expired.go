package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// refuseExpired refuses if a split from before retention had not healed where retention begins.
func (in *inquiry) refuseExpired() error {
	if err := in.refuseUncompared(); err != nil {
		return err
	}
	for _, t := range in.threads {
		start := history.NewCut(in.extent.room.Origins)
		for _, l := range t.logs {
			progress, err := l.ProgressAt(l.Expired)
			if err != nil {
				return err
			}
			start = start.Union(progress.Cut)
		}
		older, err := t.find(filter{
			page: func(t *thread, p marks.Page) bool {
				return p.Healed >= t.rangeFrom && (p.First <= t.rangeFrom || p.Oldest[0] <= t.logs[0].Expired || p.Oldest[1] <= t.logs[1].Expired)
			},
			finding: func(t *thread, f *examine.Finding) bool {
				counts := f.Standing == examine.Firm || f.Standing == examine.Faint && f.Kind == examine.Opening && !f.Healed()
				return counts && (t.expired(f) || f.Kind == examine.Opening && f.Clock < t.rangeFrom) && (outlives(f, start) || f.Kind == examine.Opening && f.At[f.Side] == t.Lives[f.Side].Base)
			},
		}, 0)
		if len(older) > 0 || err != nil {
			return alreadyDiffered(t, older, err, source.Expired, "where retention begins")
		}
		if err := t.refuseOlderOpening(); err != nil {
			return err
		}
		if veiled, err := t.veiled(); err != nil {
			return err
		} else if veiled {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replicas %q and %q can't be compared where retention begins: a fault lies across that very cut", t.logs[0].Replica, t.logs[1].Replica)}
		}
	}
	return nil
}

// refuseOlderOpening refuses if a thread began with a lasting difference that only an expired split may explain.
func (t *thread) refuseOlderOpening() error {
	if !t.last() {
		return nil
	}
	found, err := t.unhealedOpenings(func(f *examine.Finding) bool {
		return f.Kind == examine.Opening && f.Standing == examine.Firm && t.inRange(f)
	})
	if len(found) == 0 {
		return err
	}
	if excused, err := t.in.passes(&lead{found[0], t}, true, examine.Firm); excused || err != nil {
		return err
	}
	return t.in.refuseOlderSnapshot(&lead{found[0], t})
}

// refuseSharedRepeat refuses to blame a repeat that both sides made. If they still
// differ, the first to make it may only have hidden an expired split for a moment.
func (l *lead) refuseSharedRepeat() error {
	if !l.thread.partlyExpired() {
		return nil
	}
	if shared, err := l.repeatedAlike(); !shared {
		return err
	}
	return alreadyDiffered(l.thread, []*examine.Finding{l.Finding}, nil, source.Expired, "where retention begins")
}

// refuseUncompared refuses if a snapshot that parts two replicas may come from a life which
// was replaced before it could be compared with any other, and so may hold an expired split.
func (in *inquiry) refuseUncompared() error {
	for _, l := range in.extent.logs {
		life := l.lives[0]
		original := func(t *thread) bool { return t.opposite(life).Start != timeline.Restored }
		if life.Start != timeline.AfterExpiry || !life.Replaced || slices.ContainsFunc(in.compared(life), original) {
			continue
		}
		parted, err := in.anyFinding(func(_ *thread, f *examine.Finding) bool {
			return f.Kind == examine.Opening && f.Standing == examine.Firm && !f.Healed()
		})
		if err != nil {
			return err
		} else if parted {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"a snapshot may hold a split from before retention: replica %q was restored at %d before it could be compared", l.Replica, life.End+1)}
		}
	}
	return nil
}

// veiled reports whether a fault kept the sides from being compared where retention
// begins. The marks don't say, but that matters only if the sweeper began there too.
func (t *thread) veiled() (bool, error) {
	began := func(side int) bool { return t.Lives[side].Start == timeline.AfterExpiry && t.saved.Bases[side] > 0 }
	if t.upTo == 0 || len(t.saved.Pages) == 0 || !began(0) && !began(1) {
		return t.from.Veiled, nil
	}
	first, _, err := t.Begin()
	return first.Veiled, err
}

// refuseUnseen refuses where retention has hidden a split. No cut may be
// constructible where it begins, and the damaged key may never be touched again.
func (in *inquiry) refuseUnseen() error {
	if !slices.ContainsFunc(in.extent.logs, (*log).beginsAtExpiry) {
		return nil
	}
	var equal []*thread
	for _, t := range in.threads {
		if !t.last() {
			continue
		}
		if t.empty || t.from.Adrift {
			if parted, err := t.partedByRetention(); err != nil {
				return err
			} else if !parted {
				continue
			}
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replicas %q and %q can't be compared: one lacks events that have expired on the other", t.logs[0].Replica, t.logs[1].Replica)}
		}
		// Sides that began equal can hide nothing, whatever traces their running hashes pick up later.
		first, _, err := t.Begin()
		if equal = append(equal, t); err != nil {
			return err
		} else if first.Even {
			continue
		}
		end, err := t.ProbeEnd(nil)
		same := !end.Sure || !end.Differs()
		if err == nil && !same {
			same, err = t.HoldSame(end.Cut)
		}
		if err != nil || !same {
			return alreadyDiffered(t, []*examine.Finding{{}}, err, source.Expired, "where retention begins")
		}
		if !end.Sure {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replicas %q and %q can be compared neither where retention begins nor at the end", t.logs[0].Replica, t.logs[1].Replica)}
		}
	}
	// Each replica must be tied to the first by pairs that were seen equal.
	tied := map[*log]bool{in.extent.logs[0]: true}
	for range in.extent.logs {
		for _, t := range equal {
			if tied[t.logs[0]] || tied[t.logs[1]] {
				tied[t.logs[0]], tied[t.logs[1]] = true, true
			}
		}
	}
	if i := slices.IndexFunc(in.extent.logs, func(l *log) bool { return !tied[l] }); i >= 0 {
		return &refusal{reason: source.Expired, detail: fmt.Sprintf(
			"every cut at which replicas %q and %q could be compared is past retention", in.extent.logs[0].Replica, in.extent.logs[i].Replica)}
	}
	return nil
}

// partedByRetention reports whether retention is why a thread has no cut to
// compare at.
func (t *thread) partedByRetention() (bool, error) {
	if !t.empty {
		return t.partlyExpired(), nil
	}
	for side, life := range t.Lives {
		other := t.Lives[1-side]
		if life.Start != timeline.AfterExpiry || life.End == life.Base || other.End == other.Base {
			continue
		}
		first, err := life.First()
		last, lastErr := other.Last()
		if err = cmp.Or(err, lastErr); err != nil || !last.Cut.Filled().Contains(first.Cut) {
			return err == nil, err
		}
	}
	return false, nil
}

// expired reports whether a finding rests on records that are past retention.
func (t *thread) expired(f *examine.Finding) bool {
	oldest := f.Oldest()
	return oldest[0] <= t.logs[0].Expired || oldest[1] <= t.logs[1].Expired
}

// outlives reports whether a finding's damage was still there at a cut.
func outlives(f *examine.Finding, cut *history.Cut) bool {
	return !f.Healed() || f.HealedBy.Seq > 0 && !cut.Has(cut.Origins().Dot(f.HealedBy))
}

func alreadyDiffered(t *thread, older []*examine.Finding, err error, reason source.Reason, where string) error {
	if err != nil {
		return err
	}
	detail := fmt.Sprintf("replicas %q and %q already differed %s", t.logs[0].Replica, t.logs[1].Replica, where)
	if len(older[0].Keys) > 0 {
		detail += fmt.Sprintf(", on keys %q", older[0].Keys)
	}
	return &refusal{reason: reason, detail: detail}
}

// refuseOlderSnapshot refuses to blame a restore whose snapshot may hold a split
// from before retention: one taken back then, or from a life never seen to be sound since.
func (in *inquiry) refuseOlderSnapshot(l *lead) error {
	first, err := l.life().First()
	if err != nil {
		return err
	}
	if hidden, err := l.mayBeHiddenDrift(first.Cut); hidden || err != nil {
		return alreadyDiffered(l.thread, []*examine.Finding{l.Finding}, err, source.Expired, "when a key was first used since retention began")
	}
	for _, log := range in.extent.logs {
		if log.Expired == 0 {
			continue
		}
		kept, err := log.ProgressAt(log.Expired)
		if err != nil {
			return err
		}
		life := log.lives[0]
		last, err := life.Last()
		if err != nil {
			return err
		}
		older := !first.Cut.Contains(kept.Cut) && (log == l.thread.logs[l.Side] || last.Cut.Contains(first.Cut))
		if !older && life != l.life() && last.Cut.Contains(first.Cut) {
			sound, err := in.beganEven(life)
			if older = !sound; err != nil {
				return err
			}
		}
		if older {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replica %q differs from its restore at %d on, but the snapshot may owe that to what has expired on %q",
				l.life().Log.Replica, l.life().Base, log.Replica)}
		}
	}
	return nil
}

// mayBeHiddenDrift reports whether an opening may be the other side's drift at a key's first use
// since retention began. Only expired records could show that, or a third replica that went along.
func (l *lead) mayBeHiddenDrift(cut *history.Cut) (bool, error) {
	other := l.thread.Lives[1-l.Side]
	if other.Start != timeline.AfterExpiry {
		return false, nil
	} else if len(l.Keys) > 0 {
		return l.Skew == history.StateHash{}, nil // the restore's hash didn't show it
	}
	for _, t := range l.thread.in.compared(other) {
		if witnessed, err := t.covers(cut); witnessed && t.last() || err != nil {
			return false, err
		}
	}
	return true, nil
}

// beganEven reports whether a life was equal to some other where their comparison begins.
func (in *inquiry) beganEven(life *timeline.Life) (bool, error) {
	for _, t := range in.compared(life) {
		if first, _, err := t.Begin(); first.Even || err != nil {
			return first.Even, err
		}
	}
	return false, nil
}
