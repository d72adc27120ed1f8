package jsondiff

import (
	"bytes"
	"encoding/json"
	"errors"

	"example.com/splitpoint/internal/format/canon"
)

var errNoJSON = errors.New("a captured value is no JSON")

// Decode reads captured JSON with its numbers exact, and its strings as canon.Text gives them, so that
// values which differ only in a lone surrogate still do. An absent value is nil.
func Decode(captured []byte) (any, error) {
	if len(captured) == 0 {
		return nil, nil
	}
	if !json.Valid(captured) {
		return nil, errNoJSON
	}
	d := decoder{json.NewDecoder(bytes.NewReader(captured)), captured}
	d.UseNumber()
	return d.value(), nil
}

type decoder struct {
	*json.Decoder
	text []byte // valid, so no token fails
}

func (d decoder) value() any {
	from := d.InputOffset()
	token, _ := d.Token()
	switch token {
	case json.Delim('['):
		items := []any{}
		for d.More() {
			items = append(items, d.value())
		}
		_, _ = d.Token()
		return items
	case json.Delim('{'):
		fields := map[string]any{}
		for d.More() {
			name := d.value().(string)
			fields[name] = d.value()
		}
		_, _ = d.Token()
		return fields
	}
	if _, isText := token.(string); isText {
		spelt := d.text[from:d.InputOffset()]
		return string(canon.Text(spelt[bytes.IndexByte(spelt, '"'):]))
	}
	return token
}
