package expected

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/format/canon"
)

// Mask hashes one key's values without what lies at a set's paths. If two have the same hash, the set explains their difference.
// The zero value is for a key that no path goes through.
type Mask struct{ trails []trail }

// MaskOf returns a key's.
func (s Set) MaskOf(key string) Mask { return Mask{step(s.trails(), key)} }

// HidesAny reports whether some path goes through the key.
func (m Mask) HidesAny() bool { return len(m.trails) > 0 }

// Hash is zero for a value that is absent, or has nothing else.
func (m Mask) Hash(value []byte) uint64 {
	var space [16]trail // so that few paths need no allocation
	return hashOutside(append(space[:0], m.trails...), value)
}

// hashOutside puts the trails of each part behind its own.
func hashOutside(trails []trail, value []byte) (sum uint64) {
	const ofAnArray = 1
	hashPart := func(name, part []byte) uint64 {
		if hash := hashOutside(appendSteps(trails[len(trails):], trails, string(name)), part); hash != 0 {
			return xxh3.HashSeed(name, hash)
		}
		return 0
	}
	switch hasParts := len(value) > len("{}"); {
	case len(value) == 0 || slices.ContainsFunc(trails, func(t trail) bool { return t.ended }):
	case len(trails) > 0 && hasParts && canon.IsObject(value):
		for name, field := range canon.Members(value) {
			sum += hashPart(name, field)
		}
	case len(trails) > 0 && hasParts && canon.IsArray(value):
		var digits [20]byte
		index := int64(0)
		for item := range canon.Elements(value) {
			sum, index = sum+hashPart(strconv.AppendInt(digits[:0], index, 10), item), index+1
		}
		sum += ofAnArray
	default:
		sum = xxh3.Hash(value)
	}
	return sum
}
