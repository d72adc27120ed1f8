package history

import (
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

// PaddedWidth returns how many digits the number in an id's text has, if the first is a zero. Otherwise it returns zero.
func PaddedWidth(id string) int {
	number := id[strings.LastIndexByte(id, ':')+1:]
	if !strings.HasPrefix(number, "0") || len(number) > mostIDDigits {
		return 0
	}
	return len(number)
}

// MarkPadding notes the width of the event's number, if the text that gave its ID has zeros before that.
// It replaces Extra, and doesn't write into it.
func (r *Record) MarkPadding(id string) {
	digits := PaddedWidth(id)
	if digits == 0 {
		return
	}
	_, floats := cutFloats(r.MarkedBuild())
	build, isExact := ParseNumberMarks(r.MarkedBuild())
	build, _ = CutPadding(build)
	if r.setBuild(build, paddingMark+strconv.Itoa(digits)+paddingEnd); isExact {
		r.MarkExactDecimals()
	}
	r.markFloats(floats)
}
