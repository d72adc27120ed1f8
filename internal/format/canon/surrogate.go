package canon

import (
	"fmt"
	"slices"
	"strconv"
	"unicode/utf16"

	"github.com/go-json-experiment/json/jsontext"
)

// A JavaScript or Python string may hold half of a surrogate pair, as when an
// emoji is cut in two. In JSON it stays an escape. Unescaped, it takes the three
// bytes that UTF-8 would give its number, as in WTF-8, so that it differs from
// every other text and sorts by that number.

const escapeBytes = len(`\ud800`)

// appendUnquoted appends the text of a JSON string.
func appendUnquoted(dst, quoted []byte) ([]byte, error) {
	out, err := jsontext.AppendUnquote(dst, quoted)
	if err == nil {
		return out, nil
	}
	from := 1
	for at := from; at < len(quoted); at++ {
		if quoted[at] != '\\' {
			continue
		}
		switch half := escapedHalf(quoted[at:]); {
		case half == 0:
			at++
		case half < 0xdc00 && escapedHalf(quoted[at+escapeBytes:]) >= 0xdc00:
			at += 2*escapeBytes - 1
		default:
			if dst, err = jsontext.AppendUnquote(dst, slices.Concat(quoted[:1], quoted[from:at], quoted[:1])); err != nil {
				return dst, err
			}
			dst = append(dst, 0xed, 0x80|byte(half>>6&0x3f), 0x80|byte(half&0x3f))
			from, at = at+escapeBytes, at+escapeBytes-1
		}
	}
	return jsontext.AppendUnquote(dst, slices.Concat(quoted[:1], quoted[from:]))
}

// escapedHalf returns the surrogate whose escape starts b, or else zero.
func escapedHalf(b []byte) rune {
	if len(b) < escapeBytes || string(b[:2]) != `\u` {
		return 0
	}
	if unit, err := strconv.ParseUint(string(b[2:escapeBytes]), 16, 16); err == nil && utf16.IsSurrogate(rune(unit)) {
		return rune(unit)
	}
	return 0
}

// appendQuoted is the inverse of appendUnquoted.
func appendQuoted[T string | []byte](dst []byte, text T) []byte {
	out, err := jsontext.AppendQuote(dst, text)
	if err == nil {
		return out
	}
	var part []byte
	dst = append(dst, '"')
	for from, at := 0, 0; at <= len(text); at++ {
		isHalf := at+2 < len(text) && text[at] == 0xed && text[at+1]&0xe0 == 0xa0 && text[at+2]&0xc0 == 0x80
		if isHalf || at == len(text) {
			part, _ = jsontext.AppendQuote(part[:0], text[from:at])
			dst = append(dst, part[1:len(part)-1]...)
		}
		if isHalf {
			dst = fmt.Appendf(dst, `\u%04x`, 0xd000|int(text[at+1]&0x3f)<<6|int(text[at+2]&0x3f))
			from, at = at+3, at+2
		}
	}
	return append(dst, '"')
}
