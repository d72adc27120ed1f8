// Package expected says whether two values differ only where an operator has said that a build is meant to differ.
// It decides who is paged, and no verdict may depend on it.
package expected

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/format/canon"
)

// anyPart stands in a path for any one key, field or index. At a part's end it stands for the rest of a name.
const anyPart = "*"

var (
	// printedIndex is a list's item as reports write it. An empty one is any.
	printedIndex = regexp.MustCompile(`\[(\d*)\]`)
	// printedRemark is what reports add to a path, to say how a list differs.
	printedRemark = regexp.MustCompile(` \((reordered|only in one|moved from \d+)\)$`)
)

// Rule says that a build is meant to differ from others at a path, and below it.
type Rule struct {
	Build string    `json:"build"`
	Path  string    `json:"path"`  // a key and its fields, joined by dots
	Until time.Time `json:"until"` // it is for the records through then
}

// HasSameScope reports whether two rules differ at most in their ends.
func (r Rule) HasSameScope(other Rule) bool { return r.Build == other.Build && r.Path == other.Path }

// CheckPath fails for a path that is likely to be a slip.
func CheckPath(path string) error {
	if remark := printedRemark.FindString(path); remark != "" {
		return fmt.Errorf("an expectation covers any difference at a path, so give it without %q", strings.TrimSpace(remark))
	}
	for part := range strings.SplitSeq(path, ".") {
		if part == "" {
			return errors.New("want a key and its fields, joined by dots, such as cards.*.edited")
		}
	}
	return nil
}

// Set is the rules of one room. Its methods don't change it.
type Set []Rule

// Digest tells sets apart. That of an empty one is zero.
func (s Set) Digest() (digest uint64) {
	for _, r := range s {
		digest += xxh3.HashString(fmt.Sprintf("%q %q %d", r.Build, r.Path, r.Until.Unix()))
	}
	return digest
}

// Where returns the rules for which something holds.
func (s Set) Where(holds func(Rule) bool) Set {
	return slices.DeleteFunc(slices.Clone(s), func(r Rule) bool { return !holds(r) })
}

// Pair is two values of a key, as canonical JSON. An absent one is empty.
type Pair struct {
	Key  string
	X, Y []byte
}

// Explain reports whether each difference in some pairs lies at the path of a rule. It returns the first rule that it needs, or nil if nothing differs.
func (s Set) Explain(pairs ...Pair) (first *Rule, wholly bool) {
	w := walk{}
	for _, p := range pairs {
		if !w.differsWithin(step(s.trails(), p.Key), p.X, p.Y) {
			return nil, false
		}
	}
	return w.first, true
}

// trail is a rule whose path has been followed so far.
type trail struct {
	rule  *Rule
	rest  string
	ended bool
}

func (s Set) trails() []trail {
	trails := make([]trail, 0, len(s))
	for i := range s {
		trails = append(trails, trail{rule: &s[i], rest: s[i].Path})
		if strings.Contains(s[i].Path, "[") { // which may also be part of a name
			dotted := printedIndex.ReplaceAllString(strings.ReplaceAll(s[i].Path, "[]", "."+anyPart), ".$1")
			trails = append(trails, trail{rule: &s[i], rest: dotted})
		}
	}
	return trails
}

func matches(part, name string) bool {
	start, isOpen := strings.CutSuffix(part, anyPart)
	return part == name || isOpen && strings.HasPrefix(name, start)
}

// step returns the trails that go on through a name. One that has dots may be one part of a path, or as many as it has.
func step(trails []trail, name string) []trail { return appendSteps(nil, trails, name) }

func appendSteps(next, trails []trail, name string) []trail {
	for _, t := range trails {
		if part, rest, more := strings.Cut(t.rest, "."); matches(part, name) {
			next = append(next, trail{t.rule, rest, !more})
		}
		if !strings.Contains(name, ".") {
			continue
		}
		next = t.appendThrough(next, name)
	}
	return next
}

// appendThrough takes a name's pieces for parts. A star may also stand for all that are left, as in a collection's key for an id with dots.
func (t trail) appendThrough(next []trail, dotted string) []trail {
	for isFirst, hasMore := true, true; hasMore && !t.ended; isFirst = false { // once the trail has ended, the name lies below the path
		var piece string
		piece, dotted, hasMore = strings.Cut(dotted, ".")
		part, rest, more := strings.Cut(t.rest, ".")
		if !matches(part, piece) {
			return next
		}
		if t.rest, t.ended = rest, !more; part == anyPart && hasMore && more && !isFirst {
			next = append(next, t)
		}
	}
	return append(next, t)
}

// walk goes through two values side by side, as far as some path does.
type walk struct{ first *Rule }

func (w *walk) differsWithin(trails []trail, x, y []byte) bool {
	if bytes.Equal(x, y) {
		return true
	}
	if i := slices.IndexFunc(trails, func(t trail) bool { return t.ended }); i >= 0 {
		if w.first == nil {
			w.first = trails[i].rule
		}
		return true
	}
	if len(trails) == 0 || !areAlikeInKind(x, y) {
		return false
	}
	others := partsOf(y)
	unmatched := make(map[string][]byte, len(others))
	for _, p := range others {
		unmatched[p.name] = p.value
	}
	within := func(name string, x, y []byte) bool {
		return bytes.Equal(x, y) || w.differsWithin(step(trails, name), x, y)
	}
	for _, p := range partsOf(x) {
		if !within(p.name, p.value, unmatched[p.name]) {
			return false
		}
		delete(unmatched, p.name)
	}
	return !slices.ContainsFunc(others, func(p part) bool { return !within(p.name, nil, unmatched[p.name]) })
}

// areAlikeInKind reports whether two values differ only in their parts. An absent one is like a value that has some, as when a build adds the object for its new field.
func areAlikeInKind(x, y []byte) bool {
	if len(x) == 0 {
		x, y = y, x
	}
	if len(y) == 0 {
		return len(partsOf(x)) > 0
	}
	return canon.IsObject(x) && canon.IsObject(y) || canon.IsArray(x) && canon.IsArray(y)
}

// part is a field of an object, or an item of an array.
type part struct {
	name  string
	value []byte
}

func partsOf(value []byte) (parts []part) {
	if canon.IsObject(value) {
		for name, field := range canon.Members(value) {
			parts = append(parts, part{string(name), field})
		}
	} else if canon.IsArray(value) {
		for item := range canon.Elements(value) {
			parts = append(parts, part{strconv.Itoa(len(parts)), item})
		}
	}
	return parts
}
