package process

import (
	"bytes"
	"errors"
	"strconv"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// Writing and parsing JSON takes longer than most reducers do. So a command that is Serve, in this very program,
// is sent bare lines where a call asks for nothing but its values. Each field follows a separator:
//
//	request  origin, seq, build, payload, then each key and its value before
//	answer   for each key its value after, or "=" if that is the same. A rejection is JSON, as ever.
//
// An absent value is empty. Values pass as they are, as they would to a reducer in this process.
const (
	separator = 0x1f
	unchanged = "="
	bareStart = '+' // so that no answer is blank
)

var errBare = errors.New("malformed bare line")

// appendBare appends a call's request, unless it needs JSON.
func appendBare(b []byte, call *reducer.Call) (_ []byte, ok bool) {
	event, start := &call.Event, len(b)
	isWhole := len(call.Keys) > 0 && call.Keys[0].Key == history.WholeKey
	if isWhole || event.IDDigits > 0 || reachOf(*event) != (reach{}) || strings.HasSuffix(event.Build, history.LateRejectionMark) {
		return b, false
	}
	b = append(append(append(b, bareStart, separator), event.ID.Origin...), separator)
	b = append(append(strconv.AppendUint(b, event.ID.Seq, 10), separator), event.Build...)
	b = append(append(b, separator), event.Payload...)
	for _, key := range call.Keys {
		b = append(append(append(append(b, separator), key.Key...), separator), key.Before...)
	}
	if !hasFields(b[start:], 4+2*len(call.Keys)) {
		return b[:start], false
	}
	return append(b, '\n'), true
}

// hasFields reports whether a line would be read as it is meant.
func hasFields(line []byte, count int) bool {
	return bytes.Count(line, []byte{separator}) == count && bytes.IndexByte(line, '\n') < 0
}

func isBare(line []byte) bool { return len(line) > 0 && line[0] == bareStart }

// nextField cuts one off the fields of a line. It is nil if it is empty.
func nextField(fields *[]byte) []byte {
	rest := (*fields)[min(1, len(*fields)):]
	end := bytes.IndexByte(rest, separator)
	if end < 0 {
		end = len(rest)
	}
	if *fields = rest[end:]; end == 0 {
		return nil
	}
	return rest[:end:end]
}

// appendBareAnswer is the command's side.
func (s server) appendBareAnswer(line, request []byte) ([]byte, error) {
	fields := request[1:]
	origin := string(nextField(&fields))
	seq, err := strconv.ParseUint(string(nextField(&fields)), 10, 64)
	if err != nil {
		return nil, errBare
	}
	event := reducer.Event{ID: history.ID{Origin: origin, Seq: seq}, Build: string(nextField(&fields)), Payload: nextField(&fields)}
	if event.Build == "" {
		event.Build = history.DefaultBuild
	}
	var keys []history.Change
	for len(fields) > 0 {
		key, value := string(nextField(&fields)), nextField(&fields)
		keys = append(keys, history.Change{Key: key, Before: value, After: value})
	}
	if err := s.reducer.Apply(event, keys); err != nil {
		return nil, err
	}
	line = append(line, bareStart)
	for _, key := range keys {
		switch line = append(line, separator); {
		case bytes.Equal(key.After, key.Before):
			line = append(line, unchanged...)
		case hasFields(key.After, 0) && string(key.After) != unchanged:
			line = append(line, key.After...)
		default: // it is indented, or no JSON at all
			if line, err = canon.Faithful.Append(line, key.After); err != nil {
				return nil, err
			}
		}
	}
	return append(line, '\n'), nil
}

// readBareAnswer sets After in each key.
func readBareAnswer(line []byte, keys []history.Change) error {
	if !hasFields(line, len(keys)) {
		return errBare
	}
	fields := line[1:]
	for i := range keys {
		if value := nextField(&fields); string(value) != unchanged {
			keys[i].After = value
		}
	}
	return nil
}
