package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// Load is a restore that isn't the state which its source held, or which the others began with.
type Load struct {
	Life *lineage.Life
	// drifts show what it changed. There are none if all the compared lineages have that change.
	drifts  []*Finding
	Changes map[string]*judge.Split // by key, as far as those drifts give keys
	hidden  bool                    // it may have changed other keys too

	// differsFrom has the other replicas' loads that left another state than this one did.
	differsFrom map[*Load]bool
	Standing    standing
}

// loads finds a room's loads. It reads a restore only when asked about it, since a room may have thousands.
type loads struct {
	*findings
	known  []*Load
	byLife map[*lineage.Life]*Load // nil for a life that began just as its source was
}

// findLoads gives each drift the load that it shows, if any.
func (b *blame) findLoads() error {
	x := &loads{findings: b.findings, byLife: map[*lineage.Life]*Load{}}
	b.Loads = x
	for _, found := range b.All {
		if found.Kind == judge.UnequalStart {
			x.addOpenings(found)
		}
		life := b.RestoreThatShows(found)
		if life == nil {
			continue
		}
		if faithful, _, err := b.CompareWithSource(life); err != nil {
			return err
		} else if faithful { // it lists what its source's hash hid
			continue
		}
		if x.byLife[life] == nil {
			x.add(life).hidden = false
		}
		x.byLife[life].take(found)
	}
	for _, found := range b.All {
		if found.Kind != judge.Drift || found.Load != nil || len(found.Keys) == 0 {
			continue
		}
		l, err := x.lastToChange(found.Keys[0], b.Extent.At(found.Blamed), found.Left)
		if err != nil {
			return err
		} else if l != nil {
			l.take(found)
		}
	}
	return nil
}

// addOpenings takes for loads the restores of an unequal start that may have changed the room's snapshot: the outvoted one, or else both.
func (x *loads) addOpenings(start *Finding) {
	for _, at := range start.At {
		root, cleared := x.Extent.At(at), start.Blamed.Replica != "" && at != start.Blamed
		if cleared || root == nil || root.Start != timeline.Restored {
			continue
		}
		l := x.byLife[root]
		if l == nil {
			l = x.add(root)
		}
		if at == start.Blamed {
			start.Load, l.drifts = l, append(l.drifts, start)
		}
	}
}

// lastToChange returns a lineage's last load that may have changed a key since its last record, or nil. Such a restore gave only a hash.
func (x *loads) lastToChange(key string, life *lineage.Life, left history.Place) (*Load, error) {
	for ; life != nil && life != x.Extent.At(left); life = life.Source {
		l, err := x.Of(life)
		if err != nil {
			return nil, err
		}
		if l != nil && (l.hidden || l.Changes[key] != nil) {
			return l, nil
		}
	}
	return nil, nil
}

// Of returns the load with which a life began, or nil.
func (x *loads) Of(life *lineage.Life) (*Load, error) {
	if l, known := x.byLife[life]; known || life.Source == nil || life.Faithful {
		return l, nil
	}
	x.byLife[life] = nil
	_, changed, err := x.CompareWithSource(life)
	if !changed || err != nil {
		return nil, err
	}
	// A running hash misses a drift, so the next faithful snapshot differs from it too.
	sourceDrifted := slices.ContainsFunc(x.All, func(found *Finding) bool {
		return found.Kind == judge.Drift && found.Load == nil && x.Extent.At(found.Blamed) == life.Source && found.Blamed.Pos <= life.From.Pos
	})
	if check, err := x.CheckAtSource(life); err != nil || check == nil && sourceDrifted {
		return nil, err
	}
	return x.add(life), nil
}

func (x *loads) add(life *lineage.Life) *Load {
	l := &Load{Life: life, Changes: map[string]*judge.Split{}, hidden: true, differsFrom: map[*Load]bool{}}
	x.byLife[life], x.known = l, append(x.known, l)
	return l
}

func (l *Load) take(found *Finding) {
	found.Load, l.drifts = l, append(l.drifts, found)
	for _, s := range found.Sightings {
		if len(s.Keys) == 0 {
			l.hidden = true
		} else if l.Changes[s.Keys[0]] == nil {
			l.Changes[s.Keys[0]] = s.Split
		}
	}
}

// ValueLoaded returns what a load's snapshot should have held in a key that it changed.
func (x *loads) ValueLoaded(l *Load, key string) (lineage.Value, error) {
	drift := l.Changes[key]
	restore, err := x.Extent.Entry(l.Life.Begins)
	if err != nil {
		return lineage.Value{}, err
	} else if restore.Extra.Listed && !restore.Whole() {
		return lineage.Value{Hash: lineage.Hash(key, lineage.After(restore, key)) - drift.Change, Known: true}, nil
	}
	earlier, err := x.lastToChange(key, l.Life.Source, drift.Left)
	switch {
	case err != nil || earlier != nil:
		return lineage.Value{}, err
	case drift.Left.Replica == "": // no record had written it
		return lineage.Value{Known: true}, nil
	}
	return x.Extent.Left(key, drift.Left)
}

// overlaps reports whether two loads may have changed one key.
func (l *Load) overlaps(other *Load) bool {
	for key := range l.Changes {
		if other.Changes[key] != nil {
			return true
		}
	}
	return l.hidden || other.hidden
}

// hasFellow reports whether another replica's load may have changed a key of this one's.
func (x *loads) hasFellow(l *Load) bool {
	return slices.ContainsFunc(x.known, func(other *Load) bool { return other.Life.Log != l.Life.Log && l.overlaps(other) })
}
