package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// A restore at a cut that no other replica held can be compared only with its own replica's past.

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
		other, err := t.opposite(life).First()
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
		// If no later life begins unequal to another, it was overwritten or copied.
		shown, err := in.anyFinding(func(other *thread, g *examine.Finding) bool {
			side := slices.Index(other.logs[:], t.logs[f.Side])
			shows := shareKey(f, g) || sameChange(g.Skew, f.Skew)
			return g.Kind == examine.Opening && g.Standing != examine.Void && side >= 0 && other.turns[side] >= t.turns[f.Side] && shows
		})
		if !shown {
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
	openings, err := l.thread.openings()
	if len(openings) > 0 && openings[0].Complete() && len(l.Keys) > 0 && !shareKey(openings[0], l.Finding) {
		openings = nil // that is another's doing
	}
	if err != nil || len(openings) > 0 && !openings[0].Healed() {
		return err == nil, err
	}
	l.Skew, l.Damage = history.StateHash{}, nil
	if len(openings) > 0 || l.Kind == examine.Drift {
		return true, nil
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
	return wound{life, life.Base + 1, values}.erasedBy(l.thread.Replayer, start, end)
}
