package pass

import (
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/debug/collate"
)

// ledger has the keys on which a flight's leaves have shown all lanes to match, with what they last held then.
// It spares a search back through the log for each key that only some lanes list. It is kept once there is such a one.
type ledger struct {
	through collate.Positions
	values  map[uint64]uint64
}

// mostLedgered bounds a ledger, which then begins anew.
const mostLedgered = 1 << 22

// bearsOutClaims reports whether the keys held what a leaf took them to. It is given the leaves in order.
func (f *flight) bearsOutClaims(leaf *collate.Leaf) bool {
	g := &f.course.ledger
	if g.values == nil && len(leaf.Claims) == 0 {
		return true
	}
	if g.values == nil || g.through != leaf.From || leaf.Listing || len(g.values) > mostLedgered {
		g.values = map[uint64]uint64{}
	}
	if slices.ContainsFunc(leaf.Claims, func(c collate.Claim) bool { return !f.bearsOut(c) }) {
		return false
	}
	g.take(leaf)
	return true
}

func (f *flight) bearsOut(c collate.Claim) bool {
	if value, known := f.course.ledger.values[xxh3.HashString(c.Key)]; known && c.AtMatch {
		return value == c.Hash
	}
	value, err := f.forest.Recall(c.Key, f.lanes[c.Lane].life.Place(c.Pos)) // rounds will meet a failure again
	return err == nil && value.Known && value.Hash == c.Hash
}

func (g *ledger) take(leaf *collate.Leaf) {
	g.through = leaf.To
	for _, t := range leaf.Keys {
		if t.Quiet {
			delete(g.values, t.Key)
		}
	}
	for _, v := range leaf.Equal {
		g.values[v.Key] = v.Hash
	}
	for _, d := range leaf.Damaged {
		delete(g.values, xxh3.HashString(d.Key))
	}
}
