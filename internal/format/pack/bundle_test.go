package pack_test

import (
	"errors"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func twoPacks() [][]byte {
	return [][]byte{packtest.Pack(logs[0].Run(1, 1, 3), logs[1].Run(1, 1, 2)), packtest.Pack(logs[0].Run(1, 4, 4))}
}

func TestABundleGivesBackItsPacks(t *testing.T) {
	bundle := packtest.Bundle(twoPacks()...)
	packs, err := pack.Unbundle(bundle)
	Check(err)
	Equal(t, "packs", packs, twoPacks())
}

func TestABadBundleIsRefused(t *testing.T) {
	whole := packtest.Bundle(twoPacks()...)
	spoiled := func(fromEnd int) []byte {
		bundle := slices.Clone(whole)
		bundle[len(bundle)-fromEnd]++
		return bundle
	}
	for name, bundle := range map[string][]byte{
		"nothing":           nil,
		"no section":        packtest.Bundle(),
		"too many sections": packtest.Bundle(slices.Repeat(twoPacks()[1:], 1<<12+1)...),
		"cut short":         whole[:len(whole)-1],
		"a byte more":       append(slices.Clone(whole), 0),
		"a damaged pack":    spoiled(9),
		"a damaged tag":     spoiled(len(twoPacks()[1]) + 3),
	} {
		if _, err := pack.Unbundle(bundle); !errors.Is(err, pack.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzBundle(f *testing.F) {
	f.Add(packtest.Bundle(twoPacks()...))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		packs, err := pack.Unbundle(bundle)
		if err != nil {
			return
		}
		again, err := pack.Unbundle(packtest.Bundle(packs...))
		Check(err)
		Equal(t, "the packs, bundled again", again, packs)
	})
}
