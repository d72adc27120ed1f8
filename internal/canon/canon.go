// Package canon gives every JSON value one spelling, so that equal values have
// equal bytes and equal hashes.
//
// Canonical JSON has no white space. An object's members are sorted by their
// names' UTF-8 bytes. Strings escape only what they must (RFC 8785). A whole
// number that fits in 64 signed bits is written in plain digits, so 1.0 and 1e0
// are 1; any other number is a double, written as ECMAScript writes it.
package canon

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// MaxDepth is how deeply arrays and objects may nest.
const MaxDepth = 1000

// Error says why and where a text is not acceptable JSON.
type Error struct {
	Offset int // in bytes, from 0
	Cause  string
}

func (e *Error) Error() string { return fmt.Sprintf("%s at byte %d", e.Cause, e.Offset+1) }

// Append appends the canonical form of the JSON value in src, which must not
// overlap dst's spare room. On an error it returns dst as it was.
func Append(dst, src []byte) ([]byte, error) {
	p := parser{src: src, out: dst}
	if !p.value(0) || !p.end() {
		return dst, p.err
	}
	return p.out, nil
}

// Fields calls visit with each unescaped name of the object in src, and its
// canonical value. That is quicker than Append and then Members, but the names
// come in src's order, and repeats among them are the caller's to refuse. They
// and their values lie in buffer, which Fields returns for another call.
func Fields(buffer, src []byte, visit func(name, value []byte)) ([]byte, error) {
	p := parser{src: src, out: buffer[:0]}
	if !p.take('{') {
		p.want("an object")
	}
	for more := p.err == nil && p.peek() != '}'; more; more = p.take(',') {
		m, ok := p.member(1)
		if !ok {
			break
		}
		visit(Text(p.out[m.start:m.colon]), p.out[m.colon+1:m.end:m.end])
	}
	if p.err == nil && p.closeObject() {
		p.end()
	}
	return p.out, p.err
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Value returns the canonical form of src: src itself, with no allocation, if
// it is canonical already.
func Value(src []byte) ([]byte, error) {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	var err error
	if *buffer, err = Append((*buffer)[:0], src); err != nil {
		return nil, err
	}
	if bytes.Equal(*buffer, src) {
		return src, nil
	}
	return bytes.Clone(*buffer), nil
}

// parser rewrites src into out in one pass. Its methods report success, and
// leave the cause of a failure in err.
type parser struct {
	src, out []byte
	at       int
	err      error
}

func (p *parser) fail(cause string) bool {
	p.err = &Error{Offset: p.at, Cause: cause}
	return false
}

func (p *parser) want(what string) bool {
	if p.at == len(p.src) {
		return p.fail("the JSON ends early: want " + what)
	}
	return p.fail(fmt.Sprintf("invalid JSON: want %s, found %q", what, p.src[p.at:p.at+1]))
}

// peek skips white space and returns the next byte, or 0 at the end.
func (p *parser) peek() byte {
	for ; p.at < len(p.src); p.at++ {
		if c := p.src[p.at]; c > ' ' || (c != ' ' && c != '\n' && c != '\r' && c != '\t') {
			return c
		}
	}
	return 0
}

func (p *parser) end() bool {
	p.peek()
	return p.at == len(p.src) || p.fail("text after the JSON value")
}

// take copies the next byte if it is c.
func (p *parser) take(c byte) bool {
	if p.peek() != c {
		return false
	}
	p.at++
	p.out = append(p.out, c)
	return true
}

func (p *parser) value(depth int) bool {
	switch c := p.peek(); {
	case c == '"':
		return p.text()
	case c == '-' || isDigit(c):
		return p.number()
	case depth == MaxDepth && (c == '{' || c == '['):
		return p.fail(fmt.Sprintf("JSON nested more than %d deep", MaxDepth))
	case c == '{':
		return p.object(depth + 1)
	case c == '[':
		return p.array(depth + 1)
	}
	for _, word := range [...]string{"null", "true", "false"} {
		if end := p.at + len(word); end <= len(p.src) && string(p.src[p.at:end]) == word {
			p.at, p.out = end, append(p.out, word...)
			return true
		}
	}
	return p.want("a value")
}

func (p *parser) array(depth int) bool {
	if p.take('['); p.take(']') {
		return true
	}
	for p.value(depth) {
		if !p.take(',') {
			return p.take(']') || p.want("',' or ']'")
		}
	}
	return false
}

// member is where an object's name and value lie in the output.
type member struct{ start, colon, end int }

func (p *parser) object(depth int) bool {
	if p.take('{'); p.take('}') {
		return true
	}
	members, sorted := make([]member, 0, 10), true
	for more := true; more; more = p.take(',') {
		m, ok := p.member(depth)
		if !ok {
			return false
		}
		sorted = sorted && (len(members) == 0 || p.compare(members[len(members)-1], m) < 0)
		members = append(members, m)
	}
	return (sorted || p.reorder(members)) && p.closeObject()
}

func (p *parser) closeObject() bool { return p.take('}') || p.want("',' or '}'") }

func (p *parser) member(depth int) (m member, ok bool) {
	if m.start = len(p.out); p.peek() != '"' {
		return m, p.want("a name in double quotes")
	}
	if !p.text() {
		return m, false
	}
	if m.colon = len(p.out); !p.take(':') {
		return m, p.want("':'")
	}
	ok = p.value(depth)
	m.end = len(p.out)
	return m, ok
}

// compare orders members by name. Escapes matter only where the names part.
func (p *parser) compare(a, b member) int {
	x, y := p.out[a.start:a.colon], p.out[b.start:b.colon]
	for i := 1; ; i++ {
		switch {
		case x[i] == '\\' || y[i] == '\\':
			return bytes.Compare(Text(x), Text(y))
		case x[i] == '"' || y[i] == '"':
			return len(x) - len(y)
		case x[i] != y[i]:
			return int(x[i]) - int(y[i])
		}
	}
}

// reorder sorts the members that end the output, using the room after them.
func (p *parser) reorder(members []member) bool {
	start, end := members[0].start, len(p.out)
	slices.SortFunc(members, p.compare)
	for i, m := range members {
		if i > 0 && p.compare(members[i-1], m) == 0 {
			return p.fail(fmt.Sprintf("the name %.80q occurs twice in the object that ends", Text(p.out[m.start:m.colon])))
		}
		p.out = append(append(p.out, p.out[m.start:m.end]...), ',')
	}
	copy(p.out[start:end], p.out[end:])
	p.out = p.out[:end]
	return true
}
