package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
)

// twins returns a lead and the findings of the same split between other pairs.
// It searches only the pages in hand, since those around this rank were read to choose the lead.
func (in *inquiry) twins(l *lead) []*lead {
	twins := []*lead{l}
	mutual := l.mutual()
	for _, t := range in.threads {
		same := func(f *examine.Finding) bool {
			sameEvents := f.ID == l.ID && f.With == l.With || mutual && f.ID == l.With && f.With == l.ID
			samePlace := mutual || t.logs[f.Side] == l.thread.logs[l.Side] && f.At[f.Side] == l.At[l.Side]
			sameKey := l.Kind != examine.Drift || l.ID.Seq == 0 || shareKey(f, l.Finding) // one event can find several keys changed
			return f.Standing == l.Standing && f.Kind == l.Kind && sameEvents && samePlace && sameKey
		}
		if f := t.inHand(same); f != nil && t != l.thread {
			twins = append(twins, &lead{f, t})
		}
	}
	return twins
}

// healed reports whether a split's damage is gone between every pair of replicas.
func (in *inquiry) healed(l *lead) (bool, error) {
	if l.Kind == examine.Misapplied && in.lastsUnderSkip(l) {
		return false, nil
	}
	twins := in.twins(l)
	if l.Kind == examine.Order {
		kin, err := in.orderKin(l)
		if err != nil {
			return false, err
		}
		twins = append(twins, kin...)
	}
	for _, twin := range twins {
		if lasts, err := twin.lasts(twins); lasts || err != nil {
			return false, err
		}
	}
	return true, nil
}

// gone reports whether a lead's damage has gone by the end of its own thread.
func (l *lead) gone() (bool, error) {
	seen, err := l.seenToHeal()
	if err != nil {
		return false, err
	} else if !seen {
		return l.goneUnseen()
	}
	masked, err := l.onlyMasked()
	return !masked, err
}

// seenToHeal is Healed, except where what a check found was taken to heal at an event from
// before the check. A window reads a check early if the other side is far behind it.
func (l *lead) seenToHeal() (bool, error) {
	if t := l.thread; l.Kind == examine.Drift && l.ID.Seq == 0 && l.Healed() && t.ledger != nil && !t.partial {
		// The event that finds a check's drift carries its damage on, and may still be in doubt.
		if err := t.ledger.Resolve(); err != nil {
			return false, err
		}
		t.fresh = t.ledger.Found
	}
	if !l.Healed() || l.Kind != examine.Drift || l.ID.Seq > 0 || l.HealedBy.Seq == 0 {
		return l.Healed(), nil
	}
	pos, found, err := l.life().Locate(l.HealedBy, l.At[l.Side], false)
	if !found || pos > l.At[l.Side] {
		return err == nil, err
	}
	if equal, err := l.thread.EndEqualIn(l.Damage); equal || err != nil {
		return equal, err
	}
	return l.overwrittenOn(l.thread, l.Damage...)
}

// onlyMasked reports whether damage seemed to heal only because a window's edge fell between
// two sides' like repeats, of which the first cancelled it and the second brought it back.
func (l *lead) onlyMasked() (bool, error) {
	t := l.thread
	for _, d := range l.Damage {
		back := t.inHand(func(f *examine.Finding) bool {
			return f.Kind == examine.Duplicate && !f.Healed() && slices.ContainsFunc(f.Damage, func(other examine.Damage) bool {
				return other.Key == d.Key && other.Mask&d.Ever != 0 && other.From >= d.Until
			})
		})
		if back == nil || l.Kind == examine.Duplicate || l.Kind == examine.Opening || !t.last() {
			continue
		}
		slots, err := l.slots(d.Key)
		reached := func(s slot) bool {
			return slices.ContainsFunc(s.uses[back.Side^l.Side], func(u use) bool { return u.Pos == back.At[back.Side] })
		}
		n := slices.IndexFunc(slots, reached)
		if err != nil || n < 0 || slices.ContainsFunc(slots[:n], func(s slot) bool { return d.Ever.Agree(s.last(0).after, s.last(1).after) }) {
			return false, err
		}
		if gone, err := l.overwrittenOn(t, d); !gone {
			return err == nil, err
		}
	}
	return false, nil
}

// goneUnseen reports whether a lead's damage has gone in one of the ways that its thread's windows can't show.
func (l *lead) goneUnseen() (bool, error) {
	for _, test := range []func() (bool, error){l.takenOver, l.overwritten, l.wrongAlike, l.caughtUp, l.hashesMeet} {
		if gone, err := test(); gone || err != nil {
			return gone, err
		}
	}
	if l.Kind == examine.Opening && (len(l.Keys) == 0 || !l.Complete()) && l.thread.last() {
		return l.thread.EndEqualIn(nil)
	}
	return false, nil
}

// hashesMeet reports whether a change that only a hash showed has gone. The check or restore
// put it in the running hash, so that would still differ at a later cut.
func (l *lead) hashesMeet() (bool, error) {
	open := slices.ContainsFunc(l.Damage, func(d examine.Damage) bool { return d.Until == examine.Never })
	if open || l.Residue() == (history.StateHash{}) || !l.thread.last() {
		return false, nil
	}
	end, err := l.thread.ProbeEnd(nil)
	if err != nil || end.Differs() {
		return false, err
	}
	at := l.At[l.Side]
	before, err := l.life().Log.ProgressAt(at)
	return err == nil && end.Cut.Contains(before.Cut) && !before.Cut.Filled().Contains(end.Cut), err
}

// lastsUnderSkip reports whether what a misapplied event damaged still differs
// from a replica that skipped the event. That pair has a finding for the skip alone.
func (in *inquiry) lastsUnderSkip(l *lead) bool {
	lasts := func(d examine.Damage) bool {
		return d.Until == examine.Never && slices.ContainsFunc(l.Damage, func(own examine.Damage) bool { return own.Key == d.Key && own.Ever&d.Mask != 0 })
	}
	return slices.ContainsFunc(in.threads, func(t *thread) bool {
		return t.last() && t.inHand(func(f *examine.Finding) bool {
			return f.Kind == examine.Skipped && f.ID == l.ID && t.Lives[1-f.Side] == l.life() && slices.ContainsFunc(f.Damage, lasts)
		}) != nil
	})
}

// orderKin finds unhealed order splits that share an event with a lead, between
// other replicas that applied the lead's two events in different orders. Where
// many events fail to commute, each pair of replicas may name another partner.
func (in *inquiry) orderKin(l *lead) ([]*lead, error) {
	var kin []*lead
	for _, t := range in.threads {
		f := t.inHand(func(f *examine.Finding) bool {
			sharesEvent := f.ID == l.ID || f.ID == l.With || f.With == l.ID || f.With == l.With
			return f.Kind == examine.Order && f.Standing == examine.Firm && sharesEvent && shareKey(f, l.Finding) && !f.Healed() && t.inRange(f)
		})
		if f == nil || t == l.thread {
			continue
		}
		var inOrder [2]bool
		applied := true
		for side, life := range t.Lives {
			first, hasFirst, err := life.Locate(l.ID, f.At[side], false)
			second, hasSecond, secondErr := life.Locate(l.With, f.At[side], false)
			if err = cmp.Or(err, secondErr); err != nil {
				return nil, err
			}
			inOrder[side], applied = first < second, applied && hasFirst && hasSecond
		}
		if applied && inOrder[0] != inOrder[1] {
			kin = append(kin, &lead{f, t})
		}
	}
	return kin, nil
}
