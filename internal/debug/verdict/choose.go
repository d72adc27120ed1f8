package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// lead is a finding with the thread that it is from.
type lead struct {
	*examine.Finding
	thread *thread
}

func (l *lead) life() *timeline.Life { return l.thread.Lives[l.Side] }

// decide turns the threads' findings into the report.
func (in *inquiry) decide() error {
	in.report.Outcome = Agree
	for _, t := range in.threads {
		if t.upTo > 0 {
			in.report.Background = Background{Examined: in.report.Background.Examined + t.saved.Examined, Replayed: in.book.Replayed}
		}
	}
	if err := in.examineRestores(); err != nil {
		return err
	}
	if in.extent.since == nil && slices.ContainsFunc(in.extent.logs, (*log).beginsAtExpiry) {
		if err := in.refuseExpired(); err != nil {
			return err
		}
	}
	culprit, err := in.firstSplit(false)
	if err != nil {
		return err
	}
	if culprit == nil {
		in.noteAlike()
		if in.Since.IsZero() {
			return in.refuseUnseen()
		}
		return in.refuseEarlier()
	}
	in.report.Outcome = Split
	if in.report.Culprit, err = in.name(culprit); err != nil || !in.report.Culprit.Healed {
		return err
	}
	lasting, err := in.firstSplit(true)
	if lasting == nil {
		return err
	}
	in.report.Lasting, err = in.name(lasting)
	if refused, is := err.(*refusal); is { //nolint:errorlint // never wrapped
		in.report.Notes, err = append(in.report.Notes, "the replicas still differ, but "+refused.detail), nil
	}
	return err
}

func (l *log) beginsAtExpiry() bool { return l.Expired > 0 && l.first <= l.Expired+1 }

// firstSplit finds the earliest split in the range, or the earliest whose damage lasts.
func (in *inquiry) firstSplit(lasting bool) (*lead, error) {
	passed := map[*thread][]*examine.Finding{}
	standing := examine.Firm
	for {
		path, err := in.earliest(filter{
			lasting: lasting,
			page: func(t *thread, p marks.Page) bool {
				return (p.Last >= t.rangeFrom || in.anywhere) && (!lasting || p.Healed >= t.upTo)
			},
			finding: func(t *thread, f *examine.Finding) bool {
				mustLast := lasting || standing == examine.Faint
				// Two events that don't commute are a split, even if a drift keeps the last cut from showing it.
				unseen := standing == examine.Faint && f.Standing == examine.Tentative && f.Kind == examine.Order
				// So is a repeat that the other side made too, or a restore that was put down to another split, if it still parts them.
				excused := f.Kind == examine.Duplicate || f.Kind == examine.Opening && t.last() && in.Since.IsZero()
				unseen = unseen || standing == examine.Faint && f.Standing == examine.Firm && excused
				return (f.Standing == standing || unseen) && t.inRange(f) && (!mustLast || !f.Healed()) &&
					!slices.ContainsFunc(passed[t], func(other *examine.Finding) bool { return f.Compare(other) == 0 })
			},
		})
		if err != nil || len(path) == 0 && standing == examine.Faint {
			return nil, err
		}
		if len(path) == 0 {
			standing = examine.Faint
			clear(passed)
			continue
		}
		// A finding that doesn't count must not steer the choice either, since other windows may not make it.
		counts := true
		for _, l := range path {
			if pass, err := in.passes(l, lasting, standing); err != nil {
				return nil, err
			} else if pass {
				passed[l.thread], counts = append(passed[l.thread], l.Finding), false
				break
			}
		}
		if counts {
			return path[len(path)-1], nil
		}
	}
}

// passes reports whether a lead is no split of its own, or has healed where only a lasting one counts.
func (in *inquiry) passes(l *lead, lasting bool, standing examine.Standing) (bool, error) {
	pass, err := in.inherited(l, lasting, standing == examine.Faint && l.Standing == examine.Firm)
	if err == nil && !pass {
		pass, err = in.shared(l)
	}
	if err == nil && !pass && standing == examine.Firm {
		pass, err = l.repeatedAlike()
	}
	if err == nil && !pass {
		pass, err = l.mayRepeatGap()
	}
	if err == nil && !pass && (lasting || standing == examine.Faint) {
		pass, err = in.healed(l)
	}
	if err == nil && !pass && standing == examine.Faint && l.Kind == examine.Duplicate {
		// Two like mistakes in different windows cancel unseen, if nothing touches the key again.
		var end examine.Probe
		end, err = l.thread.ProbeEnd(nil)
		pass = !end.Differs()
	}
	return pass, err
}

// shared reports whether a lead's change parts nobody, since the other side copied it or made it too.
func (in *inquiry) shared(l *lead) (bool, error) {
	if taken, err := l.takenOver(); err != nil {
		return false, err
	} else if !taken {
		return l.wrongAlike()
	}
	parts, err := in.partsOthers(l)
	return !parts, err
}

// inRange reports whether a finding is past --since and retention. Those past --until are never made.
func (t *thread) inRange(f *examine.Finding) bool {
	x, placed, after := t.in.extent, false, false
	if f.Kind == examine.Opening && t.Lives[f.Side].Start != timeline.Restored || t.expired(f) {
		return false
	}
	// A side that is adrift may lack an event of the starting cut, and so be only behind its repeat.
	if f.Kind == examine.Duplicate && t.from.Adrift && t.start == nil {
		other, err := t.Lives[1-f.Side].Last()
		if t.failure = cmp.Or(t.failure, err); err != nil || !other.Cut.Reaches(x.room.Origins.Dot(f.ID)) {
			return false
		}
	}
	if t.in.anywhere {
		return true
	}
	for side, l := range t.logs {
		own := side == f.Side || f.Kind != examine.Opening && f.Kind != examine.Drift
		if own && l.first > 0 && f.At[side] > 0 {
			placed, after = true, after || max(f.At[side], f.WithAt[side]) >= l.first
		}
	}
	outside := func(id history.ID) bool { return id.Seq > 0 && !x.since.Has(x.room.Origins.Dot(id)) }
	switch {
	case placed:
		return after
	case x.since == nil:
		return true
	case f.Kind == examine.Opening:
		base, err := t.Lives[f.Side].First()
		t.failure = cmp.Or(t.failure, err)
		return err != nil || base.Cut.Size() >= x.since.Size()
	case f.Kind == examine.Skipped:
		implied, err := t.impliedBySince(f)
		t.failure = cmp.Or(t.failure, err)
		return !implied
	case f.After.Seq > 0 || f.ID.Seq == 0: // a repeat or a check, which is in no cut
		if t.outside[f.Side] == 0 {
			pos, found, err := t.Lives[f.Side].FirstOutside(x.since, t.in.Since.Pos)
			if t.outside[f.Side], t.failure = pos, cmp.Or(t.failure, err); !found {
				t.outside[f.Side] = history.MaxPos
			}
		}
		return f.At[f.Side] > t.outside[f.Side]
	}
	return outside(f.ID) || outside(f.With)
}

// impliedBySince reports whether a skipped event, or a descendant, comes before
// the range. A cut shows only the skips that its own events name as parents.
func (t *thread) impliedBySince(f *examine.Finding) (bool, error) {
	since, side := t.in.extent.since, 1-f.Side
	life, dot := t.Lives[side], since.Origins().Dot(f.ID)
	if since.Has(dot) {
		return true, nil
	}
	if t.sinceEnds[side] == 0 {
		last, err := life.Last()
		if err == nil {
			t.sinceEnds[side], _, err = life.LastInside(since.Intersect(last.Cut), t.in.Since.Pos)
		}
		if err != nil {
			return false, err
		}
	}
	descendants := map[history.Dot]bool{dot: true}
	for e, err := range life.Log.Scan(f.At[side]+1, t.sinceEnds[side]) {
		if err != nil {
			return false, err
		}
		previous := history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1}
		if e.Kind == history.Event && (descendants[previous] || slices.ContainsFunc(e.ParentDots, func(d history.Dot) bool { return descendants[d] })) {
			if descendants[e.Dot] = true; since.Has(e.Dot) {
				return true, nil
			}
		}
	}
	return false, nil
}

func anyPage(*thread, marks.Page) bool { return true }

func shareKey(f, other *examine.Finding) bool {
	return slices.ContainsFunc(f.Keys, func(key string) bool { return slices.Contains(other.Keys, key) })
}

func (in *inquiry) anyFinding(match func(*thread, *examine.Finding) bool) (bool, error) {
	for _, t := range in.threads {
		found, err := t.find(filter{page: anyPage, finding: match}, 0)
		if len(found) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// inHand searches the findings that have been read or made.
func (t *thread) inHand(match func(*examine.Finding) bool) *examine.Finding {
	for _, findings := range append(slices.Collect(maps.Values(t.pages)), t.fresh, t.own) {
		if i := slices.IndexFunc(findings, match); i >= 0 {
			return findings[i]
		}
	}
	return nil
}

func (in *inquiry) noteAlike() {
	for _, t := range in.threads {
		if len(t.alike) > 0 {
			in.report.Notes = append(in.report.Notes, fmt.Sprintf(
				"replicas %q and %q agree on event %q, but the reducer gives something else: both are wrong alike, or it isn't their reducer",
				t.logs[0].Replica, t.logs[1].Replica, t.alike[0]))
			return
		}
	}
}
