package judge

import (
	"slices"

	"example.com/splitpoint/history"
)

// A pass may keep from the judge what it has shown to hold nothing new. This is what it must ask and tell a pair then.

// Explains reports whether a key differs, and only by splits with a cause.
// A stretch that has no split, and leaves the same keys unequal, then changes no more than StillDiffers does.
func (p *Pair) Explains(key string) bool {
	return p.Differs(key) && !slices.ContainsFunc(p.on(key), (*Incident).faint)
}

// StillDiffers notes a side's last record of a key in such a stretch.
func (p *Pair) StillDiffers(key string, side int, n uint64, at history.Place) {
	for _, incident := range p.on(key) {
		if n >= incident.Seen[side] {
			incident.Seen[side], incident.By[side] = n, at
		}
	}
}

// Overlooks reports whether unequal own hashes would open no split, anywhere among those of two sides.
// It is given the distances of the running hashes there, less some base.
func (p *Pair) Overlooks(sides [2]Side, base uint64, distances []uint64) bool {
	for owns := range pairOwns(sides) {
		if owns[0].Hash == owns[1].Hash { // it may heal a split, or move the Offset
			return false
		}
	}
	return p.Differs(ownKey) || !slices.Contains(distances, p.Offset-base)
}
