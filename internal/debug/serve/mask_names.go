package serve

import (
	"regexp"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/jsondiff"
)

// names is what an answer's values say of the names of their fields. No pattern tells a program's name from a user's,
// so one shows only if the answer proves it to be a record's, and never has it as data.
type names struct{ ofRecords, texts map[string]bool }

func (n names) learn(value any) {
	switch value := value.(type) {
	case map[string]any:
		isRecord := jsondiff.IsRecord(value)
		operation, _ := jsondiff.Operation(value)
		for name, field := range value {
			if n.ofRecords[name] = n.ofRecords[name] || isRecord; name != operation {
				n.learn(field)
			}
		}
	case []any:
		for _, item := range value {
			n.learn(item)
		}
	case string:
		n.texts[value] = true
	}
}

func (n names) shows(name string) bool {
	return n.ofRecords[name] && !n.texts[name] && jsondiff.IsProgrammersName(name)
}

var (
	fieldInPath = regexp.MustCompile(`\.[$@]?\w+`)
	// fieldInShape leaves out the field of an operation, which a colon and its word follow.
	fieldInShape = regexp.MustCompile(`[$@]?\w+(?::[$@]?\w[\w./:-]*)?`)
	hiddenFields = regexp.MustCompile(`(\.\.\.,)+\.\.\.`)
)

// inPaths masks the shapes of paths, as in list:*.cards[].title.
func (n names) inPaths(shapes []string) (masked []string) {
	for _, shape := range shapes {
		shape = fieldInPath.ReplaceAllStringFunc(shape, func(part string) string {
			if n.shows(part[1:]) {
				return part
			}
			return ".*"
		})
		if !slices.Contains(masked, shape) {
			masked = append(masked, shape)
		}
	}
	return masked
}

// inPayloads masks the shapes of payloads, as in {key,n,op:add}.
func (n names) inPayloads(shapes string) string {
	masked := strings.Split(shapes, " and ")
	for i, shape := range masked {
		if !strings.Contains(shape, "{") { // it names a kind of value
			continue
		}
		shape = fieldInShape.ReplaceAllStringFunc(shape, func(field string) string {
			if strings.Contains(field, ":") || n.shows(field) {
				return field
			}
			return "..."
		})
		masked[i] = hiddenFields.ReplaceAllString(shape, "...")
	}
	return strings.Join(masked, " and ")
}
