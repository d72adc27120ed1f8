package sweep

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	maxShapeFields = 12
	maxShapeDepth  = 3
)

var (
	// operationFields are where payloads usually say what they do, the likeliest first.
	operationFields = []string{"op", "operation", "action", "cmd", "command", "method", "type", "_type", "kind", "event", "t"}
	// A word has no digit but at its end, which sets names in a program apart from most ids.
	word = regexp.MustCompile(`^[$@]?[A-Za-z_][A-Za-z_./:-]{0,39}[0-9]?$`)
)

// shapeOf describes a payload by its fields and its operation, as in {key,n,op:add}.
// It leaves out whatever is likely to differ between two events of one sort.
func shapeOf(payload []byte) string {
	var value any
	if json.Unmarshal(payload, &value) != nil {
		return "?" // it has a number that no double holds
	}
	shape, _ := describe(value, maxShapeDepth)
	return shape
}

func describe(value any, depth int) (shape string, hasOperation bool) {
	switch value := value.(type) {
	case map[string]any:
		return describeObject(value, depth)
	case []any:
		if len(value) > 0 && depth > 1 {
			if shape, hasOperation = describe(value[0], depth-1); hasOperation {
				return "[" + shape + "]", true
			}
		}
		return "array", false
	case string:
		return "string", false
	case float64:
		return "number", false
	case bool:
		return "boolean", false
	}
	return "null", false
}

// describeObject looks inside a field only for want of an operation, since values may have any form.
func describeObject(object map[string]any, depth int) (shape string, hasOperation bool) {
	details := map[string]string{}
	for _, name := range operationFields {
		if text, _ := object[name].(string); word.MatchString(text) {
			details[name] = ":" + text
			break
		}
	}
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(object)) {
		if !word.MatchString(name) {
			continue
		}
		if len(details) == 0 && depth > 1 {
			if inner, found := describe(object[name], depth-1); found {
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
