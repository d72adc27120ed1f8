package serve

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/sweep"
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
		values = masked(values)
		Equal(t, "what is left besides the shape", shapeParts.ReplaceAllString(string(values[0]), ""), "")
		Equal(t, "equal once masked", bytes.Equal(values[0], values[1]), equal)
		Equal(t, "no path changed", changes == 0, equal)
		Equal(t, "changed paths once masked", len(jsondiff.ChangedPaths("k", values[0], values[1])), changes)
	})
}

func TestANameShowsOnlyIfTheAnswerProvesItARecords(t *testing.T) {
	for values, want := range map[string]string{
		`{"title":"x","votes":1}`:                    "title votes",
		`{"alice":"1A","bob":null}`:                  "",
		`{"alice":{"seat":"1A","paid":true}}`:        "paid seat",
		`{"op":"seat","name":"kim","seat":"1A"}`:     "name op seat",
		`[{"alice":1,"bob":"x"},"alice"]`:            "bob",
		`[{"title":"x"},{"title":"y","votes":null}]`: "",
		`[{"title":"x"},{"title":"y","votes":0}]`:    "title title votes",
	} {
		var shows []string
		for _, name := range regexp.MustCompile(`"(\w+)":`).FindAllSubmatch(masked(json.RawMessage(values)), -1) {
			shows = append(shows, string(name[1]))
		}
		Equal(t, values, strings.Join(shows, " "), want)
	}
}

func TestOpenBugMaskingHidesTheKeysOfAMapWithMixedValues(t *testing.T) {
	OpenBug(t, "masking-shows-the-keys-of-a-map-with-mixed-values")
	for _, value := range []string{`{"alice":"1A","bob":false}`, `{"alice":"aisle","type":"window"}`} {
		Equal(t, "a name shows in "+value, bytes.Contains(masked(json.RawMessage(value)), []byte("alice")), false)
	}
}

func TestARowsShapesKeepOnlyTheirOperationsAndKeys(t *testing.T) {
	row := masked(sweep.Cause{
		Payload: "{alice,bob,op:cards/add,...} and {maria:[{n,type:set}]} and number", Paths: []string{"seats.alice", "seats.bob", "list:*.maria[] (reordered)"},
	})
	Equal(t, "payloads", row.Payload, "{...,op:cards/add,...} and {...:[{...,type:set}]} and number")
	Equal(t, "paths", row.Paths, []string{"seats.*", "list:*.*[] (reordered)"})
}

func TestANewFieldIsHiddenUntilItIsAllowed(t *testing.T) {
	type novel struct{ Text string }
	type failure struct { // which passes for the listed one
		Title, Quote string
		Advice       novel
	}
	Equal(t, "once masked", masked(failure{"shown", "secret", novel{"secret"}}), failure{Title: "shown"})
}

func TestEachFieldOfAnAnswerIsShownOrHiddenOnPurpose(t *testing.T) {
	unmet := maps.Clone(shown)
	var check func(reflect.Type)
	check = func(part reflect.Type) {
		switch name := part.String(); part.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			check(part.Elem())
		case reflect.Struct:
			if _, isNew := unmet[name]; !isNew && shown[name] != "" {
				return
			}
			delete(unmet, name)
			for field := range part.Fields() {
				if listed := strings.Fields(shown[name]); slices.Contains(listed, field.Name) {
					check(field.Type)
				} else if field.IsExported() && !slices.Contains(listed, "-"+field.Name) {
					t.Errorf("masking empties %s.%s: add it to mask_shown.go, with a minus if it may hold content that isn't JSON", name, field.Name)
				}
			}
		}
	}
	for _, found := range []answer{bisected{}, event{}, differences{}, keptFacts{}, savedLogs{}, incidentList{}, failure{}} {
		check(reflect.TypeOf(found))
	}
	Equal(t, "listed structs that no answer has", len(unmet), 0)
}
