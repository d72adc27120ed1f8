package canon

import (
	"bytes"
	"iter"
	"strconv"
)

// The functions here read JSON that is canonical already. What they return
// aliases their input. On other input they don't panic, but their results mean nothing.

// IsNull reports whether a value is null or absent.
func IsNull(value []byte) bool { return len(value) == 0 || string(value) == "null" }

// IsObject reports whether a value is an object.
func IsObject(value []byte) bool { return len(value) > 1 && value[0] == '{' }

// IsArray reports whether a value is an array.
func IsArray(value []byte) bool { return len(value) > 1 && value[0] == '[' }

// IsText reports whether a value is a string.
func IsText(value []byte) bool { return len(value) > 1 && value[0] == '"' }

// IsNumber reports whether a value is a number.
func IsNumber(value []byte) bool { return len(value) > 0 && (value[0] == '-' || isDigit(value[0])) }

// Text returns a string's unescaped bytes, or nil for any other value. It
// allocates only if the string has escapes.
func Text(value []byte) []byte {
	if !IsText(value) {
		return nil
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1]
	}
	text, _ := appendUnquoted(nil, value)
	return text
}

// Int returns a value that is a whole number of 64 signed bits.
func Int(value []byte) (n int64, ok bool) {
	n, err := strconv.ParseInt(string(value), 10, 64)
	return n, err == nil
}

// Members yields an object's unescaped names, in order, with their values. It
// yields nothing for any other value.
func Members(object []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		if !IsObject(object) {
			return
		}
		for at := 1; at < len(object)-1; {
			colon := valueEnd(object, at)
			if colon == len(object) {
				return
			}
			end := valueEnd(object, colon+1)
			if !yield(Text(object[at:colon]), object[colon+1:end:end]) {
				return
			}
			at = end + 1
		}
	}
}

// SoleMember is Members for an object that is known to have one, whose value it needn't read.
func SoleMember(object []byte) (name, value []byte) {
	colon, end := valueEnd(object, 1), len(object)-1
	if colon >= end {
		return nil, nil
	}
	return Text(object[1:colon]), object[colon+1 : end : end]
}

// Member returns the value under a name, or nil if there is none.
func Member(object []byte, name string) []byte {
	for other, value := range Members(object) {
		if string(other) == name {
			return value
		}
	}
	return nil
}

// Elements yields an array's values. It yields nothing for any other value.
func Elements(array []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !IsArray(array) {
			return
		}
		for at := 1; at < len(array)-1; {
			end := valueEnd(array, at)
			if !yield(array[at:end:end]) {
				return
			}
			at = end + 1
		}
	}
}

// valueEnd returns the offset after the value that starts at at.
func valueEnd(b []byte, at int) int {
	for depth := 0; at < len(b); at++ {
		switch b[at] {
		case '"':
			if at = textEnd(b, at+1) - 1; depth == 0 {
				return min(at+1, len(b))
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return at
			}
		case ',':
			if depth == 0 {
				return at
			}
		}
	}
	return len(b)
}
