package serve

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/verdict"
)

// maskVerdict leaves a verdict with no content, and says where each split's values differ.
func maskVerdict(v *render.Verdict) {
	scene := v.Scene // the page leaves its content out
	v.Scene = nil
	mask(v)
	v.Scene, v.Masked = scene, true
}

// maskCulprit takes out the content that isn't JSON, once the JSON has been masked.
func maskCulprit(split *verdict.Culprit) {
	split.Proof, split.Evidence.OwnHashes = nil, nil // a product's own hash may be any text
	split.Paths = split.PathShapes
	for i, value := range split.Evidence.Values {
		split.Evidence.Values[i].Paths = jsondiff.ChangedPaths(value.Key, value.Expected, value.Actual)
	}
}

// mask puts shapes in the place of all the captured JSON that a pointer leads to.
// It finds that and the culprits by their types, so a field which an answer gains later is masked too.
func mask(pointer any) {
	m := masker{labels: map[any]string{}, counts: map[string]int{}, visited: map[any]bool{}}
	m.walk(reflect.ValueOf(pointer))
}

// masker numbers each distinct string, number and boolean, so that values which were equal still are, and no others.
// The numbers go by order of appearance in one answer. A digest would let a reader test guesses.
type masker struct {
	labels  map[any]string
	counts  map[string]int // by kind
	visited map[any]bool   // pointers
}

func (m masker) walk(v reflect.Value) {
	if v.Type() == reflect.TypeFor[json.RawMessage]() {
		v.SetBytes(m.maskJSON(v.Bytes()))
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && !m.visited[v.Interface()] {
			m.visited[v.Interface()] = true
			m.walk(v.Elem())
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				m.walk(value)
			}
		}
		if split, isSplit := reflect.TypeAssert[*verdict.Culprit](v.Addr()); isSplit {
			maskCulprit(split)
		}
	case reflect.Slice, reflect.Array:
		for _, item := range v.Seq2() {
			m.walk(item)
		}
	case reflect.Map:
		keys := v.MapKeys()
		slices.SortFunc(keys, func(x, y reflect.Value) int { return strings.Compare(x.String(), y.String()) })
		for _, key := range keys {
			item := reflect.New(v.Type().Elem()).Elem() // a map's own can't be changed in place
			item.Set(v.MapIndex(key))
			m.walk(item)
			v.SetMapIndex(key, item)
		}
	}
}

func (m masker) maskJSON(captured []byte) []byte {
	if len(captured) == 0 {
		return nil
	}
	var masked bytes.Buffer
	value, err := jsondiff.Decode(captured)
	if err != nil || render.JSON(&masked, m.shape(value)) != nil {
		return []byte(`"<unreadable>"`)
	}
	return bytes.TrimSpace(masked.Bytes())
}

func (m masker) shape(value any) any {
	switch value := value.(type) {
	case map[string]any:
		masked := map[string]any{}
		for _, name := range slices.Sorted(maps.Keys(value)) {
			shown := name
			if !jsondiff.IsProgrammersName(name) {
				shown = m.label("string", name)
			}
			masked[shown] = m.shape(value[name])
		}
		return masked
	case []any:
		for i := range value {
			value[i] = m.shape(value[i])
		}
		return value
	case string:
		return m.label("string", value)
	case json.Number:
		return m.label("number", value)
	case bool:
		return m.label("boolean", value)
	}
	return nil
}

func (m masker) label(kind string, value any) string {
	if m.labels[value] == "" {
		m.counts[kind]++
		m.labels[value] = fmt.Sprintf("<%s #%d>", kind, m.counts[kind])
	}
	return m.labels[value]
}
