package protocol

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// A run's tag says how it rounds numbers. Releases up to v0.5 gave only odd tags or none, and they
// keep any other as it is, in spools and in claims. So an even one marks today's rule with no new format.

// NewTag makes some random bits the tag of a run that rounds as given, or as any earlier release.
func NewTag(random uint64, rounding canon.Rounding) uint64 {
	if rounding != canon.Printed {
		return random | 1
	}
	return max(random&^1, 2)
}

// RoundingOf returns how a run has rounded numbers.
func RoundingOf(epoch, tag uint64) canon.Rounding {
	switch {
	case history.RoundedIn(epoch):
		return canon.All
	case tag == 0 || tag%2 == 1:
		return canon.Short
	}
	return canon.Printed
}
