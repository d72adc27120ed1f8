package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
)

// recallWindows is how many windows' events it must take to construct the range's
// last cut before the sweeper's findings are used instead.
const recallWindows = 8

// recall tries to do without examining the end of a range that ends in the past.
//
// A cut from inside a partition is dear to construct: the other side applied
// its events only afterwards, mixed with all its own. But the sweeper has been
// through every one of them, so the splits in the range are those of its
// findings that lie inside the cut. All that goes unseen is an order split that
// healed before the replicas ever held the same events for its key.
//
// The last boundary inside the range is given. It reports whether it will do.
func (t *thread) recall(from examine.Boundary) (bool, error) {
	if t.exact || t.from.Adrift || t.from.Start != nil {
		return false, nil
	}
	end, err := t.End()
	if err != nil || !t.from.Progress[0].Cut.Filled().Contains(end) {
		return false, err
	}
	applied, err := t.Lives[0].Last()
	if err != nil {
		return false, err
	}
	recallDistance := history.Pos(recallWindows * cmp.Or(t.in.Window, examine.DefaultWindow))
	last, found, err := t.Lives[0].LastInside(end.Intersect(applied.Cut), from.From[0])
	if !found || last+recallDistance > t.from.From[0] {
		return false, err
	}
	later, _, err := t.in.book.BoundaryBefore(t.in.ctx, t.saved, [2]history.Pos{last + recallDistance, history.MaxPos})
	if err != nil {
		return false, err
	}
	eventful := func(p marks.Page) bool { return p.Last >= from.Clock() && p.First <= later.Clock() }
	if near := last < from.From[0]+recallDistance; near && later.From[0] >= last && (!t.crowded || slices.ContainsFunc(t.saved.Pages, eventful)) {
		return false, nil
	}
	if t.recalledTo = later.Clock() + 1; later.From[0] < last {
		// The cut lies in a wide window. Not every boundary is recorded, so that may start anywhere before the next.
		later, err = t.in.book.BoundaryAfter(t.in.ctx, t.saved, last+recallDistance)
		t.recalledTo = later.Clock()
	}
	return true, err
}

// showsOnlyDamage reports whether a partial examination found nothing but keys
// that differed already. Telling those from drifts takes all the unhealed
// findings, unless the sweeper has been through the same events and found none.
func (t *thread) showsOnlyDamage() bool {
	return t.partial && t.Limit != nil && !slices.ContainsFunc(t.fresh, func(f *examine.Finding) bool { return f.Kind != examine.Unexplained })
}

// swept is the first window that the sweeper's findings don't speak for.
func (t *thread) swept() examine.Clock { return max(t.upTo, t.recalledTo) }

// recalled keeps the findings that lie inside the range's last cut.
func (t *thread) recalled(findings []*examine.Finding) []*examine.Finding {
	outside := func(id history.ID) bool { return id.Seq > 0 && !t.Limit.Has(t.Limit.Origins().Dot(id)) }
	findings = slices.DeleteFunc(findings, func(f *examine.Finding) bool {
		pastStop := f.At[f.Side] > t.Stop[f.Side]
		if f.Clock < t.upTo {
			return false
		} else if pastStop && f.Kind != examine.Order || t.trails(f) {
			return true
		}
		past := outside(f.ID) || outside(f.With) || outside(f.After) || pastStop
		if past && (f.Kind == examine.Order || f.Kind == examine.Drift && f.ID.Seq == 0) {
			t.astride = append(t.astride, f)
		}
		return past
	})
	for _, f := range findings {
		f.Rewind(t.recalledTo)
		for i := range f.Damage {
			// It healed so near the cut that only replay can say on which side.
			if d := &f.Damage[i]; d.Until >= t.upTo && d.Until < t.recalledTo {
				t.unsure = append(t.unsure, unsureDamage{f, d, d.Until})
				d.Mask, d.Until = d.Ever, examine.Never
			}
		}
	}
	return findings
}

// trails reports whether a finding is of a repeat or a check, which is in no cut, that follows
// its side's last event in the range. The bound's own replica says itself where the range ends.
func (t *thread) trails(f *examine.Finding) bool {
	life := t.Lives[f.Side]
	if f.After.Seq == 0 || f.Kind == examine.Skipped || life.Log.Replica == t.in.Until.Replica {
		return false
	}
	end, err := t.End()
	var last history.Pos
	if err == nil {
		last, _, err = life.LastInside(end, f.At[f.Side])
	}
	t.failure = cmp.Or(t.failure, err)
	return err == nil && f.At[f.Side] > last
}

// settleAstride makes sure that findings which reach past the range have left their keys equal at its last cut.
// The sweeper names one pair of a burst, and another may lie inside. So may the event that finds a check's drift.
func (t *thread) settleAstride(through history.Pos) error {
	for i, f := range slices.Backward(t.astride) {
		if f.Rank.Pos > through {
			continue
		}
		t.astride = slices.Delete(t.astride, i, i+1)
		for _, key := range f.Keys {
			values, touched, err := t.KeyAtEnd(t.from, key)
			if err != nil {
				return err
			} else if touched && !equal(values) {
				t.exact = true
				return errPartial
			}
		}
	}
	return nil
}

// unsureDamage is recalled, and healed in a window that may lie before the range's last cut or after it.
type unsureDamage struct {
	of *examine.Finding
	*examine.Damage
	healedIn examine.Clock
}

// settleUnsure finds out whether the unsure damage of some findings had healed by the last cut,
// and reports whether they had any. Where its key alone can't tell, the end must be examined after all.
func (t *thread) settleUnsure(findings []*examine.Finding) (bool, error) {
	i := slices.IndexFunc(t.unsure, func(d unsureDamage) bool { return slices.Contains(findings, d.of) })
	if i < 0 {
		return false, nil
	}
	d := t.unsure[i]
	t.unsure = slices.Delete(t.unsure, i, i+1)
	alone := t.inHand(func(f *examine.Finding) bool {
		return f != d.of && slices.ContainsFunc(f.Damage, func(other examine.Damage) bool { return other.Key == d.Key && other.Until >= t.upTo })
	}) == nil
	inCut := d.of.Kind != examine.Skipped && d.of.After.Seq == 0 // a skipped event or a repeat is in no cut that both sides hold
	if alone && inCut && d.of.Standing == examine.Firm && d.of.Skew == (history.StateHash{}) && len(t.saved.Pages) == len(t.pages) {
		values, touched, err := t.KeyAtEnd(t.from, d.Key)
		if err != nil || !touched {
			return true, err
		}
		if values[0].Status == replay.Sure && values[1].Status == replay.Sure {
			if d.Ever.Agree(values[0].Seen, values[1].Seen) {
				d.Mask, d.Until = 0, d.healedIn
			}
			return true, nil
		}
	}
	t.exact = true
	return true, errPartial
}

// laterPages lists the pages, other than the unhealed ones, that hold findings from where the examination starts or later.
func (t *thread) laterPages() (pages []int) {
	for i, page := range t.saved.Pages {
		if page.Last >= t.upTo && !t.unhealed(page) {
			pages = append(pages, i)
		}
	}
	return pages
}

func (t *thread) noteLaterHurt(findings []*examine.Finding) {
	for i := 0; t.laterHurt != nil && i < len(findings); i++ {
		for _, d := range findings[i].Damage {
			if d.From >= t.upTo {
				t.laterHurt[d.Key] = true
			}
		}
	}
}

// sweptSound reports whether the sweeper has passed a key's records, and found nothing new about that key from here on.
func (t *thread) sweptSound(key string, at [2]history.Pos) bool {
	return t.laterHurt != nil && !t.laterHurt[key] && at[0] <= t.saved.At[0] && at[1] <= t.saved.At[1]
}
