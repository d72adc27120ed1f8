package canon

import "bytes"

// AppendSpeltOut appends canonical JSON for another program, with whole numbers in full up to spareZeros.
// Canonical JSON gives some an exponent, which most languages read as a float and so can't add to exactly.
func AppendSpeltOut(dst, value []byte) []byte {
	if bytes.Contains(value, []byte("e+")) {
		if out, err := appendRespelt(dst, value, func(out, number []byte) []byte {
			if !bytes.Contains(number, []byte("e+")) {
				return append(out, number...)
			}
			return readDecimal(nil, number).append(out)
		}); err == nil {
			return out
		}
	}
	return append(dst, value...)
}
