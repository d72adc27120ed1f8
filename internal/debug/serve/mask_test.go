package serve

import (
	"bytes"
	"encoding/json"
	"reflect"
	"regexp"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/jsondiff"
)

func FuzzMaskLeavesOnlyShapesAndKeepsDifferences(f *testing.F) {
	f.Add(`{"a":[1,"x",true,null],"kim@x.org":{}}`, `{"a":[1,"y",true],"lee@x.org":{}}`)
	f.Add(`{"a":null}`, `{}`)
	f.Add(`"1"`, `1`)
	f.Add(`12345678901234567890`, `12345678901234567891`)
	f.Add(`["<string #2>","a"]`, `["<string #2>","a"]`)
	shapeParts := regexp.MustCompile(`"<(string|number|boolean) #\d+>"|"[$@]?[A-Za-z_]+\d?":|null|[][{},:]`)
	f.Fuzz(func(t *testing.T, x, y string) {
		values := [2]json.RawMessage{[]byte(x), []byte(y)}
		if !json.Valid(values[0]) || !json.Valid(values[1]) {
			return
		}
		equal := reflect.DeepEqual(Must(jsondiff.Decode(values[0])), Must(jsondiff.Decode(values[1])))
		changes := len(jsondiff.ChangedPaths("k", values[0], values[1]))
		mask(&values)
		Equal(t, "what is left besides the shape", shapeParts.ReplaceAllString(string(values[0]), ""), "")
		Equal(t, "equal once masked", bytes.Equal(values[0], values[1]), equal)
		Equal(t, "no path changed", changes == 0, equal)
		Equal(t, "changed paths once masked", len(jsondiff.ChangedPaths("k", values[0], values[1])), changes)
	})
}
