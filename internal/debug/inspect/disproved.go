package inspect

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// A check that gives only a hash can show that a key has drifted, and not which. Until an
// event finds that key, any value from before the check may be the one that no longer holds.

func hashOnly(e *timeline.Entry) bool {
	return e.Kind != history.Event && !e.Extra.Listed && !e.Whole()
}

// lastDoubter returns the last of some records of the life that is a check, and states another hash than the running one.
func (g *gatherer) lastDoubter(entries []*timeline.Entry) (doubter *timeline.Entry, _ error) {
	entries = entries[max(g.life.Base+1, entries[0].Pos)-entries[0].Pos:]
	if g.unsplit || g.doubter.Pos != 0 || !slices.ContainsFunc(entries, hashOnly) {
		return nil, nil
	}
	before, err := g.life.Log.ProgressAt(entries[0].Pos - 1)
	if err != nil {
		return nil, err
	}
	running := before.State
	for _, e := range entries {
		if hashOnly(e) && e.Extra.State != running {
			doubter = e
		}
		running = running.After(e.Record)
	}
	return doubter, nil
}

// settleDoubt withholds the values from before a check that has doubted them, unless the records account for its hash.
func (g *gatherer) settleDoubt() error {
	if g.doubter.Pos == 0 {
		return nil
	}
	explained := g.wanted == nil && g.point.Sure && g.sum == g.point.Hash || g.wanted != nil && len(g.values)-len(g.doubted) == len(g.wanted)
	explained = explained || accountFor(g.point) != nil
	if !explained {
		var err error
		if explained, err = g.explainsChecks(); err != nil {
			return err
		}
	}
	if g.disproved = !explained; explained {
		g.doubter = history.Place{}
	}
	return nil
}

// provenByPeer reports whether the differences that two replicas' records give add up to that of their hashes.
// Then they hold, whatever a check has doubted: the peer has the value from before a drift that an event has found.
func provenByPeer(a, b *gatherer, progress func(done, total int64)) (bool, error) {
	for _, g := range []*gatherer{a, b} {
		if !g.point.Sure {
			return false, nil
		} else if g.disproved { // a constructed hash may leave the check out
			if recorded, err := g.point.life.Log.ProgressAt(g.point.Pos); err != nil || recorded.State != g.point.Hash || len(g.point.Keys) > 0 {
				return false, err
			}
		}
	}
	if a.wanted != nil {
		var err error
		a, b, err = newGatherers(a.point, b.point, nil)
		if err == nil {
			err = finishBoth(a, b, progress)
		}
		if err != nil {
			return false, err
		}
	}
	x, y := *a, *b
	x.disproved, y.disproved = false, false
	return addUp(&x, &y), nil
}

// explainsChecks reads the lineage again, and reports whether events have found all that its checks' hashes show to have changed.
func (g *gatherer) explainsChecks() (bool, error) {
	forest, root := g.point.forest, g.point.life.Root()
	first, err := root.First()
	if err != nil {
		return false, err
	}
	state, running, gauged := forest.Beginning(g.point.Place), first.State, !first.Blind && !root.Attached
	// Hidden is what the checks have stated beyond the records, and found what events have found changed since the last.
	var hidden, found uint64
	explained := true
	for e, err := range forest.Between(history.Place{}, g.point.Place) {
		if err != nil {
			return false, err
		}
		state.Take(e, func(_ string, left, now uint64) {
			found += now - left
			explained = explained || hidden == found || hidden == now-left
		})
		if e.Kind != history.Event {
			if hidden += e.Extra.State.Lo - running.Lo - found; !gauged || !hashOnly(e) {
				hidden = 0
			}
			found, gauged, explained = 0, true, hidden == 0
		}
		running = running.After(e.Record)
	}
	return explained, nil
}
