package lines

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// given counts a field, unless it is absent or null.
func given(value []byte) int {
	if canon.IsNull(value) {
		return 0
	}
	return 1
}

// present returns a key's value as records hold it: nothing for null.
func present(value []byte) []byte {
	if canon.IsNull(value) {
		return nil
	}
	return value
}

func parseName(field string, value []byte) (string, error) {
	name := borrow(canon.Text(value))
	if name == "" || len(name) > history.MaxNameBytes || !utf8.ValidString(name) {
		return "", wrong(field, value, fmt.Sprintf("a string of 1 to %d bytes of UTF-8", history.MaxNameBytes))
	}
	return name, nil
}

func parsePos(field string, value []byte) (history.Pos, error) {
	pos, ok := canon.Int(value)
	if !ok || pos < 1 || pos > history.MaxPos {
		return 0, wrong(field, value, "a whole number from 1 to 2^62")
	}
	return history.Pos(pos), nil
}

func optionalText(field string, value []byte) (string, error) {
	if !canon.IsNull(value) && !canon.IsText(value) {
		return "", wrong(field, value, "a string")
	}
	return borrow(canon.Text(value)), nil
}

func parseID(field string, value []byte) (history.ID, error) {
	id, err := history.ParseID(borrow(canon.Text(value)))
	if err != nil || !utf8.ValidString(id.Origin) {
		return id, wrong(field, value, `an event id: "origin:seq", with seq from 1 to 2^62`)
	}
	return id, nil
}

// parseTime reads RFC 3339, which also allows lower case, a space for the T,
// and a leap second. It also takes strftime's offset, which has no colon.
func parseTime(value []byte) (nanos int64, err error) {
	text := borrow(canon.Text(value))
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		const seconds = len("2006-01-02T15:04:")
		text = strings.Replace(strings.ToUpper(text), " ", "T", 1)
		if len(text) > seconds && strings.HasPrefix(text[seconds:], "60") {
			text = text[:seconds] + "59" + text[seconds+2:]
		}
		if t, err = time.Parse(time.RFC3339, text); err != nil {
			t, err = time.Parse("2006-01-02T15:04:05Z0700", text)
		}
	}
	if err != nil {
		return 0, wrong("time", value, "an RFC 3339 time such as 2026-01-02T15:04:05Z")
	}
	// A clock may be wrong by any amount. Sub stops at the years 1678 and 2262, where UnixNano wraps.
	return int64(t.Sub(time.Unix(0, 0))), nil
}

func wrong(field string, value []byte, want string) error {
	if value == nil {
		return fmt.Errorf("%q is missing: want %s", field, want)
	}
	return fmt.Errorf("%q has %.80s: want %s", field, value, want)
}

// borrow views the parser's buffer as a string, which saves an allocation for each name.
func borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
