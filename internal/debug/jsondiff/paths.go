// Package jsondiff says where two captured values differ.
package jsondiff

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Change is one place at which two values of a key differ.
type Change struct {
	Path string // as in "list:7.cards[2].title"
	// Shape leaves out what is likely to be data, as in "list:*.cards[].title". One bug tends to have one in all rooms.
	Shape string
}

const (
	// MostChanges is where the list of one key's changes ends.
	MostChanges = 100
	// reordered follows the path of an array that has the same items in another order.
	reordered = " (reordered)"
)

var (
	plainWord = regexp.MustCompile(`^[$@]?[A-Za-z_]{1,32}$`)
	keyFamily = regexp.MustCompile(`^[A-Za-z]{1,32}[:/_-]`)
)

// Changes lists where two values of a key differ.
func Changes(key string, x, y []byte) []Change { return new(walk).changesOf(key, x, y) }

func (w *walk) changesOf(key string, x, y []byte) []Change {
	root := Change{key, key}
	if !plainWord.MatchString(key) {
		root.Shape = keyFamily.FindString(key) + "*"
	}
	first, firstErr := Decode(x)
	second, secondErr := Decode(y)
	if firstErr != nil || secondErr != nil {
		return []Change{root}
	}
	w.compare(root, partOf(first), partOf(second))
	return w.changes
}

// ChangedPaths lists the paths of Changes.
func ChangedPaths(key string, x, y []byte) []string { return pathsOf(Changes(key, x, y)) }

// AlignedPaths is ChangedPaths for people. As in Differences, a list's items are lined up first.
func AlignedPaths(key string, x, y []byte) []string {
	return pathsOf((&walk{aligns: true}).changesOf(key, x, y))
}

func pathsOf(changes []Change) (paths []string) {
	for _, change := range changes {
		paths = append(paths, change.Path)
	}
	return paths
}

// part is a value with a digest of all that lies below it, so that no comparison reads that again.
// The zero part is one that isn't there.
type part struct {
	digest [sha256.Size]byte
	fields map[string]part // nil but for an object
	items  []part          // nil but for an array
}

func partOf(value any) (p part) {
	text := fmt.Appendf(nil, "%T ", value)
	switch value := value.(type) {
	case map[string]any:
		p.fields = make(map[string]part, len(value))
		for _, name := range slices.Sorted(maps.Keys(value)) {
			field := partOf(value[name])
			p.fields[name], text = field, append(fmt.Appendf(text, "%q", name), field.digest[:]...)
		}
	case []any:
		p.items = make([]part, len(value))
		for i := range value {
			p.items[i] = partOf(value[i])
			text = append(text, p.items[i].digest[:]...)
		}
	default:
		text = fmt.Append(text, value)
	}
	p.digest = sha256.Sum256(text)
	return p
}

func (p part) item(i int) part {
	if i < len(p.items) {
		return p.items[i]
	}
	return part{}
}

// walk goes through two values side by side.
type walk struct {
	way     []Change // a step for each level
	changes []Change
	aligns  bool
}

func (w *walk) compare(step Change, x, y part) {
	if len(w.changes) >= MostChanges || x.digest == y.digest {
		return
	}
	w.way = append(w.way, step)
	switch {
	case x.fields != nil && y.fields != nil:
		w.compareFields(x.fields, y.fields)
	case x.items == nil || y.items == nil:
		w.note("")
	case haveSameItems(x.items, y.items):
		w.note(reordered)
	case w.aligns:
		w.compareAligned(x.items, y.items)
	default:
		for i := range max(len(x.items), len(y.items)) {
			w.compare(Change{fmt.Sprintf("[%d]", i), "[]"}, x.item(i), y.item(i))
		}
	}
	w.way = w.way[:len(w.way)-1]
}

func (w *walk) compareAligned(x, y []part) {
	digests := func(items []part) (all [][]byte) {
		for i := range items {
			all = append(all, items[i].digest[:])
		}
		return all
	}
	for _, e := range editsOf(digests(x), digests(y)) {
		switch {
		case len(w.changes) >= MostChanges:
			return
		case e.from == nowhere || e.to == nowhere:
			w.note(fmt.Sprintf("[%d] (only in one)", max(e.from, e.to)))
		case x[e.from].digest == y[e.to].digest:
			w.note(fmt.Sprintf("[%d] (moved from %d)", e.to, e.from))
		default:
			w.compare(Change{fmt.Sprintf("[%d]", e.to), "[]"}, x[e.from], y[e.to])
		}
	}
}

func (w *walk) compareFields(x, y map[string]part) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(x)), maps.Keys(y))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		shape := name
		if !plainWord.MatchString(name) {
			shape = "*"
		}
		w.compare(Change{"." + name, "." + shape}, x[name], y[name])
	}
}

func (w *walk) note(remark string) {
	var path, shape strings.Builder
	for _, step := range w.way {
		path.WriteString(step.Path)
		shape.WriteString(step.Shape)
	}
	w.changes = append(w.changes, Change{path.String() + remark, shape.String() + remark})
}

func haveSameItems(x, y []part) bool {
	count := func(items []part) map[[sha256.Size]byte]int {
		counts := map[[sha256.Size]byte]int{}
		for _, item := range items {
			counts[item.digest]++
		}
		return counts
	}
	return len(x) == len(y) && maps.Equal(count(x), count(y))
}
