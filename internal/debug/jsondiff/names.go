package jsondiff

import (
	"reflect"
	"regexp"
)

var (
	programmersName = regexp.MustCompile(`^[$@]?[A-Za-z_]{1,32}[0-9]?$`)
	// operationFields are where payloads usually say what they do, the likeliest first.
	operationFields = []string{"op", "operation", "action", "cmd", "command", "method", "type", "_type", "kind", "event", "t"}
	// An operation's word has no digit but at its end, which sets names in a program apart from most ids.
	operationWord = regexp.MustCompile(`^[$@]?[A-Za-z_][A-Za-z_./:-]{0,39}[0-9]?$`)
)

// IsProgrammersName reports whether a field's name has a form that a program might give it, as an id or an address hasn't.
func IsProgrammersName(name string) bool { return programmersName.MatchString(name) }

// Operation returns the field in which an object says what it does, with that word, or nothing.
func Operation(object map[string]any) (field, word string) {
	for _, name := range operationFields {
		if text, _ := object[name].(string); operationWord.MatchString(text) {
			return name, text
		}
	}
	return "", ""
}

// IsRecord reports whether an object shows that its names are a program's. A map's values are all of one kind, or null.
func IsRecord(object map[string]any) bool {
	kinds := map[reflect.Type]bool{}
	for _, value := range object {
		if value != nil {
			kinds[reflect.TypeOf(value)] = true
		}
	}
	field, _ := Operation(object)
	return len(kinds) > 1 || field != ""
}
