package collate

import (
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// own is the product's own hash, and where its lane stood then.
type own struct {
	size, digest, sum, hash uint64
	pos                     history.Pos
}

// recallOwns gives a lane the own hashes of its last events.
func (l *lane) recallOwns(applied []*timeline.Entry) {
	hasOwn := func(e *timeline.Entry) bool { return e.Extra != nil && e.Extra.OwnHash != "" }
	if !slices.ContainsFunc(applied, hasOwn) {
		return
	}
	o := own{size: l.size, digest: l.digest, sum: l.sum}
	for _, e := range slices.Backward(applied) {
		if hasOwn(e) {
			o.hash, o.pos = xxh3.HashString(e.Extra.OwnHash), e.Pos
			l.owns = append(l.owns, o)
		}
		o.size, o.digest, o.sum = o.size-1, o.digest-digestOf(e.Dot), o.sum-history.StateHash{}.After(e.Record).Lo
	}
	slices.Reverse(l.owns)
}

// restates reports whether an own hash is the one that the lane's last event gave.
func (l *lane) restates(ownHash string) bool {
	last := len(l.owns) - 1
	return last >= 0 && l.owns[last].size == l.size && l.owns[last].hash == xxh3.HashString(ownHash)
}

// compareOwns lists the comparisons that all lanes have gone past, and forgets their hashes.
func (r *Room) compareOwns(leaf *Leaf) {
	least := ^uint64(0)
	for i := range r.lanes {
		least = min(least, r.lanes[i].size-r.lanes[i].holes)
	}
	for i := range r.lanes {
		for j := range i {
			leaf.compareOwns([2]int{j, i}, r.lanes[j].owns, r.lanes[i].owns, least)
		}
	}
	for i := range r.lanes {
		l, passed := &r.lanes[i], 0
		for passed < len(l.owns)-1 && l.owns[passed].size < least {
			passed++
		}
		l.owns = slices.Delete(l.owns, 0, passed)
	}
}

// compareOwns goes through two lanes' own hashes, up to some size of cut.
func (l *Leaf) compareOwns(lanes [2]int, x, y []own, below uint64) {
	first := len(l.Owns)
	for len(x) > 0 && len(y) > 0 && y[0].size < below {
		if x[0].size < y[0].size {
			x = x[1:]
			continue
		}
		if x[0].digest == y[0].digest {
			next := Comparison{[2]Place{{lanes[0], x[0].pos}, {lanes[1], y[0].pos}}, x[0].hash == y[0].hash, x[0].sum - y[0].sum}
			if last := len(l.Owns) - 1; last >= first && l.Owns[last].Equal == next.Equal && l.Owns[last].Distance == next.Distance {
				l.Owns = l.Owns[:last]
			}
			l.Owns = append(l.Owns, next)
		}
		y = y[1:]
	}
}
