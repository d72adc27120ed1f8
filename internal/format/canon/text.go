package canon

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// plain marks the ASCII bytes that stand for themselves in a string.
var plain = func() (table [256]bool) {
	for c := ' '; c < utf8.RuneSelf; c++ {
		table[c] = c != '"' && c != '\\'
	}
	return table
}()

// AppendText appends text as a canonical JSON string. Bytes that are neither
// UTF-8 nor a lone surrogate as Text gives it become U+FFFD.
func AppendText[T string | []byte](dst []byte, text T) []byte {
	for i := range len(text) {
		if !plain[text[i]] {
			return appendQuoted(dst, text)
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
	out, err := appendUnquoted(p.out, rest[:end])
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
