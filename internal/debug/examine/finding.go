package examine

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// Finding is one split between the two sides of a stretch. It is stored in the
// sweeper's marks, so a change to it needs a new version there.
type Finding struct {
	Kind     Kind
	Standing Standing `json:",omitzero"`
	Side     int      `json:",omitzero"` // the one at fault, where one is
	// ID is the culprit. Drift has none, and holds the event that found it.
	ID history.ID     `json:",omitzero"`
	At [2]history.Pos // where each side applied ID; for a repeat or a check, where that is
	// After is the last new event before a repeat or a check, which places it in the cuts.
	After  history.ID     `json:",omitzero"`
	With   history.ID     `json:",omitzero"` // Order: the other event
	WithAt [2]history.Pos `json:",omitzero"`
	Since  history.Pos    `json:",omitzero"` // Drift: the previous touch. Duplicate: the original.
	Keys   []string
	Rank   Rank
	Clock  Clock // of the window that found it

	// Witness is a state in which the events of an Order don't commute.
	Witness []Witness `json:",omitzero"`
	// Skew is a difference in the whole state's hash, where that is how the split showed.
	Skew history.StateHash `json:",omitzero"`
	// Veiled says that a fault next to an Opening's cut kept some keys from being compared there.
	Veiled bool `json:",omitzero"`

	Damage   []Damage   `json:",omitzero"`
	HealedBy history.ID `json:",omitzero"`
}

// Kind is what a finding found.
type Kind uint8

// Findings of one event rank in this order.
const (
	Opening Kind = iota // the sides already differed where the stretch begins
	Drift
	Content
	Misapplied
	Skipped
	Duplicate
	Order
	Unexplained // the sides differ, and the reducer can't say why
)

// Standing says whether a finding counts.
type Standing uint8

const (
	// Firm findings count.
	Firm Standing = iota
	// Tentative ones count once the sides are seen to differ.
	Tentative
	// Faint ones count only if they last and nothing else is found: a mistake that
	// the other side made too, or a difference that only a constructed cut shows.
	Faint
	// Void ones were merged into another, or came to nothing.
	Void
)

// Rank is a place in one causal order of a stretch's events: side 0's, with any
// parent that it applied late or never moved up before its first descendant.
type Rank struct {
	Pos history.Pos
	Sub uint32 // 0 is just before the events at Pos, and inTurn is the one recorded there
}

const inTurn = math.MaxUint32

// Compare orders ranks.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Pos, other.Pos), cmp.Compare(r.Sub, other.Sub))
}

// Compare orders the findings of one stretch.
func (f *Finding) Compare(other *Finding) int {
	return cmp.Or(f.Rank.Compare(other.Rank), cmp.Compare(f.Kind, other.Kind), cmp.Compare(f.Side, other.Side),
		cmp.Compare(f.At[f.Side], other.At[other.Side]), f.With.Compare(other.With), slices.Compare(f.Keys, other.Keys))
}

// Oldest is the first position on each side that the finding rests on, or history.MaxPos.
func (f *Finding) Oldest() [2]history.Pos {
	oldest := [2]history.Pos{history.MaxPos, history.MaxPos}
	switch f.Kind {
	case Opening:
		oldest[f.Side] = max(f.At[f.Side], 1)
	case Drift:
		oldest[f.Side] = max(f.Since, 1)
	default:
		for side := range oldest {
			oldest[side] = min(cmp.Or(f.At[side], history.MaxPos), cmp.Or(f.WithAt[side], history.MaxPos))
		}
	}
	return oldest
}

// Witness is one key of a state.
type Witness struct {
	Key   string
	Value []byte `json:",omitzero"`
	State []byte `json:",omitzero"` // the whole state, if Value is its hash
}

// Clock numbers the windows of a stretch, in order and from 1.
type Clock uint64

// Never is the Clock of what has not happened.
const Never Clock = math.MaxInt64

// Damage is the part of one key that a finding left different.
type Damage struct {
	Key         string
	Mask, Ever  Mask              // what differs still, and all that ever did
	From, Until Clock             // the windows in which it began and ended
	Share       history.StateHash `json:",omitzero"` // how much of Skew it accounts for
	// Left digests both sides' values as the window LeftAt left them. A key that
	// already differs shows further drift only by no longer being so.
	Left   uint64 `json:",omitzero"`
	LeftAt Clock  `json:",omitzero"`
}

// Share is what the drift of one key, found by an event, did to the state's hash.
func (f *Finding) Share() history.StateHash {
	return history.StateHash{}.Replace(f.Keys[0], f.Witness[0].Value, f.Witness[1].Value)
}

// changed is the fields that such a drift changed.
func (f *Finding) changed() Mask { return Difference(f.Witness[0].Value, f.Witness[1].Value) }

// OwnSkew is Skew as a change to the state of the side at fault. An opening's is side 1's hash less side 0's.
func (f *Finding) OwnSkew() history.StateHash {
	if f.Kind == Opening && f.Side == 0 {
		return history.StateHash{}.Sub(f.Skew)
	}
	return f.Skew
}

// Residue is the part of Skew that no known key accounts for.
func (f *Finding) Residue() history.StateHash {
	residue := f.Skew
	for _, d := range f.Damage {
		residue = residue.Sub(d.Share)
	}
	return residue
}

// Complete reports whether an Opening names every key that the sides began unequal in.
func (f *Finding) Complete() bool { return !f.Veiled && f.Residue() == history.StateHash{} }

// HealedAt is the window in which the last of the damage went, or Never.
func (f *Finding) HealedAt() Clock {
	if f.Standing == Void {
		return f.Clock
	}
	if f.Residue() != (history.StateHash{}) {
		return Never
	}
	at := f.Clock
	for _, d := range f.Damage {
		at = max(at, d.Until)
	}
	return at
}

// Healed reports whether all of the damage has gone.
func (f *Finding) Healed() bool { return f.HealedAt() != Never }

// Rewind forgets what was learned from a window on.
func (f *Finding) Rewind(to Clock) {
	f.Damage = slices.DeleteFunc(f.Damage, func(d Damage) bool { return d.From >= to })
	for i := range f.Damage {
		if d := &f.Damage[i]; d.Until >= to {
			d.Mask, d.Until = d.Ever, Never
		}
		if d := &f.Damage[i]; d.LeftAt >= to {
			d.Left, d.LeftAt = 0, 0
		}
	}
}

// Mask is a set of a value's top-level fields, hashed to bits. It lets two
// splits on one key heal apart: a register can be overwritten while the counter
// beside it stays wrong.
type Mask uint64

const everything = ^Mask(0)

// Agree reports whether two values are equal in the mask's fields.
func (m Mask) Agree(a, b []byte) bool { return Difference(a, b)&m == 0 }

// Difference returns the fields in which two values differ.
func Difference(a, b []byte) Mask {
	if bytes.Equal(a, b) {
		return 0
	}
	if len(a) > 0 && !canon.IsObject(a) || len(b) > 0 && !canon.IsObject(b) {
		return everything
	}
	var sums [64]uint64
	for side, object := range [2][]byte{a, b} {
		for name, value := range canon.Members(object) {
			field := xxh3.Hash(name)
			sums[field%64] += uint64(2*side-1) * xxh3.HashSeed(value, field)
		}
	}
	var mask Mask
	for bit, sum := range sums {
		if sum != 0 {
			mask |= 1 << bit
		}
	}
	return cmp.Or(mask, everything)
}
