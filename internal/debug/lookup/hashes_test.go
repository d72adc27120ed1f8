package lookup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

func TestHashesAreSortedAndFoundHoweverTheyAreSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for n := range 200 {
		bunching := random.IntN(64) * random.IntN(2)
		anyKey := func() Term { return Term(random.Uint64() >> bunching) }
		keys, vs := make([]Term, n), make(values, n)
		for i := range keys {
			keys[i] = anyKey()
			vs[i].key = keys[i]
		}
		slices.Sort(keys)
		sortHashes(vs, func(v *value) uint64 { return uint64(v.key) })
		expect.Equal(t, "whether they are sorted", slices.EqualFunc(vs, keys, func(v value, key Term) bool { return v.key == key }), true)
		for _, key := range append(keys, 0, anyKey(), ^Term(0)) {
			want, _ := slices.BinarySearch(keys, key)
			expect.Equal(t, "a key's place", vs.search(key), want)
		}
	}
}
