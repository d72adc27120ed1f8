// Package render shows reports and history to people: as text for a terminal,
// and as one self-contained page. Whatever was captured stays text in both.
package render

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Name shows a room, replica, key or event id. It is quoted unless it is one
// word that can't be misread.
func Name(name string) string {
	if name == "" || strings.ContainsAny(name, ` ",`) || Line(name) != name {
		return strconv.Quote(name)
	}
	return name
}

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

// Lines is Line for a message that may span lines.
func Lines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\t", "  "), "\n")
	for i, line := range lines {
		lines[i] = Line(line)
	}
	return strings.Join(lines, "\n")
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
