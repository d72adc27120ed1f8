package canon

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// doubleDigits are the most significant digits that a printed double needs.
	doubleDigits = 17
	// maxExponent keeps the arithmetic on exponents within 64 bits.
	maxExponent = 1e18
	// spareZeros is how many more zeros than other digits a long whole number is
	// written with. Readers take an exponent to mean a double, but 1e999999 must stay short.
	spareZeros = 40
)

func isDigit(c byte) bool { return c-'0' < 10 }

func (p *parser) digits() bool {
	start := p.at
	for p.at < len(p.src) && isDigit(p.src[p.at]) {
		p.at++
	}
	return p.at > start || p.want("a digit")
}

func (p *parser) number() bool {
	start := p.at
	p.skip('-', '-')
	zero := p.skip('0', '0')
	if !zero && !p.digits() {
		return false
	}
	whole := p.at
	if p.skip('.', '.') && !p.digits() {
		return false
	}
	if p.skip('e', 'E') {
		if p.skip('+', '-'); !p.digits() {
			return false
		}
	}
	literal, integer := p.src[start:p.at], p.at == whole
	if p.respell != nil {
		if _, err := strconv.ParseFloat(string(literal), 64); err == nil {
			p.drop(start)
			p.out = p.respell(p.out, literal)
			return true
		}
	}
	if integer && (!zero || len(literal) == 1) && len(literal) <= plainDigits {
		return true
	}
	var room [32]byte
	d := readDecimal(room[:0], literal)
	if p.drop(start); d.point-1 > maxExponent || d.point-1 < -maxExponent {
		p.at = start
		return p.fail("a number with an exponent past 10^18")
	}
	mark := len(p.out)
	p.appendNumber(d, literal, integer)
	isNegativeZero := len(d.digits) == 0 && literal[0] == '-'
	if hasSpelling := isNegativeZero || !integer && d.point <= plainDigits && isPlainWhole(p.out[mark:]); !hasSpelling {
		return true
	} else if p.hadSpelling = true; p.form == Faithful && isNegativeZero {
		p.out = append(p.out[:mark], negativeZero...)
	} else if p.form == Faithful {
		p.out = append(p.out, noFraction...)
	}
	return true
}

// appendNumber takes a literal, its value, and whether it has neither a fraction nor an exponent.
func (p *parser) appendNumber(d decimal, literal []byte, integer bool) {
	if len(d.digits) == 0 {
		p.out = append(p.out, '0')
		return
	}
	double, isDouble := d.double(literal)
	switch {
	case !isDouble:
		p.out = d.append(p.out)
	case !integer && p.form != Usual && CompareNumbers(jsontext.AppendFloat(make([]byte, 0, 32), double, 64), literal) == 0,
		!integer && p.form == Usual && (p.roundsShort || d.isPrintOf(double)):
		p.out = jsontext.AppendFloat(p.out, double, 64)
	case !integer && d.point >= int64(len(d.digits)): // as it would be kept if it were written so, whatever its length
		p.out = d.appendPlain(p.out)
	case !integer:
		p.out = d.append(p.out)
	default: // exact, so it takes the double's spelling only if that is the same number
		mark := len(p.out)
		if p.out = jsontext.AppendFloat(p.out, double, 64); CompareNumbers(p.out[mark:], literal) != 0 {
			p.out = append(p.out[:mark], literal...)
		}
	}
}

// plainDigits is the length up to which ECMAScript writes a whole number without an exponent.
const plainDigits = 21

// decimal is the number 0.digits × 10^point. Its digits neither start nor end with a zero.
type decimal struct {
	negative bool
	digits   []byte
	point    int64
}

// readDecimal takes a valid JSON number, and room for its digits.
func readDecimal(room, literal []byte) (d decimal) {
	literal, d.negative = bytes.CutPrefix(literal, []byte("-"))
	if e := bytes.IndexAny(literal, "eE"); e >= 0 {
		exponent, _ := strconv.ParseInt(string(literal[e+1:]), 10, 64) // which stops at the ends of its range
		literal, d.point = literal[:e], min(max(exponent, -2*maxExponent), 2*maxExponent)
	}
	whole, fraction, _ := bytes.Cut(literal, []byte("."))
	significant := bytes.TrimLeft(append(append(room, whole...), fraction...), "0")
	if len(significant) == 0 {
		return decimal{}
	}
	d.digits, d.point = bytes.TrimRight(significant, "0"), d.point+int64(len(significant)-len(fraction))
	return d
}

// double returns the nearest one, if the number, which isn't zero, could be a printed double.
func (d decimal) double(literal []byte) (float64, bool) {
	if len(d.digits) > doubleDigits {
		return 0, false
	}
	if len(literal) > 2*doubleDigits { // ParseFloat miscounts very many zeros
		literal = d.append(nil)
	}
	double, err := strconv.ParseFloat(string(literal), 64)
	return double, err == nil && double != 0
}

// append lays the number out as ECMAScript does, except for spareZeros.
func (d decimal) append(b []byte) []byte {
	length := int64(len(d.digits))
	if d.point >= length && d.point-length <= length+spareZeros {
		return d.appendPlain(b)
	}
	if d.negative {
		b = append(b, '-')
	}
	switch {
	case d.point > 0 && d.point < length:
		return append(append(append(b, d.digits[:d.point]...), '.'), d.digits[d.point:]...)
	case d.point <= 0 && d.point > -6:
		return append(append(b, "0.00000"[:2-d.point]...), d.digits...)
	}
	if b = append(b, d.digits[0]); len(d.digits) > 1 {
		b = append(append(b, '.'), d.digits[1:]...)
	}
	if b = append(b, 'e'); d.point > 0 {
		b = append(b, '+')
	}
	return strconv.AppendInt(b, d.point-1, 10)
}

// appendPlain writes a whole number with no exponent.
func (d decimal) appendPlain(b []byte) []byte {
	if d.negative {
		b = append(b, '-')
	}
	return append(append(b, d.digits...), bytes.Repeat([]byte("0"), int(d.point)-len(d.digits))...)
}

func (d decimal) sign() int {
	if d.negative {
		return -1
	}
	return min(len(d.digits), 1)
}

// CompareNumbers orders two JSON numbers by their exact values.
func CompareNumbers(a, b []byte) int {
	if x, whole := Int(a); whole {
		if y, whole := Int(b); whole {
			return cmp.Compare(x, y)
		}
	}
	var room [2][32]byte
	x, y := readDecimal(room[0][:0], a), readDecimal(room[1][:0], b)
	return cmp.Or(cmp.Compare(x.sign(), y.sign()), x.sign()*cmp.Or(cmp.Compare(x.point, y.point), bytes.Compare(x.digits, y.digits)))
}

// Wrapped returns a value that is a whole number, modulo 2^64.
func Wrapped(value []byte) (n int64, ok bool) {
	if n, ok = Int(value); ok || !IsNumber(value) {
		return n, ok
	}
	d := readDecimal(nil, value)
	zeros, n := d.point-int64(len(d.digits)), 0
	for _, digit := range d.digits {
		n = 10*n + int64(digit-'0')
	}
	for range min(zeros, 64) {
		n *= 10
	}
	return n * int64(d.sign()), zeros >= 0
}
