package sim

import (
	"math"
	"math/bits"
)

// random is SplitMix64. Unlike math/rand's generators it is one word, inlines,
// and is good from any seed at once, so that every event can have its own.
type random uint64

func mix(a, b uint64) uint64 {
	r := random(a*0xd1342543de82ef95 ^ b*0xaf251af3b0f025b5)
	return r.next()
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (r *random) below(n int) int {
	high, _ := bits.Mul64(r.next(), uint64(n))
	return int(high)
}

func (r *random) float() float64 { return float64(r.next()>>11) / (1 << 53) }

func (r *random) chance(p float64) bool { return p > 0 && r.float() < p }

// zipf draws ranks from 0 by inverting the continuous power law, which needs no
// table and allows any exponent.
type zipf struct {
	n                int
	low, span, power float64
}

func newZipf(n int, skew float64) zipf {
	rise := 1 - skew
	if math.Abs(rise) < 1e-6 {
		rise = 1e-6
	}
	low := math.Pow(0.5, rise)
	return zipf{n: n, low: low, span: math.Pow(float64(n)+0.5, rise) - low, power: 1 / rise}
}

func (z *zipf) draw(r *random) int {
	return max(0, min(z.n-1, int(math.Exp(math.Log(z.low+z.span*r.float())*z.power)-0.5)))
}
