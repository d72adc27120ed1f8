package canon

import (
	"cmp"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// appendAllRounded is Append as the first release had it: a number is a double, unless it is written as a whole number of 64 bits.
func appendAllRounded(dst, src []byte) ([]byte, error) {
	return appendRespelt(dst, src, func(out, number []byte) []byte {
		if n, whole := Int(number); whole {
			return strconv.AppendInt(out, n, 10)
		}
		return appendDouble(out, number)
	})
}

// appendDouble spells the nearest double as the first release did.
func appendDouble(out, number []byte) []byte {
	double, _ := strconv.ParseFloat(string(number), 64)
	if double == math.Trunc(double) && double >= -(1<<63) && double < 1<<63 {
		return strconv.AppendInt(out, int64(double), 10)
	}
	return jsontext.AppendFloat(out, double, 64)
}

// RoundAlike reports whether two canonical values are equal once rounded by any release.
func RoundAlike(a, b []byte) bool { return All.Alike(a, b) }

// Round returns a canonical value with each number as a double's shortest decimal,
// except for whole numbers of 64 bits that no double holds.
func Round(value []byte) []byte {
	rounded, err := appendRespelt(nil, value, func(out, number []byte) []byte {
		double, _ := strconv.ParseFloat(string(number), 64)
		if n, whole := Int(number); whole && (double >= 1<<63 || int64(double) != n) {
			return append(out, number...)
		}
		return jsontext.AppendFloat(out, cmp.Or(double, 0), 64) // never -0
	})
	if err != nil {
		return value
	}
	return rounded
}
