package canon

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// plain marks the ASCII bytes that stand for themselves in a string.
var plain = func() (table [256]bool) {
	for c := ' '; c < utf8.RuneSelf; c++ {
		table[c] = c != '"' && c != '\\'
	}
	return table
}()

// AppendText appends text as a canonical JSON string. Bytes that are not UTF-8
// become U+FFFD.
func AppendText[T string | []byte](dst []byte, text T) []byte {
	for i := range len(text) {
		if !plain[text[i]] {
			dst, _ = jsontext.AppendQuote(dst, text)
			return dst
		}
	}
	return append(append(append(dst, '"'), text...), '"')
}

// text reads a string, and returns its bytes if they are all plain.
func (p *parser) text() (plainBytes []byte, ok bool) {
	rest := p.src[p.at:]
	end := plainEnd(rest, 1)
	if end < len(rest) && rest[end] == '"' {
		p.at += end + 1
		return rest[1:end], true
	}
	if end = textEnd(rest, end); end > len(rest) {
		return nil, p.fail("the JSON ends inside the string that starts")
	}
	// The unescaped text waits after the output while it is escaped again.
	p.flush()
	start := len(p.out)
	out, err := jsontext.AppendUnquote(p.out, rest[:end])
	if err != nil {
		return nil, p.fail("invalid UTF-8, a bad escape or a raw control character in the string that starts")
	}
	middle := len(out)
	out = AppendText(out, out[start:])
	p.at += end
	p.out, p.copied = append(out[:start], out[middle:]...), p.at
	return nil, true
}

// plainEnd returns the offset of the first byte from at on that isn't plain.
func plainEnd(b []byte, at int) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; at+8 <= len(b); at += 8 {
		// A byte's high bit ends up set if it was, or if the byte is below a space, a quote
		// or a backslash. A borrow can mark later bytes too, but only after a true mark.
		w := binary.LittleEndian.Uint64(b[at:])
		if marks := (w | (w - ones*' ') | ((w ^ ones*'"') - ones) | ((w ^ ones*'\\') - ones)) & highs; marks != 0 {
			return at + bits.TrailingZeros64(marks)/8
		}
	}
	for at < len(b) && plain[b[at]] {
		at++
	}
	return at
}

// textEnd returns the offset after the quote that ends a string, looking from
// at on. It is past the end of b if there is none.
func textEnd(b []byte, at int) int {
	for at = plainEnd(b, at); at < len(b) && b[at] != '"'; at++ {
		if b[at] == '\\' {
			at++
		}
	}
	return at + 1
}

func isDigit(c byte) bool { return c-'0' < 10 }

func (p *parser) skip(a, b byte) bool {
	found := p.at < len(p.src) && (p.src[p.at] == a || p.src[p.at] == b)
	if found {
		p.at++
	}
	return found
}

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
	literal := p.src[start:p.at]
	if p.at == whole && (!zero || len(literal) == 1) && fitsInt64(literal) {
		return true
	}
	p.drop(start)
	double, err := strconv.ParseFloat(string(literal), 64)
	switch {
	case err != nil:
		p.at = start
		return p.fail("a number too large for a double")
	case double == math.Trunc(double) && double >= -(1<<63) && double < 1<<63:
		p.out = strconv.AppendInt(p.out, int64(double), 10)
	default:
		p.out = jsontext.AppendFloat(p.out, double, 64)
	}
	return true
}

func fitsInt64(digits []byte) bool {
	if len(digits) <= 18 {
		return true
	}
	_, fits := Int(digits)
	return fits
}
