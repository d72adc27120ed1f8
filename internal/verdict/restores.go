package verdict

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/marks"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/timeline"
)

// compared lists the threads on which a life's values can be compared with another's.
func (in *inquiry) compared(life *timeline.Life) []*thread {
	return slices.DeleteFunc(slices.Clone(in.threads), func(t *thread) bool {
		return t.empty || t.from.Adrift || !slices.Contains(t.Lives[:], life)
	})
}

// examineLoneRestores looks at the restores that no thread can judge, since the
// other replicas never held that cut, or never one of the life before.
func (in *inquiry) examineLoneRestores() error {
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
	return nil
}

func (in *inquiry) lone(life *timeline.Life) (bool, error) {
	threads := in.compared(life)
	seen := func(t *thread) bool { return t.Lives[0].Start == timeline.Born || t.Lives[1].Start == timeline.Born }
	if len(in.compared(life.Previous)) > 0 && slices.ContainsFunc(threads, seen) {
		return false, nil
	}
	first, err := life.First()
	if err != nil {
		return false, err
	}
	for _, t := range threads {
		other, err := t.Lives[1-slices.Index(t.Lives[:], life)].First()
		if err != nil || first.Cut.Contains(other.Cut) && len(in.compared(life.Previous)) > 0 {
			return false, err
		}
	}
	return true, nil
}

func (in *inquiry) examineAlone(life *timeline.Life) error {
	threads := in.compared(life)
	i := slices.IndexFunc(in.threads, func(t *thread) bool { return slices.Contains(t.Lives[:], life) })
	if i < 0 {
		return nil // the range ends before any other replica begins
	}
	t := in.threads[i]
	if len(threads) > 0 {
		t = threads[len(threads)-1]
	}
	if first, err := life.First(); err != nil || t.Limit != nil && !t.Limit.Contains(first.Cut) {
		return err
	}
	f, err := t.AgainstOwnPast(slices.Index(t.Lives[:], life))
	if f == nil || err != nil {
		return err
	}
	if f.Kind == examine.Drift {
		known, err := in.anyFinding(func(other *thread, g *examine.Finding) bool {
			return g.Kind == examine.Drift && other.logs[g.Side] == t.logs[f.Side] && g.At[g.Side] == f.At[f.Side]
		})
		if known || err != nil {
			return err
		}
	}
	if len(threads) > 0 {
		if shown, err := (&lead{f, t}).followToStart(); !shown {
			return err
		}
	}
	t.own = append(t.own, f)
	return nil
}

// followToStart heals a lone restore's finding unless the difference that its thread
// begins with lasts. It reports false if the other replica has taken the same change over.
func (l *lead) followToStart() (bool, error) {
	openings, err := l.thread.find(filter{
		page:    func(*thread, marks.Page) bool { return true },
		finding: func(_ *thread, f *examine.Finding) bool { return f.Kind == examine.Opening && f.Standing != examine.Void },
	}, 0)
	if err != nil || len(openings) > 0 && !openings[0].Healed() {
		return err == nil, err
	}
	l.Skew, l.Damage = history.StateHash{}, nil
	if len(openings) > 0 || l.Kind == examine.Drift {
		return len(openings) > 0, nil
	}
	life := l.life()
	restored, err := l.thread.Replayer.StateThrough(life, life.Base)
	if err != nil {
		return false, err
	}
	values := map[string][2]replay.Value{}
	for _, w := range l.Witness {
		values[w.Key] = [2]replay.Value{{Seen: w.Value}, {Seen: restored.State[w.Key]}}
	}
	start, _, _, err := l.thread.Bounds()
	if err != nil {
		return false, err
	}
	end, _, err := life.LastInside(start, life.Base)
	if err != nil {
		return false, err
	}
	return erases(l.thread.Replayer, life.Log.Scan(life.Base+1, end), start, values)
}

// refuseOlderSnapshot refuses to blame a restore whose snapshot may hold a split
// from before retention: one taken back then, or from a life never seen to be sound since.
func (in *inquiry) refuseOlderSnapshot(l *lead) error {
	first, err := l.life().First()
	if err != nil {
		return err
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
		if older || life != l.life() && last.Cut.Contains(first.Cut) && len(in.compared(life)) == 0 {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replica %q differs from its restore at %d on, but the snapshot may owe that to what has expired on %q",
				l.life().Log.Replica, l.life().Base, log.Replica)}
		}
	}
	return nil
}

// inherited reports whether a lead is a restore that only shows damage done
// earlier, to the restored replica or to the one that it is compared with.
func (in *inquiry) inherited(l *lead) (bool, error) {
	// A fault next to a restore's cut hides the values there, so its damage first shows as unexplained.
	if l.Kind == examine.Unexplained && slices.ContainsFunc(l.thread.Lives[:], func(life *timeline.Life) bool { return life.Start == timeline.Restored }) {
		start, _, _, err := l.thread.Bounds()
		if err != nil {
			return false, err
		}
		return in.anyFinding(func(t *thread, f *examine.Finding) bool {
			return f.Standing == examine.Firm && f.Kind != examine.Unexplained && shareKey(f, l.Finding) && f.ID.Seq > 0 && start.Has(start.Origins().Dot(f.ID))
		})
	}
	if l.Kind != examine.Opening {
		return in.onlyTrace(l)
	}
	if drifted, err := in.driftedSince(l); drifted || err != nil {
		return drifted, err
	}
	if copied, err := in.copied(l); copied || err != nil {
		return copied, err
	}
	other := l.thread.logs[1-l.Side]
	start, _, _, err := l.thread.Bounds()
	if err != nil {
		return false, err
	}
	for _, t := range in.threads {
		if t == l.thread || !slices.Contains(t.logs[:], other) {
			continue
		}
		found, err := t.find(filter{
			page: func(*thread, marks.Page) bool { return true },
			finding: func(t *thread, f *examine.Finding) bool {
				blamed := t.logs == l.thread.logs || t.logs[f.Side] == other || f.Kind == examine.Order || f.Kind == examine.Content
				// Two restores of one replica would each excuse the other.
				later := f.Kind == examine.Opening && t.logs[f.Side] == l.thread.logs[l.Side] && t.turns[f.Side] > l.thread.turns[l.Side]
				return f.Standing == examine.Firm && blamed && !later && (shareKey(f, l.Finding) || !f.Healed()) && t.Lives[f.Side] != l.life()
			},
		}, 0)
		if err != nil {
			return false, err
		}
		if len(found) > 0 {
			// A replica that lags may meet an event of the snapshot long after the restore.
			if id := found[0].ID; id.Seq > 0 && found[0].After.Seq == 0 && start.Has(start.Origins().Dot(id)) {
				return true, nil
			}
			if side := found[0].Side; t.logs[side] == l.thread.logs[l.Side] && t.turns[side] < l.thread.turns[l.Side] {
				return true, nil
			}
			if order, err := in.compare(&lead{found[0], t}, l); order < 0 || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// copied reports whether a restore took its difference from a life in which that is judged:
// one whose check shows the same change, or that had the restore's very hash while it was compared.
func (in *inquiry) copied(l *lead) (bool, error) {
	life, other := l.life(), l.thread.Lives[1-l.Side]
	drifted, err := in.anyFinding(func(t *thread, f *examine.Finding) bool {
		return f.Kind == examine.Drift && f.Standing == examine.Firm && t.Lives[f.Side].Log != life.Log && l.Skew != (history.StateHash{}) &&
			(f.Skew == l.OwnSkew() || f.Skew == (history.StateHash{}) && len(f.Witness) == 2 && f.Share() == l.OwnSkew())
	})
	if drifted || err != nil || !l.Healed() {
		return drifted, err
	}
	first, err := life.First()
	if err != nil {
		return false, err
	}
	for _, t := range in.compared(other) {
		source := t.Lives[1-slices.Index(t.Lives[:], other)]
		start, _, _, err := t.Bounds()
		if err != nil {
			return false, err
		}
		if start.Contains(first.Cut) || !first.Cut.Contains(start) {
			continue
		}
		if same, err := in.replayer.Had(source, first); same || err != nil {
			return same, err
		}
	}
	return false, nil
}

// onlyTrace reports whether a lead is a check that saw no more than what a known
// drift left in the running hash, which goes by the values that events found.
func (in *inquiry) onlyTrace(l *lead) (bool, error) {
	if l.Kind != examine.Drift || l.Skew == (history.StateHash{}) || len(l.Damage) > 0 {
		return false, nil
	}
	return in.anyFinding(func(t *thread, f *examine.Finding) bool {
		return f.Kind == examine.Drift && f.Standing == examine.Firm && t.Lives[f.Side] == l.life() && f.At[f.Side] < l.At[l.Side] &&
			f.Skew == (history.StateHash{}) && f.Share() == l.Skew
	})
}

// driftedSince reports whether a difference that was put down to a restore for
// want of an earlier touch is a drift that another pair of lives could place.
func (in *inquiry) driftedSince(l *lead) (bool, error) {
	if l.Skew != (history.StateHash{}) {
		return false, nil
	}
	return in.anyFinding(func(t *thread, f *examine.Finding) bool {
		return f.Kind == examine.Drift && f.Standing == examine.Firm && slices.Contains(l.thread.Lives[:], t.Lives[f.Side]) && shareKey(f, l.Finding)
	})
}
