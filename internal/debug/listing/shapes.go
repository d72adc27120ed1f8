package listing

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
)

const (
	maxShapeFields = 12
	maxShapeDepth  = 3
)

// payloadShapes describes the payloads in an order of its own, since which came first says nothing of the bug.
func payloadShapes(e report.Evidence) string {
	var shapes []string
	for _, payload := range append(slices.Collect(maps.Values(e.Payloads)), e.WithPayload) {
		if len(payload) > 0 {
			shapes = append(shapes, shapeOf(replay.OwnPayload(payload)))
		}
	}
	slices.Sort(shapes)
	return strings.Join(slices.Compact(shapes), " and ")
}

// shapeOf describes a payload by its fields and its operation, as in {key,n,op:add}.
// It leaves out whatever is likely to differ between two events of one sort.
func shapeOf(payload []byte) string {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // it is canonical JSON
	shape, _ := valueShape(value, maxShapeDepth)
	return shape
}

func valueShape(value any, depth int) (shape string, hasOperation bool) {
	switch value := value.(type) {
	case map[string]any:
		return objectShape(value, depth)
	case []any:
		if len(value) > 0 && depth > 1 {
			shape, hasOperation = valueShape(value[0], depth-1)
			if hasOperation {
				return "[" + shape + "]", true
			}
		}
		return "array", false
	case string:
		return "string", false
	case json.Number:
		return "number", false
	case bool:
		return "boolean", false
	}
	return "null", false
}

// objectShape looks inside a field only for want of an operation, since values may have any form.
func objectShape(object map[string]any, depth int) (shape string, hasOperation bool) {
	details := map[string]string{}
	if name, word := jsondiff.Operation(object); name != "" {
		details[name] = ":" + word
	}
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(object)) {
		if !jsondiff.IsProgrammersName(name) {
			continue
		}
		if len(details) == 0 && depth > 1 {
			if inner, found := valueShape(object[name], depth-1); found {
				details[name] = ":" + inner
			}
		}
		if len(fields) < maxShapeFields || details[name] != "" {
			fields = append(fields, name+details[name])
		}
	}
	if len(fields) < len(object) {
		fields = append(fields, "...")
	}
	return "{" + strings.Join(fields, ",") + "}", len(details) > 0
}
