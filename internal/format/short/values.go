package short

import (
	"bytes"
	"strings"

	"example.com/splitpoint/internal/format/field"
)

// Values is what one run's records have left under each key.
type Values map[string][]byte

// Get returns nil for a key that has none.
func (v Values) Get(key string) []byte { return v[key] }

// Clone returns values that share no memory with these.
func (v Values) Clone() Values {
	clone := make(Values, len(v))
	for key, value := range v {
		clone[strings.Clone(key)] = bytes.Clone(value)
	}
	return clone
}

// Spell appends a run's next content, whole, and notes what it leaves. It must be given every record since
// the last that may be rested on. It checks no chain, which its caller must.
func (v Values) Spell(b, content []byte) ([]byte, error) {
	var e event
	if !e.open(content) {
		if Is(content) {
			return b, ErrMalformed
		}
		return append(b, content...), nil
	}
	limit := len(b) + Size(content)
	whole := append(append(b, e.flags), e.head...)
	for c := new(change); e.next(c); {
		before, after, ok := c.before, bytes.Clone(c.after), true
		if c.asLeft {
			if before = v[c.key]; len(before) == 0 {
				return b, ErrUnknown
			}
		}
		if whole = field.Text(field.Text(whole, c.key), before); c.unchanged {
			after, whole = bytes.Clone(before), append(whole, 0)
		} else {
			if e.short {
				after, ok = e.applyEdit(nil, before, c.after, limit-len(whole))
			}
			whole = appendOptional(whole, after)
		}
		if !ok || len(whole) > limit {
			return b, ErrMalformed
		}
		v[strings.Clone(c.key)] = after
	}
	if whole = append(whole, e.in.Rest()...); e.in.Failed() || len(whole) > limit {
		return b, ErrMalformed
	}
	return whole, nil
}
