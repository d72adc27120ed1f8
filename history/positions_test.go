package history

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// mask is the naive twin of Positions: a bit for each of the positions 0 to 63.
type mask uint64

func maskBetween(from, to Pos) (m mask) {
	for pos := from; pos <= to; pos++ {
		m |= 1 << pos
	}
	return m
}

func (m mask) has(pos Pos) bool { return m>>pos&1 == 1 }

// positions returns the only form that the set may have.
func (m mask) positions() (set Positions) {
	for pos := range Pos(64) {
		switch {
		case !m.has(pos):
		case m.has(pos - 1):
			set[len(set)-1].To = pos
		default:
			set = append(set, Interval{From: pos, To: pos})
		}
	}
	return set
}

// randomIntervals lie below 56. They may be empty, overlap or touch.
func randomIntervals(dice *rand.Rand) (intervals []Interval, m mask) {
	for range dice.IntN(9) {
		from := Pos(dice.IntN(48))
		to := max(from+Pos(dice.IntN(10)), 2) - 2
		intervals = append(intervals, Interval{From: from, To: to})
		m |= maskBetween(from, to)
	}
	return intervals, m
}

func TestPositionsAgreeWithABitForEach(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		first, aBits := randomIntervals(dice)
		second, bBits := randomIntervals(dice)
		a, b := PositionsOf(first), PositionsOf(slices.Clone(second))
		holds := func(what string, right bool) {
			t.Helper()
			if !right {
				t.Fatalf("%s is wrong for {%v} and {%v}", what, aBits.positions(), Positions(second))
			}
		}
		same := func(what string, got Positions, want mask) {
			t.Helper()
			holds(what, slices.Equal(got, want.positions()))
		}
		same("PositionsOf", a, aBits)
		same("Union", a.Union(b), aBits|bBits)
		same("Without", a.Without(b), aBits&^bBits)
		same("Intersect", a.Intersect(b), aBits&bBits)
		distance := Pos(dice.IntN(8))
		same("Plus", a.Plus(distance), aBits<<distance)
		same("Plus, backwards", a.Plus(distance).Plus(-distance), aBits)
		holds("Size", a.Size() == uint64(bits.OnesCount64(uint64(aBits))))

		grown, grownBits := slices.Clone(a), aBits
		for _, next := range second {
			nextBits := maskBetween(next.From, next.To)
			same("Between", Between(next.From, next.To), nextBits)
			grown, grownBits = grown.Add(next.From, next.To), grownBits|nextBits
			same("Add", grown, grownBits)
			if nextBits != 0 {
				holds("Covers", a.Covers(next.From, next.To) == (nextBits&^aBits == 0))
			}
		}
		for pos := range Pos(64) {
			holds("Has", a.Has(pos) == aBits.has(pos))
			around, found := a.Find(pos)
			holds("whether Find finds", found == aBits.has(pos))
			if found {
				holds("what Find finds", slices.Contains(a, around) && maskBetween(around.From, around.To).has(pos))
			}
		}
		same("the first operand afterwards", a, aBits)
		same("the second operand afterwards", b, bBits)
	}
}
