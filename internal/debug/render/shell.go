package render

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"
)

// Step is a command worth running next.
type Step struct {
	Why     string `json:"why"`
	Command string `json:"command"` // quoted for a shell
	// Address asks serve the same, if that has a page for it.
	Address string `json:"-"`
}

var bareWord = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\w@+:,./-][\w@+:,./=-]*$`) })

// Command joins arguments into a line that a shell splits into exactly them.
func Command(args ...string) string {
	words := make([]string, len(args))
	for i, arg := range args {
		words[i] = quote(arg)
	}
	return strings.Join(words, " ")
}

// nulInArgument stands for U+0000, which a name may have and no argument can. It is no UTF-8, and so is in no name.
const nulInArgument = "\xc0\x80"

// Argument returns the text that one of a Command's arguments stands for.
func Argument(arg string) string {
	if text := strings.ReplaceAll(arg, nulInArgument, "\x00"); utf8.ValidString(text) {
		return text
	}
	return arg
}

func quote(arg string) string {
	if bareWord().MatchString(arg) {
		return arg
	}
	if Line(arg) == arg {
		return "'" + strings.ReplaceAll(arg, "'", `'\''`) + "'"
	}
	// Plain quotes would pass controls on to the terminal. Octal escapes end
	// after three digits in every shell that has $'...'; hexadecimal ones don't.
	var out strings.Builder
	for _, b := range []byte(strings.ReplaceAll(arg, "\x00", nulInArgument)) {
		if b < ' ' || b > '~' || strings.IndexByte(`'\!`, b) >= 0 {
			fmt.Fprintf(&out, `\%03o`, b)
		} else {
			out.WriteByte(b)
		}
	}
	return "$'" + out.String() + "'"
}
