package history

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomCut returns a cut with holes, and the plain set that it should equal.
func randomCut(dice *rand.Rand, origins *Origins) (*Cut, map[Dot]bool) {
	cut, set := NewCut(origins), map[Dot]bool{}
	for range dice.IntN(40) {
		dot := origins.Dot(ID{Origin: string(rune('a' + dice.IntN(4))), Seq: 1 + dice.Uint64N(12)})
		switch dice.IntN(8) {
		case 0:
			cut.Mention(dot)
		case 1:
			for cut.AddThrough(dot); dot.Seq > 0; dot.Seq-- {
				set[dot] = true
			}
		default:
			if cut.Add(dot) == set[dot] {
				panic("Add must report exactly the events that are new")
			}
			set[dot] = true
		}
	}
	return cut, set
}

func TestCutsBehaveLikeSets(t *testing.T) {
	for seed := range uint64(2000) {
		dice, origins := rand.New(rand.NewPCG(seed, 1)), &Origins{}
		a, inA := randomCut(dice, origins)
		b, inB := randomCut(dice, origins)
		decoded, err := ReadCut(origins, a.Bytes())
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for name, c := range map[string]struct {
			cut *Cut
			has func(Dot) bool
		}{
			"itself":       {a, func(d Dot) bool { return inA[d] }},
			"decoded":      {decoded, func(d Dot) bool { return inA[d] }},
			"filled":       {a.Filled(), a.Reaches},
			"union":        {a.Union(b), func(d Dot) bool { return inA[d] || inB[d] }},
			"intersection": {a.Intersect(b), func(d Dot) bool { return inA[d] && inB[d] }},
			"difference":   {a.Without(b), func(d Dot) bool { return inA[d] && !inB[d] }},
		} {
			var size uint64
			for i := range uint64(4 * 14) {
				dot := Dot{Origin: uint32(i % 4), Seq: 1 + i/4}
				if c.cut.Has(dot) != c.has(dot) {
					t.Fatalf("seed %d: the %s has %v: %v", seed, name, dot, c.cut.Has(dot))
				} else if c.has(dot) {
					size++
				}
			}
			if weight := len(slices.Collect(c.cut.Tops())) + len(maps.Collect(c.cut.Holes())); c.cut.Weight() != weight || c.cut.Clone().Weight() != weight {
				t.Fatalf("seed %d: the %s has weight %d, not %d", seed, name, c.cut.Weight(), weight)
			}
			if c.cut.Size() != size {
				t.Fatalf("seed %d: the %s has size %d, not %d", seed, name, c.cut.Size(), size)
			}
		}
		if a.CountOutside(b) != a.Without(b).Size() || !a.Union(b).Contains(a) {
			t.Fatalf("seed %d: counting and containment disagree with the sets", seed)
		}
	}
}

func TestACutWithManyPagesOfHoles(t *testing.T) {
	const events = 20 * holesPerPage
	origins := &Origins{}
	cut, set := NewCut(origins), make([]bool, events+2)
	for n, i := range rand.New(rand.NewPCG(1, 1)).Perm(events) {
		if set[i+1] = true; !cut.Add(origins.Dot(ID{Origin: "a", Seq: uint64(i + 1)})) {
			t.Fatalf("%d passes for a repeat", i+1)
		}
		if n%500 != 0 {
			continue
		}
		decoded, err := ReadCut(origins, cut.Clone().Bytes())
		if err != nil || decoded.Weight() != cut.Weight() || cut.Size() != uint64(n+1) {
			t.Fatalf("after %d events: size %d, %v", n+1, cut.Size(), err)
		}
		for seq := uint64(1); seq <= events+1; seq++ {
			if cut.Has(Dot{Seq: seq}) != set[seq] || decoded.Has(Dot{Seq: seq}) != set[seq] {
				t.Fatalf("after %d events, the cut is wrong about %d", n+1, seq)
			}
		}
	}
	if cut.HasHoles() || cut.Weight() != 1 {
		t.Errorf("the full cut has weight %d", cut.Weight())
	}
}

func TestACutHasALimit(t *testing.T) {
	origins := &Origins{}
	cut, dot := NewCut(origins), origins.Dot(ID{Origin: "a"})
	for cut.CheckLimits() == nil && dot.Seq < 4*MaxCutWeight {
		dot.Seq += 2
		cut.Add(dot)
	}
	if dot.Seq != 2*MaxCutWeight {
		t.Errorf("the limit came at number %d", dot.Seq)
	}
}

func FuzzReadCut(f *testing.F) {
	cut, _ := randomCut(rand.New(rand.NewPCG(3, 1)), &Origins{})
	f.Add(cut.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		cut, err := ReadCut(&Origins{}, encoded)
		if err != nil {
			return
		}
		again, err := ReadCut(&Origins{}, cut.Bytes())
		if err != nil || !bytes.Equal(again.Bytes(), cut.Bytes()) || cut.Union(cut).Size() != cut.Size() {
			t.Fatalf("the cut doesn't survive encoding: %v", err)
		}
	})
}
