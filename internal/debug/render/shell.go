package render

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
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
	for _, b := range []byte(arg) {
		if b < ' ' || b > '~' || strings.IndexByte(`'\!`, b) >= 0 {
			fmt.Fprintf(&out, `\%03o`, b)
		} else {
			out.WriteByte(b)
		}
	}
	return "$'" + out.String() + "'"
}
