package canon

import (
	"bytes"
	"slices"
)

// Canonical JSON spells 1.0 as 1 and -0 as 0, so that they are equal in every hash. But a reducer may tell them apart, so records note them.

// Spelling is what the canonical form of a number doesn't say.
type Spelling uint8

// The spellings.
const (
	Plain        Spelling = iota
	WholeFloat            // a whole number below 1e21 that had a fraction or an exponent
	NegativeZero          // which is given as a float, since Python reads -0 as a whole number with no sign
)

const negativeZero, noFraction = "-0.0", ".0"

// MayHaveNegativeZero is a quick look at any JSON. It errs only for a text that quotes one.
func MayHaveNegativeZero(json []byte) bool {
	for at := 0; ; at++ {
		minus := bytes.IndexByte(json[at:], '-')
		if minus < 0 {
			return false
		}
		at += minus
		beginsAValue := at == 0 || json[at-1] == ':' || json[at-1] == ',' || json[at-1] == '[' || json[at-1] <= ' '
		if !beginsAValue || at+1 == len(json) || json[at+1] != '0' {
			continue
		}
		if rest := bytes.TrimLeft(json[at+1:], "0."); len(rest) == 0 || !isDigit(rest[0]) {
			return true
		}
	}
}

// Spellings has one for each number of a JSON value, in the order of its canonical form.
func Spellings(value []byte) (spellings []Spelling) {
	faithful, _ := Faithful.Append(nil, value) // what isn't JSON has none
	for _, number := range numbersOf(faithful) {
		spelling := Plain
		if string(number) == negativeZero {
			spelling = NegativeZero
		} else if bytes.HasSuffix(number, []byte(noFraction)) {
			spelling = WholeFloat
		}
		spellings = append(spellings, spelling)
	}
	return spellings
}

// Spell undoes what the canonical form of a value has done to its numbers. It asks about each in turn.
func Spell(value []byte, next func() Spelling) []byte {
	hasChanged := false
	spelt, err := appendRespelt(nil, value, func(out, number []byte) []byte {
		switch spelling := next(); {
		case spelling == NegativeZero && string(number) == "0":
			hasChanged = true
			return append(out, negativeZero...)
		case spelling != Plain && isPlainWhole(number):
			hasChanged = true
			return append(append(out, number...), noFraction...)
		}
		return append(out, number...)
	})
	if err != nil || !hasChanged {
		return value
	}
	return spelt
}

// SpellLike gives a canonical value floats wherever another of its shape has them.
func SpellLike(value, other []byte) []byte {
	isFloat := func(number []byte) bool { return bytes.ContainsRune(number, '.') }
	if !bytes.ContainsRune(other, '.') || !bytes.Equal(withoutNumbers(value), withoutNumbers(other)) {
		return value
	}
	numbers := numbersOf(other)
	return Spell(value, func() (spelling Spelling) {
		if isFloat(numbers[0]) {
			spelling = WholeFloat
		}
		numbers = numbers[1:]
		return spelling
	})
}

func isPlainWhole(number []byte) bool {
	return !slices.ContainsFunc(number, func(c byte) bool { return c == '.' || c == 'e' })
}
