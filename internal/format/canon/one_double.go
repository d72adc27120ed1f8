package canon

import (
	"bytes"
	"math/big"
	"slices"
)

// MayBeOneDouble reports whether two canonical values differ at most in numbers that may be two prints of one double.
// Their text can't tell that from two exact numbers. It is so for a decimal of up to 17 digits, since some printers get
// the last one wrong, and for a whole number that is a double's very digits, or those that a printer rounds it to.
func MayBeOneDouble(x, y []byte) bool {
	if bytes.Equal(x, y) {
		return true
	}
	return len(x) > 0 && len(y) > 0 && bytes.Equal(withoutNumbers(x), withoutNumbers(y)) &&
		slices.EqualFunc(numbersOf(x), numbersOf(y), func(m, n []byte) bool {
			one, isPrint := printedDouble(m)
			other, isOtherPrint := printedDouble(n)
			return bytes.Equal(m, n) || isPrint && isOtherPrint && one == other
		})
}

func printedDouble(number []byte) (float64, bool) {
	d := readDecimal(nil, number)
	if isWhole := d.point >= int64(len(d.digits)); !isWhole || len(d.digits) == 0 {
		return d.double(number)
	}
	if double, isShort := d.double(number); isShort && d.isPrintOf(double) {
		return double, true
	}
	whole, isPlain := new(big.Int).SetString(string(number), 10)
	if !isPlain {
		return 0, false
	}
	double, accuracy := whole.Float64()
	return double, accuracy == big.Exact
}

// numbersOf lists those of a value whose fields are in order, as far as a double's range holds them.
func numbersOf(value []byte) (numbers [][]byte) {
	_, _ = appendRespelt(nil, value, func(out, number []byte) []byte { // what isn't JSON has none
		numbers = append(numbers, number)
		return append(out, '0')
	})
	return numbers
}

// withoutNumbers has a zero for each of numbersOf.
func withoutNumbers(value []byte) []byte {
	rest, _ := appendRespelt(nil, value, func(out, _ []byte) []byte { return append(out, '0') })
	return rest
}
