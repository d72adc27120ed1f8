package truth

import (
	"slices"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// A migration is a drift that every loader is meant to make. It lasts only while a replica in use
// has yet to make it, and the snapshot takes no side between two loaders that both changed a key.

// changedOnLoad returns the restore in which a lineage changed a key of its snapshot, or nil.
func (l *lineage) changedOnLoad(key string) *sim.Moment {
	for _, s := range l.steps {
		if s.Moment != nil && isRestore(s.Moment) && slices.Contains(s.Wrong, key) {
			return s.Moment
		}
	}
	return nil
}

// changedByTwoLoaders reports whether a drift came with a load, and another load changed that key too.
func (h *hearing) changedByTwoLoaders(f *fault) bool {
	return isRestore(f.planted) && slices.ContainsFunc(h.compared, func(l *lineage) bool {
		other := l.changedOnLoad(f.keys[0])
		return other != nil && other != f.planted
	})
}

// followsAChangedLoad reports whether a drift may be part of a load that changed its snapshot and gave only a hash: no record between gives its key.
func (f *fault) followsAChangedLoad() bool {
	for _, s := range slices.Backward(f.lineage.steps[:f.step]) {
		switch {
		case s.Moment == nil || s.Record == nil:
		case s.Record.Change(f.keys[0]) != nil:
			return false
		case isRestore(s.Moment) && s.Fault != "":
			return !s.Record.Extra.Listed
		}
	}
	return false
}

// changedOnLoadAtAnotherCut reports whether a drift came with a load, and another lineage's like it at other events. They differed in between.
func (h *hearing) changedOnLoadAtAnotherCut(f *fault, other *lineage) bool {
	theirs := other.changedOnLoad(f.keys[0])
	return isRestore(f.planted) && theirs != nil && !h.cut(theirs).equal(h.cut(f.planted))
}

// namesAnotherDrift reports whether a culprit also has the key of a second drift, which the same restore shows and which hasn't healed.
func (h *hearing) namesAnotherDrift(c *report.Culprit, migration *fault) bool {
	return slices.ContainsFunc(migration.lineage.faults, func(f *fault) bool {
		another := f.kind == report.Drift && f.shown == migration.shown && !f.planted.Migrates
		return another && slices.Contains(c.Keys, f.keys[0]) && !h.healed(f)
	})
}

// checkMigration rejects a report whose last word is a sound loader, though all that are in use have migrated.
func (h *hearing) checkMigration(c *report.Culprit, s split) *Mistake {
	if s.fault == nil || !s.fault.planted.Migrates || c.Healed != report.Unhealed || !h.seesAll() {
		return nil
	}
	if h.namesAnotherDrift(c, s.fault) {
		return nil
	}
	inUse, odd := 0, false
	for _, l := range h.compared {
		if !h.mayUse(l) {
			continue
		}
		load := l.changedOnLoad(s.fault.keys[0])
		if load == nil {
			return nil
		}
		if load.Migrates && slices.ContainsFunc(h.compared, func(other *lineage) bool { return h.mayUse(other) && !other.counted.covers(h.cut(load)) }) {
			return nil // no match follows this load
		}
		inUse, odd = inUse+1, odd || !load.Migrates
	}
	switch {
	case inUse < 2 || h.withHeirs() != nil:
		return nil
	case !odd:
		return mistake("not healed, though all have migrated", "%s", h.describe(s))
	case c.Replica != "":
		return mistake("a sound loader is named for an odd one", "%s", h.describe(s))
	}
	return nil
}
