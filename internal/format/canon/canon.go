// Package canon gives every JSON value one spelling, so that equal values have
// equal bytes and equal hashes.
//
// Canonical JSON has no white space. An object's members are sorted by their
// names' UTF-8 bytes. Strings escape only what they must (RFC 8785), and lone
// surrogates.
//
// Numbers are exact decimals, so 1.0 and 1e0 are 1. But one that has a fraction or an
// exponent and at most 17 digits, and that some printer gives for a double, is first
// rounded to that double's shortest decimal. A shortest decimal is written as
// ECMAScript writes it, and other whole numbers in plain digits.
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
func Append(dst, src []byte) ([]byte, error) { return appendRespelt(dst, src, nil) }

func appendRespelt(dst, src []byte, respell func(out, number []byte) []byte) ([]byte, error) {
	return parser{src: src, out: dst, respell: respell}.appendWhole()
}

func (p parser) appendWhole() ([]byte, error) {
	dst := p.out
	if !p.whole(0) {
		return dst, p.err
	}
	return p.out, nil
}

// Fields calls visit with each unescaped name of the object in src, and its
// canonical value. That is quicker than Append and then Members, but the names
// come in src's order, and repeats among them are the caller's to refuse. They
// and their values lie in src, or in buffer, which Fields returns for another call.
// Sole says that the value is an object of one member, which SoleMember takes apart. It also reports whether some number had a Spelling that isn't Plain.
func (f Form) Fields(buffer, src []byte, visit func(name, value []byte, sole bool)) (_ []byte, hadSpelling bool, _ error) {
	p := parser{src: src, out: buffer[:0], form: f}
	if !p.take('{') {
		p.want("an object")
	}
	for more := p.err == nil && p.peek() != '}'; more; more = p.take(',') {
		name, ok := p.name()
		p.peek()
		p.copied = p.at // only the value is wanted
		start, from := len(p.out), p.at
		if !ok || !p.value(1) {
			break
		}
		sole := src[from] == '{' && p.sole
		if p.copied == from {
			visit(name, src[from:p.at:p.at], sole)
		} else {
			p.flush()
			visit(name, slices.Clip(p.out[start:]), sole)
		}
		p.copied = p.at
	}
	if p.err == nil && p.closeObject() {
		p.end()
	}
	return p.out, p.hadSpelling, p.err
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Value returns the canonical form of src: src itself, with no allocation, if
// it is canonical already.
func Value(src []byte) ([]byte, error) { return Usual.Value(src) }

// Value is the package's Value in this form.
func (f Form) Value(src []byte) ([]byte, error) {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	var err error
	if *buffer, err = f.Append((*buffer)[:0], src); err != nil {
		return nil, err
	}
	if bytes.Equal(*buffer, src) {
		return src, nil
	}
	return bytes.Clone(*buffer), nil
}

// parser rewrites src into out in one pass. Its methods report success, and
// leave the cause of a failure in err.
//
// Most of any text stays as it is, so that is copied in long stretches: the
// output so far is out, and then src from copied up to at.
type parser struct {
	src, out    []byte
	copied, at  int
	err         error
	respell     func(out, number []byte) []byte // if set, it appends each number that a double can hold
	roundsShort bool                            // as the Rounding of that name
	form        Form
	edit        edit
	hadSpelling bool // some number had one that isn't Plain
	sole        bool // the object that ended last had one member
}

// whole rewrites all of the source, as one value at a depth.
func (p *parser) whole(depth int) bool {
	if !p.value(depth) || !p.end() {
		return false
	}
	p.flush()
	return true
}

// size is the length of the output so far.
func (p *parser) size() int { return len(p.out) + p.at - p.copied }

func (p *parser) flush() { p.drop(p.at) }

// drop brings out up to date, but leaves out what was read from an offset on.
func (p *parser) drop(from int) { p.out, p.copied = append(p.out, p.src[p.copied:from]...), p.at }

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
	if p.at < len(p.src) && p.src[p.at] > ' ' {
		return p.src[p.at]
	}
	return p.skipSpace()
}

func (p *parser) skipSpace() (next byte) {
	from := p.at
	for ; p.at < len(p.src); p.at++ {
		if c := p.src[p.at]; c != ' ' && c != '\n' && c != '\r' && c != '\t' {
			next = c
			break
		}
	}
	p.drop(from)
	return next
}

func (p *parser) end() bool {
	p.peek()
	return p.at == len(p.src) || p.fail("text after the JSON value")
}

// take passes the next byte if it is c.
func (p *parser) take(c byte) bool {
	if p.at < len(p.src) && p.src[p.at] <= ' ' {
		p.skipSpace()
	}
	return p.skip(c, c)
}

// skip passes the very next byte if it is a or b.
func (p *parser) skip(a, b byte) bool {
	found := p.at < len(p.src) && (p.src[p.at] == a || p.src[p.at] == b)
	if found {
		p.at++
	}
	return found
}

func (p *parser) value(depth int) bool {
	switch c := p.peek(); {
	case c == '"':
		_, ok := p.text()
		return ok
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
			p.at = end
			return true
		}
	}
	return p.want("a value")
}

func (p *parser) array(depth int) bool {
	if p.at++; p.take(']') {
		return true
	}
	for p.inner(depth) {
		if !p.take(',') {
			return p.take(']') || p.want("',' or ']'")
		}
	}
	return false
}

func (p *parser) object(depth int) bool {
	if p.at++; p.take('}') {
		p.sole = false
		return true
	}
	var members memberList
	var previous []byte
	sorted := true
	for more := true; more; more = p.take(',') {
		start := p.size()
		name, ok := p.name()
		if !ok || !p.inner(depth) {
			return false
		}
		sorted = sorted && (members.count == 0 || bytes.Compare(previous, name) < 0)
		previous = name
		members.add(member{name, start, p.size()})
	}
	sorted = sorted || p.reorder(members.all())
	members.release()
	p.sole = members.count == 1
	return sorted && p.closeObject()
}

func (p *parser) closeObject() bool { return p.take('}') || p.want("',' or '}'") }

// name reads a member's name, and the colon.
func (p *parser) name() (name []byte, ok bool) {
	if name, ok := p.plainName(); ok {
		return name, true
	}
	if p.peek() != '"' {
		return nil, p.want("a name in double quotes")
	}
	from := p.at
	if name, ok = p.text(); ok && name == nil {
		name = Text(p.src[from:p.at])
	}
	return name, ok && (p.take(':') || p.want("':'"))
}

// plainName is name for the usual kind, which is short and needs no rewriting.
func (p *parser) plainName() (name []byte, ok bool) {
	rest, end := p.src[p.at:], 1
	for end < len(rest) && plain[rest[end]] {
		end++
	}
	if end+1 >= len(rest) || rest[0] != '"' || string(rest[end:end+2]) != `":` {
		return nil, false
	}
	p.at += end + 2
	return rest[1:end], true
}
