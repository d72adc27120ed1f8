// Package terminal makes captured text safe to show on a terminal.
package terminal

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Line escapes whatever a terminal would obey or hide: controls, line breaks
// and marks that reorder text. The escapes are JSON's, so compact JSON keeps
// its meaning.
func Line(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return text
	}
	var out strings.Builder
	for _, r := range text {
		if unicode.IsPrint(r) && r != utf8.RuneError {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}

// WriteLine writes a line of compact JSON, newline included, as Line would show it.
func WriteLine(w io.Writer, line []byte) error {
	text := line[:len(line)-1]
	if slices.ContainsFunc(text, func(b byte) bool { return b > '~' }) { // JSON has escaped the controls below these
		line = []byte(Line(string(text)) + "\n")
	}
	_, err := w.Write(line)
	return err
}
