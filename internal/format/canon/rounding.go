package canon

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// Rounding says which numbers a run has stored as their nearest doubles. The digits are gone, and its chain
// covers what is left, so records of two runs are compared under the greater Rounding.
type Rounding uint8

const (
	// Printed rounds only what a printer of doubles gives. It is today's rule, and that of Append.
	Printed Rounding = iota
	// Short rounds every number that has a fraction or an exponent, and at most 17 digits. Releases up to v0.5 did.
	Short
	// All rounds every number that isn't written as a whole number of 64 bits. The first release did.
	All
)

// Append is the package's Append under this rule.
func (r Rounding) Append(dst, src []byte) ([]byte, error) {
	if r == All {
		return appendAllRounded(dst, src)
	}
	return parser{src: src, out: dst, roundsShort: r == Short}.appendWhole()
}

// Round returns a canonical value in the form in which it is compared under this rule.
func (r Rounding) Round(value []byte) []byte {
	switch r {
	case All:
		return Round(value)
	case Short:
		if rounded, err := r.Append(nil, value); err == nil {
			return rounded
		}
	case Printed:
	}
	return value
}

// Alike reports whether two canonical values are equal once rounded.
func (r Rounding) Alike(a, b []byte) bool {
	return bytes.Equal(a, b) || bytes.Equal(r.Round(a), r.Round(b))
}

// MayRoundTo reports whether some spelling of a canonical value was stored as another. It allows
// more than Alike: a whole number was rounded too if it had a fraction or an exponent.
func (r Rounding) MayRoundTo(value, stored []byte) bool {
	return bytes.Equal(withoutNumbers(value), withoutNumbers(stored)) && slices.EqualFunc(numbersOf(value), numbersOf(stored), func(number, stored []byte) bool {
		return r.Alike(number, stored) || bytes.Equal(r.withFraction(number), stored)
	})
}

// withFraction returns what was stored of a number that was written with a fraction.
func (r Rounding) withFraction(number []byte) []byte {
	switch {
	case r == All:
		return appendDouble(nil, number)
	case r == Short && len(readDecimal(nil, number).digits) <= doubleDigits:
		double, _ := strconv.ParseFloat(string(number), 64)
		return jsontext.AppendFloat(nil, double, 64)
	}
	return number
}
