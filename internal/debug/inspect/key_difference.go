package inspect

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// A key's first difference is no verdict. It uses no reducer, so an event that also reads other keys may be
// marked in a healthy room. A split can go unmarked if it spans the start of the range, a gap or a restore,
// if the replicas never catch up with each other, or if a key drifted before its first record.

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
	// Altered is an event that has two payloads, and left two values.
	Altered DifferenceKind = "content"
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
	fresh bool // the trail has only just begun, and is joined to no other

	restoredCut history.StateHash // of the last restore that gave the key, or zero
	restored    xxh3.Uint128      // the value that it gave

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
		if row.Kind == RepeatRow && cell.changes() {
			return &KeyDifference{Repeated, []string{cell.Replica}}, nil
		}
	}
	if row.Kind == EventRow {
		if parted := unequalOutcomes(row); parted != nil {
			return parted, nil
		}
		for _, cell := range row.Cells {
			k.byReplica[cell.Replica].find(cell.Before)
		}
		k.joinEqual(row)
		k.joinFresh(row)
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
			if side.contradicts(other) {
				return differenceOf(Parted, side.replica, other.replica), nil
			}
		}
	}
	k.joinEqual(row)
	return nil, nil
}

// joinEqual gives one trail to those of a row's sides that hold one value. It leaves out
// a side that is behind, since an overwrite can make that equal before it has the same events.
func (k *keyComparer) joinEqual(row *KeyRow) {
	var sides []*keySide
	for _, cell := range row.Cells {
		if side := k.byReplica[cell.Replica]; side.isKnown() && !cell.behind {
			sides = append(sides, side)
		}
	}
	for i, side := range sides {
		for _, other := range sides[:i] {
			if bytes.Equal(side.value, other.value) {
				side.trail = other.trail
				break
			}
		}
	}
}

// joinFresh has a side that is about to begin take the trail of one that holds its value, since it may begin with another event.
func (k *keyComparer) joinFresh(row *KeyRow) {
	leader := k.byReplica[row.Cells[0].Replica]
	for _, side := range k.sides {
		if side.fresh && !row.Cells[0].behind && bytes.Equal(side.value, leader.value) {
			side.trail, side.fresh = leader.trail, false
		}
	}
}

// outcome is what is remembered of an event's record, to compare with other logs' records of it.
type outcome struct {
	replica                string
	payload, before, after xxh3.Uint128
	mayBeRepeat            bool // it changed nothing, and a gap may hide its first application
}

// unequalOutcomes looks for two records of a row's event that left two values, from one value or from two payloads.
func unequalOutcomes(row *KeyRow) *KeyDifference {
	for i, cell := range row.Cells {
		if found := cell.outcome.contrast(cell.earlier); found != nil {
			return found
		}
		for _, other := range row.Cells[:i] {
			if found := cell.outcome.contrast(other.outcome); found != nil {
				return found
			}
		}
	}
	return nil
}

func (o *outcome) contrast(other *outcome) *KeyDifference {
	switch {
	case other == nil || o.after == other.after:
		return nil
	case o.payload != other.payload:
		return differenceOf(Altered, o.replica, other.replica)
	case o.before == other.before && !o.mayBeRepeat && !other.mayBeRepeat:
		return differenceOf(Parted, o.replica, other.replica)
	default:
		return nil
	}
}

func differenceOf(kind DifferenceKind, x, y string) *KeyDifference {
	return &KeyDifference{kind, []string{min(x, y), max(x, y)}}
}

// omission looks for a log that ends with a hole for a row's event, if that changed the key.
func (k *keyComparer) omission(row *KeyRow) (*KeyDifference, error) {
	if !slices.ContainsFunc(row.Cells, (*KeyCell).changes) {
		return nil, nil
	}
	for _, side := range k.sides {
		if slices.ContainsFunc(row.Cells, func(c *KeyCell) bool { return c.Replica == side.replica }) {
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

// contradicts reports whether two sides have two values for one trail, or last restored two for one cut.
func (s *keySide) contradicts(other *keySide) bool {
	if s.isKnown() && s.trail == other.trail && !bytes.Equal(s.value, other.value) {
		return true
	}
	return s.restoredCut != history.StateHash{} && s.restoredCut == other.restoredCut && s.restored != other.restored
}

// find takes the value that a record found. One that the side wasn't known to hold starts a trail.
func (s *keySide) find(value []byte) {
	if !s.isKnown() || !bytes.Equal(s.value, value) {
		s.value, s.trail = value, history.KeyHash("value", value).Add(history.StateHash{Lo: 1}) // an absent key hashes to zero
		s.fresh = true
	}
}

func (s *keySide) pass(cell *KeyCell) {
	switch {
	case cell.kind == EventRow && !cell.outcome.mayBeRepeat:
		s.value, s.fresh = cell.After, false
		s.trail = s.trail.Add(history.KeyHash("event", []byte(cell.id.String())))
	case cell.kind != CheckRow && cell.kind != RepeatRow:
		s.trail, s.fresh = history.StateHash{}, false
	}
	if cell.Known {
		s.find(cell.After)
	}
	if cell.Known && cell.kind == RestoreRow {
		s.restoredCut, s.restored = cell.cut, xxh3.Hash128(cell.After)
	}
}

// finalHoles returns the events that a log has heard of by its end, and hasn't applied.
// It is nil if there are none, or if they may lie in a gap or before the log began.
func finalHoles(log *timeline.Log, trace func() (*lineage.Forest, error)) (*history.Cut, error) {
	lives := log.Lives(log.End)
	if len(lives) == 0 || lives[len(lives)-1].FollowsGap() || len(scope.Tears(log.Log, lives[len(lives)-1].Base, log.End)) > 0 {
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
