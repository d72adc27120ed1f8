package render

import (
	"html/template"
	"regexp"
	"strings"

	"golang.org/x/text/unicode/bidi"
)

// nameInSentence matches whatever may be one Name: a quoted text, or a word without the punctuation around it.
var nameInSentence = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^\s",(](?:[^\s",]*[^\s",.;:)])?`)

// Isolated gives a sentence as HTML in which no right-to-left name can reorder the names and numbers beside it.
func Isolated(sentence string) template.HTML {
	var page strings.Builder
	done := 0
	for _, at := range nameInSentence.FindAllStringIndex(sentence, -1) {
		if name := sentence[at[0]:at[1]]; strings.ContainsFunc(name, isRightToLeft) {
			page.WriteString(template.HTMLEscapeString(sentence[done:at[0]]) + "<bdi>" + template.HTMLEscapeString(name) + "</bdi>")
			done = at[1]
		}
	}
	return template.HTML(page.String() + template.HTMLEscapeString(sentence[done:]))
}

func isRightToLeft(r rune) bool {
	properties, _ := bidi.LookupRune(r)
	return properties.Class() == bidi.R || properties.Class() == bidi.AL || properties.Class() == bidi.AN
}
