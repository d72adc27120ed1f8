// Package jsondiff says where two captured values differ.
package jsondiff

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
)

// Decode reads captured JSON with its numbers exact. An absent value is nil.
func Decode(captured []byte) (value any, _ error) {
	if len(captured) == 0 {
		return nil, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(captured))
	decoder.UseNumber()
	err := decoder.Decode(&value)
	return value, err
}

// Change is one place at which two values of a key differ.
type Change struct {
	Path string // as in "list:7.cards[2].title"
	// Shape leaves out what is likely to be data, as in "list:*.cards[].title". One bug tends to have one in all rooms.
	Shape string
}

func (c Change) extend(step, shape string) Change { return Change{c.Path + step, c.Shape + shape} }

const (
	// mostChanges is where the list of one key's changes ends.
	mostChanges = 100
	// reordered follows the path of an array that has the same items in another order.
	reordered = " (reordered)"
)

var (
	plainWord = regexp.MustCompile(`^[$@]?[A-Za-z_]{1,32}$`)
	keyFamily = regexp.MustCompile(`^[A-Za-z]{1,32}[:/_-]`)
)

// Changes lists where two values of a key differ.
func Changes(key string, x, y []byte) []Change {
	root := Change{key, key}
	if !plainWord.MatchString(key) {
		root.Shape = keyFamily.FindString(key) + "*"
	}
	first, firstErr := Decode(x)
	second, secondErr := Decode(y)
	if firstErr != nil || secondErr != nil {
		return []Change{root}
	}
	return appendChanges(nil, root, first, second)
}

// ChangedPaths lists the paths of Changes.
func ChangedPaths(key string, x, y []byte) (paths []string) {
	for _, change := range Changes(key, x, y) {
		paths = append(paths, change.Path)
	}
	return paths
}

// absent tells a part that isn't there from one that is null.
type absent struct{}

func appendChanges(changes []Change, at Change, x, y any) []Change {
	if len(changes) >= mostChanges || reflect.DeepEqual(x, y) {
		return changes
	}
	if reflect.TypeOf(x) == reflect.TypeOf(y) {
		switch x := x.(type) {
		case map[string]any:
			return appendFields(changes, at, x, y.(map[string]any))
		case []any:
			return appendItems(changes, at, x, y.([]any))
		}
	}
	return append(changes, at)
}

func appendFields(changes []Change, at Change, x, y map[string]any) []Change {
	field := func(object map[string]any, name string) any {
		if value, present := object[name]; present {
			return value
		}
		return absent{}
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(x)), maps.Keys(y))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		shape := name
		if !plainWord.MatchString(name) {
			shape = "*"
		}
		changes = appendChanges(changes, at.extend("."+name, "."+shape), field(x, name), field(y, name))
	}
	return changes
}

func appendItems(changes []Change, at Change, x, y []any) []Change {
	if len(x) == len(y) && slices.Equal(sortedTexts(x), sortedTexts(y)) {
		return append(changes, at.extend(reordered, reordered))
	}
	item := func(array []any, i int) any {
		if i < len(array) {
			return array[i]
		}
		return absent{}
	}
	for i := range max(len(x), len(y)) {
		changes = appendChanges(changes, at.extend(fmt.Sprintf("[%d]", i), "[]"), item(x, i), item(y, i))
	}
	return changes
}

func sortedTexts(items []any) []string {
	texts := make([]string, len(items))
	for i, item := range items {
		text, _ := json.Marshal(item) // it was decoded from JSON
		texts[i] = string(text)
	}
	slices.Sort(texts)
	return texts
}
