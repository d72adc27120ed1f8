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
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/sweep"
)

// masked returns a copy of an answer that has only what may be shown, with shapes in the place of captured JSON.
func masked[T any](found T) T {
	known := names{map[string]bool{}, map[string]bool{}}
	reader := newMasker(known)
	reader.learns = true
	reader.copy(reflect.ValueOf(found)) // a name shows everywhere in an answer, or nowhere
	return newMasker(known).copy(reflect.ValueOf(found)).Interface().(T)
}

// masker numbers each distinct string, number and boolean, so that values which were equal still are, and no others.
// The numbers go by order of appearance in one answer. A digest would let a reader test guesses.
type masker struct {
	labels map[any]string
	counts map[string]int        // by kind
	copies map[any]reflect.Value // by pointer
	names  names
	learns bool // it only reads the values, for names
}

func newMasker(known names) masker {
	return masker{labels: map[any]string{}, counts: map[string]int{}, copies: map[any]reflect.Value{}, names: known}
}

func (m masker) copy(v reflect.Value) reflect.Value {
	to := reflect.New(v.Type()).Elem()
	switch kind := v.Kind(); {
	case v.IsZero(), kind == reflect.Interface:
	case v.Type() == reflect.TypeFor[json.RawMessage]():
		to.SetBytes(m.maskJSON(v.Bytes()))
	case kind == reflect.Pointer:
		if _, isCopied := m.copies[v.Interface()]; !isCopied {
			pointer := reflect.New(v.Type().Elem())
			m.copies[v.Interface()] = pointer
			pointer.Elem().Set(m.copy(v.Elem()))
		}
		return m.copies[v.Interface()]
	case kind == reflect.Struct:
		m.copyFields(to, v)
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			to.Set(reflect.MakeSlice(v.Type(), v.Len(), v.Len()))
		}
		for i := range v.Len() {
			to.Index(i).Set(m.copy(v.Index(i)))
		}
	case kind == reflect.Map:
		keys := v.MapKeys()
		slices.SortFunc(keys, func(x, y reflect.Value) int { return strings.Compare(x.String(), y.String()) })
		to.Set(reflect.MakeMap(v.Type()))
		for _, key := range keys {
			to.SetMapIndex(key, m.copy(v.MapIndex(key)))
		}
	default:
		return v
	}
	return to
}

// copyFields leaves a listed struct its unexported fields, which no JSON and no template can reach.
func (m masker) copyFields(to, from reflect.Value) {
	list, isListed := shown[from.Type().String()]
	if !isListed {
		return
	}
	if from.Type() == reflect.TypeFor[difference]() { // each key has numbers of its own
		m.labels, m.counts = map[any]string{}, map[string]int{}
	}
	allowed := strings.Fields(list)
	to.Set(from)
	for field, value := range to.Fields() {
		if slices.Contains(allowed, field.Name) {
			value.Set(m.copy(value))
		} else if field.IsExported() {
			value.SetZero()
		}
	}
	if !m.learns {
		m.fillIn(to.Addr().Interface())
	}
}

// fillIn gives a masked struct the paths and shapes that fit the values as they are shown.
func (m masker) fillIn(pointer any) {
	switch part := pointer.(type) {
	case *render.Verdict:
		part.Masked = true
	case *report.Circumstances:
		part.PathShapes = m.names.inPaths(part.PathShapes)
		part.Paths = part.PathShapes
	case *report.Evidence:
		part.Shape = m.names.inPayloads(part.Shape)
	case *sweep.Cause:
		if part.Payload = m.names.inPayloads(part.Payload); !part.Expected { // whose path an operator wrote
			part.Paths = m.names.inPaths(part.Paths)
		}
	case *report.Value:
		part.Paths = jsondiff.AlignedPaths(part.Key, part.Expected, part.Actual)
	case *difference:
		replicas := slices.Sorted(maps.Keys(part.Values))
		part.Paths = jsondiff.AlignedPaths(part.Key, part.Values[replicas[0]], part.Values[replicas[1]])
	}
}

func (m masker) maskJSON(captured []byte) []byte {
	if len(captured) == 0 {
		return nil
	}
	var masked bytes.Buffer
	value, err := jsondiff.Decode(captured)
	if m.learns {
		m.names.learn(value)
		return nil
	}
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
			if !m.names.shows(name) {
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
