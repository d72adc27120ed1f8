package render

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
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

// ChangedPaths lists where two values of a key differ, as in "cards.todo[2].title".
func ChangedPaths(key string, x, y []byte) []string {
	first, firstErr := Decode(x)
	second, secondErr := Decode(y)
	if firstErr != nil || secondErr != nil {
		return []string{key}
	}
	return appendChanged(nil, key, first, second)
}

// mostPaths is where the list of one key's changes ends.
const mostPaths = 100

func appendChanged(paths []string, path string, x, y any) []string {
	if len(paths) >= mostPaths || reflect.DeepEqual(x, y) {
		return paths
	}
	xParts, yParts := partsOf(x), partsOf(y)
	if xParts == nil || reflect.TypeOf(x) != reflect.TypeOf(y) {
		return append(paths, path)
	}
	steps := slices.AppendSeq(slices.Collect(maps.Keys(xParts)), maps.Keys(yParts))
	slices.Sort(steps)
	for _, step := range slices.Compact(steps) {
		paths = appendChanged(paths, path+step, partOrAbsent(xParts, step), partOrAbsent(yParts, step))
	}
	return paths
}

// partsOf returns what an object or an array holds, by the step that leads to it. Any other value gives nil.
func partsOf(value any) map[string]any {
	parts := map[string]any{}
	switch value := value.(type) {
	case map[string]any:
		for name, part := range value {
			parts["."+name] = part
		}
	case []any:
		for i, part := range value {
			parts[fmt.Sprintf("[%d]", i)] = part
		}
	default:
		return nil
	}
	return parts
}

// partOrAbsent tells a part that isn't there from one that is null.
func partOrAbsent(parts map[string]any, step string) any {
	if part, present := parts[step]; present {
		return part
	}
	return struct{}{}
}
