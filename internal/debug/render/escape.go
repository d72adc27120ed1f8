// Package render shows reports and history to people: as text for a terminal,
// and as one self-contained page. Whatever was captured stays text in both.
package render

import (
	"io"
	"strconv"
	"strings"

	"example.com/splitpoint/internal/base/terminal"
)

// Name shows a room, replica, key or event id. It is quoted unless it is one
// word that can't be misread.
func Name(name string) string {
	if name == "" || strings.ContainsAny(name, ` ",`) || Line(name) != name {
		return strconv.Quote(name)
	}
	return name
}

// Line is terminal.Line.
func Line(text string) string { return terminal.Line(text) }

// Lines is Line for a message that may span lines.
func Lines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\t", "  "), "\n")
	for i, line := range lines {
		lines[i] = Line(line)
	}
	return strings.Join(lines, "\n")
}

// WriteLine is terminal.WriteLine.
func WriteLine(w io.Writer, line []byte) error { return terminal.WriteLine(w, line) }
