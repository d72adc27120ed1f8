package canon

import (
	"bytes"
	"math"
	"strconv"
)

// Printers of doubles don't all give the shortest decimal, but nearly all give one that is right
// to its own last digit. journal/printed-doubles.md has those that were tried.

const (
	// sureDigits is the length up to which a decimal is the shortest of its double, unless that is subnormal.
	sureDigits = 15
	// slack is how far printers that reckon in 64 bits may be off, in hundredths of the last digit.
	slack = 2
)

// isPrintOf reports whether some printer gives the decimal for a double, which is its nearest.
func (d decimal) isPrintOf(double float64) bool {
	double = math.Abs(double)
	if isNormal := double >= 0x1p-1022; isNormal && len(d.digits) <= sureDigits {
		return true
	}
	var room [32]byte
	for _, precision := range [...]int{-1, len(d.digits) - 1} { // the shortest, and as printf rounds
		if printed := readDecimal(room[:0], strconv.AppendFloat(make([]byte, 0, 32), double, 'e', precision, 64)); printed.point == d.point && bytes.Equal(printed.digits, d.digits) {
			return true
		}
	}
	exact := readDecimal(room[:0], strconv.AppendFloat(make([]byte, 0, 32), double, 'e', len(d.digits)+1, 64))
	if exact.point != d.point {
		return false
	}
	own, at := d.leading(len(d.digits)+2), exact.leading(len(d.digits)+2)
	above := int64(own - at) // in hundredths of the last digit
	isNearTie := max(above, -above) <= 50+slack
	isCutByOldJava := d.point == 26 && len(d.digits) == doubleDigits && above < 0 && above >= -100 // as Java 17 does near 2e25
	return isNearTie || isCutByOldJava
}

// leading returns the number's first digits, at most 19, as a whole number.
func (d decimal) leading(count int) (n uint64) {
	for i := range count {
		if n *= 10; i < len(d.digits) {
			n += uint64(d.digits[i] - '0')
		}
	}
	return n
}
