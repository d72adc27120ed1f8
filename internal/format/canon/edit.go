package canon

import "bytes"

// AppendPair appends the canonical forms of two values, and returns where the second begins.
// It reports false, with dst as it was, if Append would refuse either.
//
// An event mostly changes one part of a large value. So of the second it
// parses only the innermost value that holds all that differs from the first.
func AppendPair(dst, before, after []byte) (out []byte, middle int, ok bool) {
	prefix := commonPrefix(before, after)
	suffix := commonSuffix(before[prefix:], after[prefix:])
	p := parser{src: before, out: dst, edit: edit{sought: true, src: stretch{prefix, len(before) - suffix}}}
	if !p.whole(0) {
		return dst, 0, false
	}
	out, middle = p.out, len(p.out)
	e := p.edit
	if !e.found {
		e = edit{src: stretch{0, len(before)}, out: stretch{len(dst), middle}}
	}
	p = parser{
		src: after[e.src.from : len(after)-(len(before)-e.src.to)],
		out: append(out, out[len(dst):e.out.from]...),
	}
	if p.whole(e.depth) {
		return append(p.out, out[e.out.to:middle]...), middle, true
	}
	// What has taken the value's place may be several, as when an array grows.
	out, err := Append(out, after)
	if err != nil {
		return dst, 0, false
	}
	return out, middle, true
}

type stretch struct{ from, to int }

// edit is a stretch of a parser's source while it is sought, and the innermost value around that once it is found.
type edit struct {
	sought, found bool
	src, out      stretch
	depth         int
}

// inner reads a value of an array or an object.
func (p *parser) inner(depth int) bool {
	if !p.edit.sought {
		return p.value(depth)
	}
	from, start := p.at, p.size()
	ok := p.value(depth)
	if p.edit.sought && from <= p.edit.src.from && p.edit.src.to <= p.at {
		p.edit = edit{found: true, src: stretch{from, p.at}, out: stretch{start, p.size()}, depth: depth}
	}
	return ok
}

// follow moves the value along with its member, now that members lie in this order from an offset on.
func (e *edit) follow(members []member, at int) {
	if !e.found {
		return
	}
	for _, m := range members {
		if m.start <= e.out.from && e.out.from < m.end {
			e.out = stretch{e.out.from - m.start + at, e.out.to - m.start + at}
			return
		}
		at += m.end - m.start + len(",")
	}
}

// strides are how many bytes are compared at a time, as the search closes in on a difference.
var strides = [...]int{256, 16, 1}

func commonPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for _, stride := range strides {
		for n+stride <= most && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
			n += stride
		}
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for _, stride := range strides {
		for n+stride <= most && bytes.Equal(a[len(a)-n-stride:len(a)-n], b[len(b)-n-stride:len(b)-n]) {
			n += stride
		}
	}
	return n
}
