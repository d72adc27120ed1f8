package history

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// An ID has only the number of "kim:0003", but a reducer may store or sort the text. So the width is a mark
// of the record's build, after its caveats and before the marks of numbers.go: v1 (id in 4 digits).
const (
	paddingMark, paddingEnd = "(id in ", " digits)"
	mostIDDigits            = 64
)

// CutPadding parts a build, as ParseNumberMarks leaves it, from the width of its event's number. That is zero if it had no padding.
func CutPadding(marked string) (build string, digits int) {
	rest, has := strings.CutSuffix(marked, paddingEnd)
	if !has {
		return marked, 0
	}
	at := strings.LastIndex(rest, paddingMark)
	if at < 0 {
		return marked, 0
	}
	digits, err := strconv.Atoi(rest[at+len(paddingMark):])
	if err != nil || digits < 1 || digits > mostIDDigits {
		return marked, 0
	}
	return cmp.Or(strings.TrimSuffix(rest[:at], " "), DefaultBuild), digits
}

// Padded is String, with zeros before a number of fewer digits.
func (id ID) Padded(digits int) string {
	if digits == 0 {
		return id.String()
	}
	return fmt.Sprintf("%s:%0*d", id.Origin, digits, id.Seq)
}

// MarkPadding notes the width of the event's number, if the text that gave its ID has zeros before that.
// It replaces Extra, and doesn't write into it.
func (r *Record) MarkPadding(id string) {
	number := id[len(r.ID.Origin)+1:]
	if number[0] != '0' || len(number) > mostIDDigits {
		return
	}
	_, floats := cutFloats(r.MarkedBuild())
	build, isExact := ParseNumberMarks(r.MarkedBuild())
	build, _ = CutPadding(build)
	if r.setBuild(build, paddingMark+strconv.Itoa(len(number))+paddingEnd); isExact {
		r.MarkExactDecimals()
	}
	r.markFloats(floats)
}

// WithStoredPadding is for a record of v0.6, which marked no padding. If the event has newly stored its own id,
// and only with zeros before the number, it returns a copy with that mark. Otherwise it returns the record itself.
func (r *Record) WithStoredPadding() *Record {
	for i := range r.Changes {
		c := &r.Changes[i]
		if !bytes.Contains(c.After, []byte(":0")) {
			continue
		}
		id := paddedIn(c.After, r.ID)
		if id == "" || id == paddedIn(c.Before, r.ID) || bytes.Contains(c.After, []byte(`"`+r.ID.String()+`"`)) || bytes.Contains(r.Payload, []byte(id)) {
			continue
		}
		marked := *r
		marked.MarkPadding(id)
		return &marked
	}
	return r
}

// paddedIn returns the first text in a JSON value that is an id with zeros before its number, or nothing.
func paddedIn(value []byte, id ID) string {
	origin, number := []byte(`"`+id.Origin+":0"), strconv.FormatUint(id.Seq, 10)
	for {
		_, rest, found := bytes.Cut(value, origin)
		if !found {
			return ""
		}
		if value = bytes.TrimLeft(rest, "0"); bytes.HasPrefix(value, []byte(number+`"`)) {
			return id.Padded(1 + len(rest) - len(value) + len(number))
		}
	}
}
