package inspect

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// DifferenceKind says what the records of a row show.
type DifferenceKind string

// The kinds of differences.
const (
	// Drifted is a record with KeyCell.DriftedFrom.
	Drifted DifferenceKind = "drift"
	// Repeated is a repeat that changed the key.
	Repeated DifferenceKind = "repeat"
	// Parted is two replicas with different values, after the same events from equal values or from one cut.
	Parted DifferenceKind = "values"
	// Omitted is an event that changed the key, and that a log ends without though it has what follows.
	Omitted DifferenceKind = "lacked"
)

// KeyDifference is a difference in one key that a replica's being behind doesn't explain. It is no
// verdict: its cause may lie in another key, and a split may show in no such way.
type KeyDifference struct {
	Kind     DifferenceKind `json:"kind"`
	Replicas []string       `json:"replicas"`
}

// keyComparer follows the rows to their first difference.
type keyComparer struct {
	sides     []*keySide
	byReplica map[string]*keySide
	found     bool
}

// keySide is where a replica stands after the rows so far.
type keySide struct {
	replica string
	value   []byte
	// trail sums a starting point and the events since, in any order, so sides with one trail should have one value.
	// Sides that are equal in a row take the same trail, which lets logs be compared wherever they began. Zero is unknown.
	trail history.StateHash
	holes func() (*history.Cut, error)
}

func newKeyComparer(listings []*Listing) *keyComparer {
	k := &keyComparer{byReplica: map[string]*keySide{}}
	forest := wait.Once(func() (*lineage.Forest, error) { return lineage.Trace(listings[0].log.Room) })
	for _, l := range listings {
		side := &keySide{replica: l.log.Replica, holes: wait.Once(func() (*history.Cut, error) { return finalHoles(l.log, forest) })}
		k.sides, k.byReplica[side.replica] = append(k.sides, side), side
	}
	return k
}

// mark takes the next row, and sets its First if it has the first difference.
func (k *keyComparer) mark(row *KeyRow) (err error) {
	if !k.found {
		row.First, err = k.compare(row)
		k.found = row.First != nil
	}
	return err
}

func (k *keyComparer) compare(row *KeyRow) (*KeyDifference, error) {
	for _, cell := range row.Cells {
		if cell.DriftedFrom != nil {
			return &KeyDifference{Drifted, []string{cell.Replica}}, nil
		}
		if row.Kind == RepeatRow && !bytes.Equal(cell.Before, cell.After) {
			return &KeyDifference{Repeated, []string{cell.Replica}}, nil
		}
	}
	if row.Kind == EventRow {
		for _, cell := range row.Cells {
			k.byReplica[cell.Replica].find(cell.Before)
		}
		k.joinEqual(row)
		if omitted, err := k.omission(row); omitted != nil || err != nil {
			return omitted, err
		}
	}
	for _, cell := range row.Cells {
		k.byReplica[cell.Replica].pass(cell)
	}
	for _, cell := range row.Cells {
		side := k.byReplica[cell.Replica]
		for _, other := range k.sides {
			if side.isLevelWith(other) && !bytes.Equal(side.value, other.value) {
				return &KeyDifference{Parted, []string{min(side.replica, other.replica), max(side.replica, other.replica)}}, nil
			}
		}
	}
	k.joinEqual(row)
	return nil, nil
}

// joinEqual gives one trail to those of a row's sides that hold one value.
func (k *keyComparer) joinEqual(row *KeyRow) {
	for i, cell := range row.Cells {
		side := k.byReplica[cell.Replica]
		for _, earlier := range row.Cells[:i] {
			other := k.byReplica[earlier.Replica]
			if side.isKnown() && other.isKnown() && bytes.Equal(side.value, other.value) {
				side.trail = other.trail
				break
			}
		}
	}
}

// omission looks for a side that stood where a row's event changed the key, and never applies it.
func (k *keyComparer) omission(row *KeyRow) (*KeyDifference, error) {
	for _, side := range k.sides {
		isOwn := func(c *KeyCell) bool { return c.Replica == side.replica }
		leavesBehind := func(c *KeyCell) bool {
			return side.isLevelWith(k.byReplica[c.Replica]) && !bytes.Equal(c.Before, c.After)
		}
		if slices.ContainsFunc(row.Cells, isOwn) || !slices.ContainsFunc(row.Cells, leavesBehind) {
			continue
		}
		holes, err := side.holes()
		if err != nil {
			return nil, err
		}
		if holes != nil && holes.Has(holes.Origins().Dot(row.ID)) {
			return &KeyDifference{Omitted, []string{side.replica}}, nil
		}
	}
	return nil, nil
}

func (s *keySide) isKnown() bool { return s.trail != history.StateHash{} }

func (s *keySide) isLevelWith(other *keySide) bool { return s.isKnown() && s.trail == other.trail }

// find takes the value that a record found. One that the side wasn't known to hold starts a trail.
func (s *keySide) find(value []byte) {
	if !s.isKnown() || !bytes.Equal(s.value, value) {
		s.value, s.trail = value, history.KeyHash("value", value).Add(history.StateHash{Lo: 1}) // an absent key hashes to zero
	}
}

func (s *keySide) pass(cell *KeyCell) {
	mayBeRepeat := cell.kind == EventRow && cell.gapped && bytes.Equal(cell.Before, cell.After)
	if cell.kind == MissingRow || cell.kind == RestoreRow || mayBeRepeat {
		s.trail = history.StateHash{}
	}
	switch {
	case !cell.Known:
	case cell.kind == EventRow && !mayBeRepeat:
		s.value, s.trail = cell.After, s.trail.Add(history.KeyHash("event", []byte(cell.id.String())))
	case cell.cut != history.StateHash{}:
		s.value, s.trail = cell.After, cell.cut
	default:
		s.find(cell.After)
	}
}

// finalHoles returns the events that a log has heard of by its end, and hasn't applied.
// It is nil if there are none, or if they may lie in a gap or before the log began.
func finalHoles(log *timeline.Log, trace func() (*lineage.Forest, error)) (*history.Cut, error) {
	lives := log.Lives(log.End)
	if len(lives) == 0 || lives[len(lives)-1].FollowsGap() {
		return nil, nil
	}
	last, err := lives[len(lives)-1].Last()
	if err != nil || !last.Cut.HasHoles() {
		return nil, err
	}
	forest, err := trace()
	if err != nil {
		return nil, err
	}
	life := forest.At(history.Place{Replica: log.Replica, Pos: last.Pos})
	if life == nil {
		return nil, nil
	}
	if err := forest.ProbeStart(life.Root()); err != nil || life.Root().Attached {
		return nil, err
	}
	return last.Cut.Filled().Without(last.Cut), nil
}
