package canon

import (
	"bytes"
	"regexp"
)

// AppendSpeltOut appends canonical JSON for another program, with whole numbers in full up to spareZeros.
// Canonical JSON gives some an exponent, which most languages read as a float and so can't add to exactly.
// Fields may be in any order, and keep it.
func AppendSpeltOut(dst, value []byte) []byte {
	if !bytes.Contains(value, []byte("e+")) {
		return append(dst, value...)
	}
	return append(dst, textOrNumber.ReplaceAllFunc(value, func(token []byte) []byte {
		if token[0] == '"' || !bytes.Contains(token, []byte("e+")) {
			return token
		}
		return readDecimal(nil, token).append(nil)
	})...)
}

var textOrNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\d[-+.\deE]*`)
