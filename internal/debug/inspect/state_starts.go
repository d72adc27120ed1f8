package inspect

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
)

// A log with no opening restore doesn't say what its replica began with. This file keeps that from passing for a difference or an absence.

var errStored = errors.New("may have begun from a stored state")

// doubtStarts returns the differences that no stored state explains, and a refusal if a start may explain any.
func doubtStarts(a, b *gatherer, found []Difference) (_ []Difference, doubt error) {
	for _, pair := range [][2]*gatherer{{a, b}, {b, a}} {
		keys, err := pair[0].mayHaveBegunWith(pair[1], found)
		if err != nil {
			return nil, err
		} else if len(keys) > 0 {
			found, doubt = slices.DeleteFunc(found, func(d Difference) bool { return keys[d.Key] }), pair[0].refuseStored(keys, pair[1].point.Replica)
		}
	}
	if len(found) == 0 {
		return nil, doubt
	}
	return found, cmp.Or(doubt, a.requireKnownEvents(b), b.requireKnownEvents(a))
}

// restsOnItsStart reports whether the keys that weren't met are absent only if the log began empty.
func (g *gatherer) restsOnItsStart() bool {
	return !g.unsplit && g.stated == nil && g.life.Start == timeline.Born
}

// requireEmptyStart refuses to leave out a key with which another log opens before any event, or this one may have.
func (g *gatherer) requireEmptyStart() error {
	for _, life := range g.point.forest.Lives {
		if !g.restsOnItsStart() || life.Start != timeline.Restored || life.Size > 0 {
			continue
		}
		opening, err := life.Log.At(life.Base)
		if err != nil {
			return err
		}
		keys := map[string]bool{}
		for _, c := range opening.Changes {
			if _, met := g.values[c.Key]; !met && !opening.Whole() && (g.wanted == nil || g.wanted[c.Key]) {
				keys[c.Key] = true
			}
		}
		if err := g.dropAbsent(keys); err != nil {
			return err
		} else if len(keys) > 0 {
			return g.refuseStored(keys, life.Log.Replica)
		}
	}
	return g.requireStoredKeys()
}

// requireStoredKeys refuses to leave out a key that later records, up to the first hash, show to come from no event.
// The replica may have begun with it.
func (g *gatherer) requireStoredKeys() error {
	life := g.point.life
	if !g.restsOnItsStart() || life != g.life || g.point.Pos >= life.End || g.wanted != nil && len(g.values) == len(g.wanted) {
		return nil
	}
	if g.indexRulesOutStoredKeys() {
		return nil
	}
	written := map[string]bool{}
	for e, err := range life.Log.Scan(g.point.Pos+1, life.End) {
		if err != nil {
			return err
		}
		for _, c := range e.Changes {
			if _, met := g.values[c.Key]; met || written[c.Key] || e.Whole() || g.wanted != nil && !g.wanted[c.Key] {
				continue
			} else if e.Kind != history.Event || len(c.Before) > 0 {
				return fmt.Errorf("replica %q %w: its record at position %d finds the key %q, which no event wrote; try --at from there on", g.point.Replica, errStored, e.Pos, c.Key)
			}
			written[strings.Clone(c.Key)] = true
		}
		if e.Kind != history.Event {
			break
		}
	}
	return nil
}

// indexRulesOutStoredKeys reports whether the sweeper has seen each record after the point find what the log had left. That saves reading them.
func (g *gatherer) indexRulesOutStoredKeys() bool {
	p := g.point
	end := &Point{forest: p.forest, life: p.life}
	end.Place = p.life.Place(p.life.End)
	drifts, known := driftsBefore(end, func() *lookup.Ledger {
		if ledger := p.guide.Index(p.life.Log).Ledger(end.Pos); ledger != nil && ledger.Complete != 0 { // or it lists no key that appears
			return ledger
		}
		return nil
	})
	return known && !slices.ContainsFunc(drifts, func(d lookup.Drift) bool { return d.Pos > p.Pos })
}

func (g *gatherer) refuseStored(keys map[string]bool, holder string) error {
	return fmt.Errorf("replica %q %w: none of its records gives the key %[4]q, which %[3]q holds; a check on %[1]q settles it from there on",
		g.point.Replica, errStored, holder, slices.Min(slices.Collect(maps.Keys(keys))))
}

// mayHaveBegunWith returns the keys of some differences that are absent only if the log began empty, and
// that a peer has from no event, or from one that may precede the log.
func (g *gatherer) mayHaveBegunWith(peer *gatherer, found []Difference) (map[string]bool, error) {
	keys := map[string]bool{}
	for _, d := range found {
		if _, met := g.values[d.Key]; !met {
			keys[d.Key] = true
		}
	}
	if len(keys) == 0 || !g.restsOnItsStart() {
		return nil, nil
	}
	stored, err := peer.unwritten(maps.Clone(keys))
	if err != nil {
		return nil, err
	}
	lacked, err := g.life.LackedFirsts()
	if err != nil {
		return nil, err
	}
	unlogged, err := g.point.forest.KeysChangedBy(lacked, g.life)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(keys, func(key string, _ bool) bool { return !stored[key] && !unlogged[key] })
	return keys, g.dropAbsent(keys)
}

// unwritten returns those of some keys that the lineage has from no event, by its first listing. It uses the keys up.
// With no listing, only an event beyond the cut can have shown a key that a peer's records don't.
func (g *gatherer) unwritten(keys map[string]bool) (map[string]bool, error) {
	maps.DeleteFunc(keys, func(key string, _ bool) bool { return g.stated == nil && g.point.Keys[key] == nil })
	stored := map[string]bool{}
	for e, err := range g.point.forest.Between(history.Place{}, g.point.Place) {
		if err != nil || len(keys) == 0 {
			return stored, err
		}
		for _, c := range e.Changes {
			if keys[c.Key] && (e.Kind != history.Event || len(c.Before) > 0) {
				stored[c.Key] = true
			}
			delete(keys, c.Key)
		}
		if e.Kind != history.Event && e.Extra.Listed {
			break
		}
	}
	return stored, nil
}

// dropAbsent removes the keys that the log's next records, up to its first hash, show to have been absent.
func (g *gatherer) dropAbsent(keys map[string]bool) error {
	running, err := g.life.Log.ProgressAt(g.point.Pos)
	if err != nil {
		return err
	}
	for e, err := range g.life.Log.Scan(g.point.Pos+1, g.life.End) {
		if err != nil || len(keys) == 0 {
			return err
		} else if e.Kind != history.Event {
			maps.DeleteFunc(keys, func(key string, _ bool) bool {
				return e.Extra.State == running.State || e.Extra.Listed && e.Change(key) == nil
			})
			break
		}
		for _, c := range e.Changes {
			if len(c.Before) == 0 {
				delete(keys, c.Key)
			}
		}
		running.State = running.State.After(e.Record)
	}
	return nil
}

// mayHaveBegunLate also takes a whole state whose first record changed nothing, since a redelivery hides a late start.
// That explains no difference from a peer that opens with the same state, and so with the same events.
func (g *gatherer) mayHaveBegunLate(peer *gatherer) (bool, error) {
	life := g.point.life
	if life.Attached || !g.unsplit || life.Start != timeline.Born {
		return life.Attached, nil
	}
	first, err := life.Log.At(life.FirstRecord())
	if err != nil || first.Kind != history.Event || first.Changed() {
		return false, err
	}
	other := peer.point.life
	if other.Start != timeline.Born || other.End < other.FirstRecord() {
		return true, nil
	}
	theirs, err := other.Log.At(other.FirstRecord())
	if err != nil || theirs.Kind != history.Event {
		return true, err
	}
	x, y := first.Change(history.WholeKey), theirs.Change(history.WholeKey)
	return x == nil || y == nil || !bytes.Equal(x.Before, y.Before), nil
}

// requireKnownEvents refuses if a log that began in a running room may have begun with an event beyond the cut.
// It can't have if that event changed its state, or follows one of its records with no hole, or if its last check lacks it.
func (g *gatherer) requireKnownEvents(peer *gatherer) error {
	p := g.point
	if late, err := g.mayHaveBegunLate(peer); !late || err != nil {
		return err
	}
	own, err := p.life.Last()
	if err != nil {
		return err
	}
	possible := own.Cut
	if g.stated != nil && len(g.stated.Extra.Cut) > 0 {
		possible, err = history.ReadCut(own.Cut.Origins(), g.stated.Extra.Cut)
	} else {
		for _, life := range p.forest.Lives {
			last, err := life.Last()
			if err != nil {
				return err
			}
			possible = possible.Union(last.Cut)
		}
	}
	if err != nil {
		return err
	}
	suspects, fresh := history.NewCut(own.Cut.Origins()), history.NewCut(own.Cut.Origins())
	for top := range possible.Tops() {
		next := history.Dot{Origin: top.Origin, Seq: p.cut.Top(top.Origin) + 1}
		followsARecord := next.Seq > 1 && own.Cut.Has(history.Dot{Origin: next.Origin, Seq: next.Seq - 1})
		if isHole := own.Cut.Reaches(next) && !own.Cut.Has(next); next.Seq <= top.Seq && (isHole || !followsARecord) {
			suspects.Add(next)
		}
	}
	for e, err := range p.life.RecordsOf(suspects) {
		if err != nil {
			return err
		} else if e.Changed() {
			fresh.Add(e.Dot)
		}
	}
	for next := range suspects.Tops() {
		if !fresh.Has(next) {
			return fmt.Errorf("%w on replica %q, so it may differ only by holding event %s, which lies beyond this cut", ErrLateStart, p.Replica, own.Cut.Origins().ID(next))
		}
	}
	return nil
}
