package render

import (
	"html/template"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
)

// Excerpt is a JSON value, escaped and cut down for display, in three parts.
// Differs is where it departs from the value that it was compared with.
type Excerpt struct{ Lead, Differs, Trail string }

func (e Excerpt) String() string { return e.Lead + e.Differs + e.Trail }

// HTML marks the part that differs.
func (e Excerpt) HTML() template.HTML {
	differs := template.HTMLEscapeString(e.Differs)
	if differs != "" {
		differs = "<mark>" + differs + "</mark>"
	}
	return template.HTML("<code>" + template.HTMLEscapeString(e.Lead) + differs + template.HTMLEscapeString(e.Trail) + "</code>")
}

// Value shows JSON in about width bytes.
func Value(value []byte, width int) string {
	excerpt, _ := Contrast(value, value, width)
	return excerpt.String()
}

// Contrast shows two JSON values in about width bytes each. Long ones are cut
// down to the place where they first differ.
func Contrast(x, y []byte, width int) (Excerpt, Excerpt) {
	a, b := orAbsent(x), orAbsent(y)
	lead, trail := 0, 0
	for lead < min(len(a), len(b)) && a[lead] == b[lead] {
		lead++
	}
	for lead+trail < min(len(a), len(b)) && a[len(a)-1-trail] == b[len(b)-1-trail] {
		trail++
	}
	// Widen to whole words, so that 15 against 16 shows as such, and no character is split.
	for lead > 0 && a != b && inWord(a[lead-1]) && (inWordAt(a, lead) || inWordAt(b, lead)) {
		if lead--; len(a) > width && utf8.RuneStart(a[lead]) {
			break
		}
	}
	for trail > 0 && inWord(a[len(a)-trail]) && (len(a) <= width || !utf8.RuneStart(a[len(a)-trail])) {
		trail--
	}
	from := 0
	if a != b && max(len(a), len(b)) > width {
		from = max(0, lead-width/3)
	}
	return excerpt(a, from, lead, len(a)-trail, width), excerpt(b, from, lead, len(b)-trail, width)
}

func orAbsent(value []byte) string {
	if len(value) == 0 || string(value) == "null" {
		return "(absent)"
	}
	return string(value)
}

func inWord(b byte) bool {
	return b >= utf8.RuneSelf || b >= '0' && b <= '9' || b|0x20 >= 'a' && b|0x20 <= 'z'
}

func inWordAt(text string, i int) bool { return i < len(text) && inWord(text[i]) }

// excerpt shows width bytes of text, starting at from, of which text[start:end] differ.
func excerpt(text string, from, start, end, width int) Excerpt {
	from, to := runeStart(text, from), runeStart(text, from+width)
	start, end = min(start, to), min(end, to)
	e := Excerpt{Lead: Line(text[from:start]), Differs: Line(text[start:end]), Trail: Line(text[end:to])}
	if from > 0 {
		e.Lead = "…" + e.Lead
	}
	if to < len(text) {
		e.Trail += "…"
	}
	if from > 0 || to < len(text) {
		e.Trail += " (" + Count(len(text), "byte") + ")"
	}
	return e
}

func runeStart(text string, i int) int {
	for i > 0 && i < len(text) && !utf8.RuneStart(text[i]) {
		i--
	}
	return min(i, len(text))
}

// Count writes "1 event" or "1,200 events".
func Count[N ~int | ~int64 | ~uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

// mostItems is where a list is cut short. The JSON has them all.
const mostItems = 8

// Names lists names as "a, b and c", and cuts a long list short.
func Names(names []string) string { return someOf(names, Name) }

func someOf[T any](items []T, show func(T) string) string {
	var shown []string
	for _, item := range items[:min(len(items), mostItems)] {
		shown = append(shown, show(item))
	}
	if more := len(items) - len(shown); more > 0 {
		shown = append(shown, humanize.Comma(int64(more))+" more")
	}
	return list(shown)
}

// fold cuts a list of lines short.
func fold(lines []string, noun string) []string {
	if len(lines) <= mostItems {
		return lines
	}
	return append(lines[:mostItems:mostItems], "... and "+Count(len(lines)-mostItems, noun)+", which --json lists")
}

// Capital begins a sentence with one.
func Capital(sentence string) string {
	first, size := utf8.DecodeRuneInString(sentence)
	return string(unicode.ToUpper(first)) + sentence[size:]
}

func list(items []string) string {
	if last := len(items) - 1; last > 0 {
		return strings.Join(items[:last], ", ") + " and " + items[last]
	}
	return strings.Join(items, "")
}
