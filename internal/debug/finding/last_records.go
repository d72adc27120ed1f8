package finding

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file is the last test of "agree", and of "all has healed": the replicas' own last records
// must not differ. It replays nothing, and uses nothing of packages judge and pass. It is a net
// under those, and can't see a difference that healed, or one on a key that has long been idle.

// lastWords is what a lineage's last records say of the events that it shares with another.
type lastWords struct {
	at      *timeline.Entry            // its last record at just those events, if it passed through them
	writers map[string]*timeline.Entry // each key's last record; nil where another event has touched it
	tied    bool                       // some event lists several keys
}

// LastDifference says in what two lineages end unequal, or nothing.
func (f *findings) LastDifference(x, y *facts.End) (string, error) {
	heard := [2]*history.Cut{x.Cut.Filled(), y.Cut.Filled()}
	common := heard[0].Intersect(heard[1])
	if f.Extent.Until != nil {
		common = common.Intersect(f.Extent.Until)
	}
	for _, e := range []*facts.End{x, y} {
		arrived, err := f.ArrivedFor(e)
		if err != nil {
			return "", err
		}
		if len(f.SealedHoles) > 0 {
			if sealed, err := f.GoesOnIn(e, source.Sealed); err != nil {
				return "", err
			} else if len(sealed) > 0 {
				arrived = e.Cut.Filled().Without(e.Cut)
			}
		}
		common = common.Without(arrived)
		mayGoOn := f.EndsEarly() || !f.StaysAt(e)
		if mayGoOn && e.Cut.HasHoles() {
			late, err := f.Sequel().Applies(e.Life, e.Cut.Filled().Without(e.Cut))
			if err != nil {
				return "", err
			}
			common = common.Without(late)
		}
	}
	// A late log may have had any event that the other has only heard of.
	if x.Life.Root().Attached {
		common = common.Union(heard[1].Without(y.Cut).Without(heard[0]))
	}
	if y.Life.Root().Attached {
		common = common.Union(heard[0].Without(x.Cut).Without(heard[1]))
	}
	ours, err := readLastWords(x, common)
	if err != nil {
		return "", err
	}
	theirs, err := readLastWords(y, common)
	if err != nil {
		return "", err
	}
	level := common.Contains(heard[0]) && common.Contains(heard[1])
	// With other events, one that lists several keys may have done otherwise.
	untied := !ours.tied && !theirs.tied
	keysCompare := level || untied
	for _, key := range slices.Sorted(maps.Keys(ours.writers)) {
		a, b := ours.writers[key], theirs.writers[key]
		if keysCompare && a != nil && b != nil && !facts.SameValue(a, b, key) {
			return fmt.Sprintf("on key %q", key), nil
		}
	}
	a, b := ours.at, theirs.at
	what := ""
	eventsMayDiffer := !level || x.Life.Root().Attached || y.Life.Root().Attached
	switch {
	case !level && len(f.All) > 0: // one may have stopped before a split healed
	case a == nil || b == nil || a.Extra == nil || b.Extra == nil:
	case eventsMayDiffer && (f.skips(x, y, common) || f.skips(y, x, common)):
	case a.Extra.OwnHash != "" && b.Extra.OwnHash != "" && a.Extra.OwnHash != b.Extra.OwnHash:
		what = "in the product's own hash"
	case statedHashesDiffer(a, b):
		what = "in the hash of the state"
	}
	for i, at := range []*timeline.Entry{a, b} {
		if what == "" {
			break
		}
		// A restore's cut may have claimed a parent that came only after that record.
		e := [2]*facts.End{x, y}[i]
		if holes, err := f.Sequel().Holes(e.Life, at.Pos); err != nil || holes.Intersect(e.Cut).Intersect(common).Size() > 0 {
			return "", err
		}
		// A drift that a later record shows may have come at these very events.
		if shown, err := f.DriftAcross(e.Life.Place(at.Pos)); shown != nil || err != nil {
			return "", err
		}
	}
	return what, nil
}

// skips reports whether a lineage has gone on without one of some events that another has, which a hash may count.
// What a log with no opening restore lacks of an origin's first events came before it. So may what it lacks
// after a repeat of one of those, and with no split found, nothing else says that it doesn't.
func (f *findings) skips(e, other *facts.End, events *history.Cut) bool {
	before := history.NewCut(events.Origins())
	for first, last := range e.Cut.Holes() {
		if e.Life.Root().Attached && (first.Seq == 1 || len(f.All) == 0) {
			before.AddThrough(history.Dot{Origin: first.Origin, Seq: last})
		}
	}
	return !e.Cut.Union(before).Contains(other.Cut.Intersect(events))
}

// readLastWords reads a lineage's last life from its last checkpoint short of some events.
func readLastWords(e *facts.End, common *history.Cut) (w lastWords, _ error) {
	from, err := e.Life.Seek(min(e.Pos, e.Life.Base+history.Pos(common.Size()-min(common.Size(), e.Life.Size))), func(c *history.Cut) bool {
		return !common.Contains(c) || c.Contains(e.Cut.Intersect(common))
	})
	if err != nil || !common.Contains(from.Cut) {
		return w, err
	}
	applied, lacking, beyond := from.Cut.Clone(), e.Cut.Intersect(common).CountOutside(from.Cut), false
	through := min(e.Pos, from.Pos+history.Pos(facts.LastRecords+from.Spacing(history.DefaultInterval)))
	if lacking == 0 && from.Pos == e.Life.Base && e.Life.Start == timeline.Restored {
		if w.at, err = e.Life.Log.At(from.Pos); err != nil {
			return w, err
		}
	}
	w.writers = map[string]*timeline.Entry{}
	foreign := map[string]bool{}
	for r, err := range e.Life.Log.Scan(from.Pos+1, through) {
		if err != nil {
			return w, err
		}
		if r.Kind != history.Event {
			clear(w.writers) // it may show a drift
		} else {
			first, shared := applied.Add(r.Dot), common.Has(r.Dot)
			beyond = beyond || !shared
			if first && shared {
				lacking--
			}
			for _, c := range r.Changes {
				// A repeat that does nothing may show a drift too.
				foreign[c.Key] = foreign[c.Key] || !shared
				idleRepeat := !first && bytes.Equal(c.Before, c.After)
				if foreign[c.Key] || idleRepeat {
					delete(w.writers, c.Key)
				} else {
					w.writers[c.Key] = r
				}
			}
			w.tied = w.tied || len(r.Changes) > 1
		}
		if lacking == 0 && !beyond {
			w.at = r
		}
	}
	if through < e.Pos {
		w.writers = nil
		if !beyond {
			w.at = nil
		}
	}
	return w, nil
}

// statedHashesDiffer reports whether two records give their states' hashes in one form, and those differ.
func statedHashesDiffer(a, b *timeline.Entry) bool {
	switch {
	case a.Whole() != b.Whole():
		return false
	case a.Whole():
		return len(a.Changes) > 0 && len(b.Changes) > 0 && !facts.SameValue(a, b, history.WholeKey)
	case a.Kind == history.Event || b.Kind == history.Event:
		return false
	}
	return a.Rounding == b.Rounding && a.Extra.State != b.Extra.State
}

// HashMayHideAChange reports whether a lineage has stated a hash since some record, and its records don't account for that hash.
func (f *findings) HashMayHideAChange(since history.Place, e *facts.End) bool {
	follows := func(at history.Place) bool { return f.LeadsTo(since, at) && e.Life.Through(e.Pos, at) }
	byAHash := func(change *Finding) bool { return len(change.Keys) == 0 && follows(change.Shown()) }
	return slices.ContainsFunc(f.Gauges, follows) || slices.ContainsFunc(slices.Concat(f.Hidden, f.Older), byAHash)
}

// LastOwnHash returns the product's own hash in a lineage's last record. It is empty if that gives none, or can't be read.
func (f *findings) LastOwnHash(e *facts.End) string {
	if last, _ := f.Retained(e.Place()); last != nil && last.Extra != nil {
		return last.Extra.OwnHash
	}
	return ""
}
